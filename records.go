package fernmoor

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// Records is like [Gateway.Range], with each gateway's profile. If tag is not
// empty, it leaves out the gateways without it. It looks up each member, and
// ends the page where time runs out, so a page may be short or empty and still have a Next.
func (g *Gateway) Records(ctx context.Context, r Range, limit int, tag string) (PageOf[Record], error) {
	ctx, cancel := context.WithTimeout(ctx, timeoutOf(ctx))
	defer cancel()
	members, listErr := g.Range(ctx, r, limit)
	page := PageOf[Record]{Gateways: []Record{}, Next: members.Next, Caveats: members.Caveats}
	if listErr != nil {
		return page, listErr
	}
	results, err := g.lookUpMembers(ctx, members.Gateways)
	for i, member := range members.Gateways {
		result, answered := results[member.ID]
		switch {
		case errors.Is(err, context.Canceled):
			return page, err
		case errors.Is(result.Err, ErrNotFound): // It has just gone.
		case (!answered || result.Err != nil) && i == 0:
			return page, cmp.Or(result.Err, err)
		case !answered || result.Err != nil:
			page.Next = &member.ID
			later := func(p Peer) bool { return p.ID >= member.ID }
			page.Silent, page.Conflict = slices.DeleteFunc(page.Silent, later), slices.DeleteFunc(page.Conflict, later)
			return page, nil
		case tag == "" || slices.Contains(result.Gateway.Tags, tag):
			page.Gateways = append(page.Gateways, result.Gateway)
		}
	}
	return page, nil
}

func (g *Gateway) lookUpMembers(ctx context.Context, members []Peer) (map[ID]Result, error) {
	ids, results := make([]ID, len(members)), make(map[ID]Result, len(members))
	for i, member := range members {
		ids[i] = member.ID
	}
	for result, err := range g.Lookups(ctx, Batch{IDs: ids, Profiles: true}) {
		if err != nil {
			return results, err
		}
		if errors.Is(result.Err, ErrConflict) {
			result.Err = nil // The page has the conflict.
		}
		results[result.ID] = result
	}
	return results, nil
}
