package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
)

// An outage and a report on health are each one agent's, so what they miss may lie in another's part of the network.
// This file puts such gateways to all agents, which holds those answers to the rule of lookups and ranges.

// atWork reports whether an agent answers and may reach others. It takes as long as a negative answer would wait to learn that.
func (a *agent) atWork(ctx context.Context) bool {
	for start := time.Now(); ; {
		if health, _ := a.pulse.health(); health != working || time.Since(start) >= grace+probeEvery || !sleep(ctx, reviewEvery) {
			return health == working || health == adrift && (a.pulse.mayFindOthers(start) || a.pulse.mayFindLeaves())
		}
	}
}

// settle looks some ids up, and returns in order those that an agent reaches, and those that are neither found nor denied.
// A denial that is marked partitioned counts only if markedWillDo.
func (c *Client) settle(ctx context.Context, ids []directory.ID, markedWillDo bool) (reached, unsure []directory.ID) {
	open := make(map[directory.ID]bool, len(ids))
	for _, id := range ids {
		open[id] = true
	}
	for batch := range slices.Chunk(ids, directory.MaxBatch) {
		for result, err := range c.Lookups(ctx, directory.Batch{IDs: batch}) {
			switch {
			case err != nil: // The rest stay open.
			case result.Err == nil || errors.Is(result.Err, directory.ErrConflict):
				reached = append(reached, result.ID)
				delete(open, result.ID)
			case isUnreached(result.Err) && (markedWillDo || !result.Partitioned):
				delete(open, result.ID)
			}
		}
	}
	slices.Sort(reached)
	return reached, slices.Sorted(maps.Keys(open))
}

func has(sorted []directory.ID, id directory.ID) bool {
	_, found := slices.BinarySearch(sorted, id)
	return found
}
