package client

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"fernmoor.example/fernmoor/directory"
)

// pageRequest asks for the first page of a range.
type pageRequest[Member directory.Peer | directory.Record] struct {
	directory.Range
	limit    int
	profiles bool
	tag      string
	peerOf   func(Member) directory.Peer
	memberOf func(directory.Record) Member
}

func (r pageRequest[Member]) idOf(member Member) directory.ID { return r.peerOf(member).ID }

func (r pageRequest[Member]) question() question[directory.PageOf[Member]] {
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
	try := func(ctx context.Context, a *agent) (page reply[directory.PageOf[Member]]) {
		partitioned, err := a.ask(ctx, "v1/gateways", query, "complete", &page.value)
		// A complete page says that all other ids are not found, so it is worth as much as that.
		page.err, page.worth = err, worthOf(cmp.Or(err, directory.ErrNotFound), partitioned)
		return page
	}
	return question[directory.PageOf[Member]]{
		try: try, merge: r.merge, caveats: func(page *directory.PageOf[Member]) *directory.Caveats { return &page.Caveats },
		ofIsolated: r.ofIsolated,
	}
}

// ofIsolated is the part of a page that an isolated agent can confirm, which is its own gateway.
func (r pageRequest[Member]) ofIsolated(ctx context.Context, a *agent, own directory.ID) (page reply[directory.PageOf[Member]]) {
	if !r.Contains(own) {
		return page
	}
	found := a.findOwn(ctx, own)
	if page.err = found.err; found.worth == final {
		page.value.Gateways, page.value.Conflict = []Member{r.memberOf(found.value.Gateway)}, found.value.Conflict
		page.worth = unsure
	}
	return page
}

const hasNoAddress = "it is the agent's own gateway, which runs, but is isolated and has no address"

// ownRetry explains why an isolated agent has not found itself. It may be busy, or have no address for as long as it is isolated.
func (a *agent) ownRetry(retry *directory.RetryError) error {
	cause := retry.Reason
	if cause == directory.ReasonIsolated || cause == directory.ReasonNotJoined {
		cause = hasNoAddress
	}
	return &directory.RetryError{Reason: unheard(a.base.Host, cause), After: retry.After}
}

// isUnreached reports whether a lookup's error keeps a gateway off lists. One with no address is not denied,
// but nobody reaches it, and it must not hold up answers about its feeder.
func isUnreached(err error) bool {
	retry, refused := errors.AsType[*directory.RetryError](err)
	return errors.Is(err, directory.ErrNotFound) || refused && strings.HasSuffix(retry.Reason, hasNoAddress)
}

// findOwn asks an isolated agent for its own gateway, as a member of a list.
func (a *agent) findOwn(ctx context.Context, own directory.ID) (found reply[directory.Found]) {
	if found = lookupOf(own, url.Values{}).ofIsolated(ctx, a, own); isUnreached(found.err) {
		found.err = nil
	}
	return found
}

// merge lists each gateway that any agent has reached, up to where the shortest complete page ends.
func (r pageRequest[Member]) merge(replies []reply[directory.PageOf[Member]]) directory.PageOf[Member] {
	page := directory.PageOf[Member]{Gateways: []Member{}, Caveats: directory.Caveats{Partitioned: replies[0].value.Partitioned}}
	for _, reply := range replies {
		if reply.worth == failed {
			break
		}
		if next := reply.value.Next; next != nil && reply.err == nil && (page.Next == nil || *next < *page.Next) {
			page.Next = next
		}
		page.AddressMarks = directory.JoinMarks(page.AddressMarks, reply.value.AddressMarks)
		page.Gateways = append(page.Gateways, reply.value.Gateways...)
		page.Silent = append(page.Silent, reply.value.Silent...)
		page.Conflict = append(page.Conflict, reply.value.Conflict...)
	}
	if isRetry(replies[0].err) {
		page.Unconfirmed = replies[0].value.Unconfirmed
	}
	page.Conflict = r.conflicts(page.Gateways, page.Conflict)
	page.Gateways, page.Silent = distinct(page.Gateways, r.idOf), distinct(page.Silent, idOfPeer)
	page.Silent = slices.DeleteFunc(page.Silent, func(p directory.Peer) bool { return r.reached(p.ID, replies) })
	page.Gateways = slices.DeleteFunc(page.Gateways, r.lacksTag)

	if limit := cmp.Or(r.limit, directory.DefaultLimit); len(page.Gateways) > limit {
		if next := r.idOf(page.Gateways[limit]); replies[0].err == nil && (page.Next == nil || next < *page.Next) {
			page.Next = &next
		}
		page.Gateways = page.Gateways[:limit]
	}
	if page.Next != nil {
		page.Ahead = slices.DeleteFunc(slices.Clone(replies[0].value.Ahead), func(cut directory.ID) bool { return cut <= *page.Next })
		page.Gateways = before(*page.Next, page.Gateways, r.idOf)
		page.AddressMarks = page.MarksWithin(directory.Range{To: *page.Next - 1})
		page.Silent, page.Conflict = before(*page.Next, page.Silent, idOfPeer), before(*page.Next, page.Conflict, idOfPeer)
	}
	return page
}

