package client

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"fernmoor.example/fernmoor"
)

// pageRequest asks for the first page of a range.
type pageRequest[Member fernmoor.Peer | fernmoor.Record] struct {
	fernmoor.Range
	limit    int
	profiles bool
	tag      string
	idOf     func(Member) fernmoor.ID
}

func (r pageRequest[Member]) question() question[fernmoor.PageOf[Member]] {
	query := rangesQuery(r.Range)
	if r.limit != 0 {
		query.Set("limit", strconv.Itoa(r.limit))
	}
	if r.profiles {
		query.Set("include", "profile")
	}
	if r.tag != "" {
		query.Set("tag", r.tag)
	}
	try := func(ctx context.Context, a *agent) (page reply[fernmoor.PageOf[Member]]) {
		partitioned, err := a.ask(ctx, "v1/gateways", query, "complete", &page.value)
		// A complete page says that all other ids are not found, so it is worth as much as that.
		page.err, page.worth = err, worthOf(cmp.Or(err, fernmoor.ErrNotFound), partitioned)
		return page
	}
	return question[fernmoor.PageOf[Member]]{try, r.merge}
}

// merge lists each gateway that any agent has reached, up to where the shortest complete page ends.
func (r pageRequest[Member]) merge(replies []reply[fernmoor.PageOf[Member]]) fernmoor.PageOf[Member] {
	page := fernmoor.PageOf[Member]{Gateways: []Member{}, Caveats: fernmoor.Caveats{Partitioned: replies[0].value.Partitioned}}
	for _, reply := range replies {
		if reply.worth == failed {
			break
		}
		if next := reply.value.Next; next != nil && reply.err == nil && (page.Next == nil || *next < *page.Next) {
			page.Next = next
		}
		page.Gateways = append(page.Gateways, reply.value.Gateways...)
		page.Silent = append(page.Silent, reply.value.Silent...)
		for twins := range slices.Chunk(reply.value.Conflict, 2) {
			if !slices.ContainsFunc(page.Conflict, func(p fernmoor.Peer) bool { return p.ID == twins[0].ID }) {
				page.Conflict = append(page.Conflict, twins...)
			}
		}
	}
	page.Gateways, page.Silent = distinct(page.Gateways, r.idOf), distinct(page.Silent, idOfPeer)
	slices.SortStableFunc(page.Conflict, func(a, b fernmoor.Peer) int { return cmp.Compare(a.ID, b.ID) })
	page.Silent = slices.DeleteFunc(page.Silent, func(p fernmoor.Peer) bool { return r.reached(p.ID, replies) })

	if limit := cmp.Or(r.limit, fernmoor.DefaultLimit); len(page.Gateways) > limit {
		if next := r.idOf(page.Gateways[limit]); replies[0].err == nil && (page.Next == nil || next < *page.Next) {
			page.Next = &next
		}
		page.Gateways = page.Gateways[:limit]
	}
	if page.Next != nil {
		page.Gateways = before(*page.Next, page.Gateways, r.idOf)
		page.Silent, page.Conflict = before(*page.Next, page.Silent, idOfPeer), before(*page.Next, page.Conflict, idOfPeer)
	}
	return page
}

// reached reports whether any agent may have heard from a gateway. A tag hides some from a page, so there only silence counts.
func (r pageRequest[Member]) reached(id fernmoor.ID, replies []reply[fernmoor.PageOf[Member]]) bool {
	return slices.ContainsFunc(replies, func(reply reply[fernmoor.PageOf[Member]]) bool {
		_, listed := search(id, reply.value.Gateways, r.idOf)
		_, missed := search(id, reply.value.Silent, idOfPeer)
		return listed || r.tag != "" && reply.worth >= cutOff && !missed
	})
}

func idOfPeer(p fernmoor.Peer) fernmoor.ID     { return p.ID }
func idOfRecord(r fernmoor.Record) fernmoor.ID { return r.ID }

// distinct sorts by id, and keeps the first of each.
func distinct[Item any](items []Item, idOf func(Item) fernmoor.ID) []Item {
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(idOf(a), idOf(b)) })
	return slices.CompactFunc(items, func(a, b Item) bool { return idOf(a) == idOf(b) })
}

func search[Item any](id fernmoor.ID, sorted []Item, idOf func(Item) fernmoor.ID) (index int, found bool) {
	return slices.BinarySearchFunc(sorted, id, func(item Item, id fernmoor.ID) int { return cmp.Compare(idOf(item), id) })
}

func before[Item any](id fernmoor.ID, sorted []Item, idOf func(Item) fernmoor.ID) []Item {
	count, _ := search(id, sorted, idOf)
	return sorted[:count]
}
