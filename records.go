package fernmoor

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/batch"
)

// Records is like [Gateway.Range], with each gateway's profile. It leaves out
// the gateways that lack any of the tags. It looks up each member, and
// ends the page where time runs out, so a page may be short or empty and still have a Next.
// A page that has begun ends after two thirds of its time, but not before [DefaultTimeout], which leaves the rest for its way to a distant client.
func (g *Gateway) Records(ctx context.Context, r Range, limit int, tags ...string) (PageOf[Record], error) {
	ctx, cancel := context.WithTimeout(ctx, timeoutOf(ctx))
	defer cancel()
	enoughAt := time.Now().Add(max(timeoutOf(ctx)*2/3, DefaultTimeout))
	members, err := g.Range(ctx, r, limit)
	if err != nil {
		return PageOf[Record]{Gateways: []Record{}, Caveats: members.Caveats}, err
	}
	ids := make([]ID, len(members.Gateways))
	for i, member := range members.Gateways {
		ids[i] = member.ID
	}
	// Only an unbroken run from the first member makes a page.
	results, err := collect(ctx, ids, enoughAt, func(ctx context.Context) iter.Seq2[Result, error] {
		return g.lookups(ctx, Batch{IDs: ids, Profiles: true}, batch.InOrder)
	})
	return recordsOf(members, results, tags, err)
}

// collect returns the results of some lookups. It stops them at enoughAt, or as soon after that as the first id has its result.
func collect(ctx context.Context, ids []ID, enoughAt time.Time, lookups func(context.Context) iter.Seq2[Result, error]) (map[ID]Result, error) {
	asking, stop := context.WithCancel(ctx)
	defer stop()
	results := make(map[ID]Result, len(ids))
	for result, err := range lookups(asking) {
		if errors.Is(err, context.Canceled) {
			return results, ended(ctx)
		} else if err != nil {
			return results, err
		}
		if results[result.ID] = result; result.ID == ids[0] {
			defer time.AfterFunc(time.Until(enoughAt), stop).Stop()
		}
	}
	return results, nil
}

// recordsOf makes a page of the members' lookups, with the marks of them all. Ending is why some have no result.
func recordsOf(members Page, results map[ID]Result, tags []string, ending error) (PageOf[Record], error) {
	page := PageOf[Record]{Gateways: []Record{}, Caveats: members.Caveats}
	if errors.Is(ending, context.Canceled) {
		return page, ending
	}
	next := members.Next
	for i, member := range members.Gateways {
		result, answered := results[member.ID]
		gone := errors.Is(result.Err, ErrNotFound)
		if !answered || result.Err != nil && !gone && !errors.Is(result.Err, ErrConflict) {
			if i == 0 {
				return page, cmp.Or(result.Err, ending)
			}
			next = &member.ID
			later := func(p Peer) bool { return p.ID >= member.ID }
			page.Silent, page.Conflict = slices.DeleteFunc(page.Silent, later), slices.DeleteFunc(page.Conflict, later)
			break
		}
		page.Partitioned = page.Partitioned || result.Partitioned
		if len(result.Conflict) > 0 {
			page.Conflict = append(slices.DeleteFunc(page.Conflict, func(p Peer) bool { return p.ID == member.ID }), result.Conflict...)
		}
		if gone {
			page.Silent = append(page.Silent, member)
		} else if result.Gateway.HasTags(tags...) {
			page.Gateways = append(page.Gateways, result.Gateway)
		}
	}
	byID := func(a, b Peer) int { return cmp.Compare(a.ID, b.ID) }
	slices.SortStableFunc(page.Silent, byID)
	slices.SortStableFunc(page.Conflict, byID)
	page.Next = next
	return page, nil
}
