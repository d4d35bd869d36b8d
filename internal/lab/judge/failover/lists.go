package failover

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
)

// Each of these returns the ids that a client finds, in its own way.

func byRange(ctx context.Context, c *client.Client, _ []fernmoor.ID) (found []fernmoor.ID, err error) {
	for page, err := range fernmoor.Pages(ctx, c, fernmoor.Prefix(0, 0)) {
		if err != nil {
			return nil, err
		}
		for _, peer := range page.Gateways {
			found = append(found, peer.ID)
		}
	}
	return found, nil
}

func byBatch(ctx context.Context, c *client.Client, ids []fernmoor.ID) ([]fernmoor.ID, error) {
	var results []fernmoor.Result
	for result, err := range c.Lookups(ctx, fernmoor.Batch{IDs: ids}) {
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return foundIn(results)
}

func byLookups(ctx context.Context, c *client.Client, ids []fernmoor.ID) ([]fernmoor.ID, error) {
	const atOnce = 16
	var group errgroup.Group
	group.SetLimit(atOnce)
	results := make([]fernmoor.Result, len(ids))
	for i, id := range ids {
		group.Go(func() error {
			results[i].ID = id
			_, results[i].Err = c.Lookup(ctx, id)
			return nil
		})
	}
	_ = group.Wait() // The errors are in the results.
	return foundIn(results)
}

func foundIn(results []fernmoor.Result) (found []fernmoor.ID, err error) {
	for _, result := range slices.DeleteFunc(results, func(r fernmoor.Result) bool { return errors.Is(r.Err, fernmoor.ErrNotFound) }) {
		if result.Err != nil {
			return nil, result.Err
		}
		found = append(found, result.ID)
	}
	return found, nil
}