// lacksTag holds only for an isolated agent's own gateway, since agents leave all others out.
func (r pageRequest[Member]) lacksTag(member Member) bool {
	record, _ := any(member).(directory.Record)
	return !record.HasTags(r.tag)
}

// conflicts returns the ids that have several addresses among those listed and named, each with its first listed.
func (r pageRequest[Member]) conflicts(listed []Member, named []directory.Peer) (conflict []directory.Peer) {
	peers := make([]directory.Peer, 0, len(listed)+len(named))
	for _, member := range listed {
		peers = append(peers, r.peerOf(member))
	}
	peers = append(peers, named...)
	slices.SortStableFunc(peers, func(a, b directory.Peer) int { return cmp.Compare(a.ID, b.ID) })
	for first, end := 0, 0; first < len(peers); first = end {
		for end < len(peers) && peers[end].ID == peers[first].ID {
			end++
		}
		conflict = append(conflict, joinConflicts(peers[first], peers[first:end])...)
	}
	return conflict
}

// reached reports whether any agent may have heard from a gateway. A tag hides some from a page, so there only silence counts.
func (r pageRequest[Member]) reached(id directory.ID, replies []reply[directory.PageOf[Member]]) bool {
	return slices.ContainsFunc(replies, func(reply reply[directory.PageOf[Member]]) bool {
		_, listed := search(id, reply.value.Gateways, r.idOf)
		_, missed := search(id, reply.value.Silent, idOfPeer)
		return listed || r.tag != "" && reply.worth >= cutOff && !missed
	})
}

func idOfPeer(p directory.Peer) directory.ID { return p.ID }

func itself[Value any](v Value) Value { return v }

func peerOfRecord(record directory.Record) directory.Peer { return record.Peer }

func peersOf(r directory.Range, limit int) question[directory.Page] {
	return pageRequest[directory.Peer]{Range: r, limit: limit, peerOf: itself[directory.Peer], memberOf: peerOfRecord}.question()
}

func recordsOf(r directory.Range, limit int, tag string) question[directory.PageOf[directory.Record]] {
	return pageRequest[directory.Record]{
		Range: r, limit: limit, profiles: true, tag: tag, peerOf: peerOfRecord, memberOf: itself[directory.Record],
	}.question()
}

// distinct sorts by id, and keeps the first of each.
func distinct[Item any](items []Item, idOf func(Item) directory.ID) []Item {
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(idOf(a), idOf(b)) })
	return slices.CompactFunc(items, func(a, b Item) bool { return idOf(a) == idOf(b) })
}

func search[Item any](id directory.ID, sorted []Item, idOf func(Item) directory.ID) (index int, found bool) {
	return slices.BinarySearchFunc(sorted, id, func(item Item, id directory.ID) int { return cmp.Compare(idOf(item), id) })
}

func before[Item any](id directory.ID, sorted []Item, idOf func(Item) directory.ID) []Item {
	count, _ := search(id, sorted, idOf)
	return sorted[:count]
}
