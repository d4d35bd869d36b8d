package client

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strconv"

	"fernmoor.example/fernmoor"
	searches "fernmoor.example/fernmoor/internal/protocol/search"
)

// pageRequest asks for the first page of a range.
type pageRequest[Member fernmoor.Peer | fernmoor.Record] struct {
	fernmoor.Range
	limit    int
	profiles bool
	tag      string
	peerOf   func(Member) fernmoor.Peer
	memberOf func(fernmoor.Record) Member
}

func (r pageRequest[Member]) idOf(member Member) fernmoor.ID { return r.peerOf(member).ID }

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
	return question[fernmoor.PageOf[Member]]{
		try: try, merge: r.merge, caveats: func(page *fernmoor.PageOf[Member]) *fernmoor.Caveats { return &page.Caveats },
		ofIsolated: r.ofIsolated,
	}
}

// ofIsolated is the part of a page that an isolated agent can confirm, which is its own gateway.
func (r pageRequest[Member]) ofIsolated(ctx context.Context, a *agent, own fernmoor.ID) (page reply[fernmoor.PageOf[Member]]) {
	if !r.Contains(own) {
		return page
	}
	found := lookupOf(own, url.Values{}).ofIsolated(ctx, a, own)
	if page.err = found.err; found.worth == final {
		page.value.Gateways, page.value.Conflict = []Member{r.memberOf(found.value.Gateway)}, found.value.Conflict
		page.worth = unsure
	}
	return page
}

// cannotFindItself tells the retry of an agent that has no address, which lasts as long as it is isolated, from that of one that is busy.
func cannotFindItself(retry *fernmoor.RetryError) bool {
	return retry.Reason == string(searches.ReasonIsolated) || retry.Reason == string(searches.ReasonNotJoined)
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
		page.Conflict = append(page.Conflict, reply.value.Conflict...)
	}
	page.Conflict = r.conflicts(page.Gateways, page.Conflict)
	page.Gateways, page.Silent = distinct(page.Gateways, r.idOf), distinct(page.Silent, idOfPeer)
	page.Silent = slices.DeleteFunc(page.Silent, func(p fernmoor.Peer) bool { return r.reached(p.ID, replies) })
	page.Gateways = slices.DeleteFunc(page.Gateways, r.lacksTag)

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

// lacksTag holds only for an isolated agent's own gateway, since agents leave all others out.
func (r pageRequest[Member]) lacksTag(member Member) bool {
	record, _ := any(member).(fernmoor.Record)
	return !record.HasTags(r.tag)
}

// conflicts returns the ids that have several addresses among those listed and named, each with its first listed.
func (r pageRequest[Member]) conflicts(listed []Member, named []fernmoor.Peer) (conflict []fernmoor.Peer) {
	peers := make([]fernmoor.Peer, 0, len(listed)+len(named))
	for _, member := range listed {
		peers = append(peers, r.peerOf(member))
	}
	peers = append(peers, named...)
	slices.SortStableFunc(peers, func(a, b fernmoor.Peer) int { return cmp.Compare(a.ID, b.ID) })
	for first, end := 0, 0; first < len(peers); first = end {
		for end < len(peers) && peers[end].ID == peers[first].ID {
			end++
		}
		conflict = append(conflict, joinConflicts(peers[first], peers[first:end])...)
	}
	return conflict
}

// reached reports whether any agent may have heard from a gateway. A tag hides some from a page, so there only silence counts.
func (r pageRequest[Member]) reached(id fernmoor.ID, replies []reply[fernmoor.PageOf[Member]]) bool {
	return slices.ContainsFunc(replies, func(reply reply[fernmoor.PageOf[Member]]) bool {
		_, listed := search(id, reply.value.Gateways, r.idOf)
		_, missed := search(id, reply.value.Silent, idOfPeer)
		return listed || r.tag != "" && reply.worth >= cutOff && !missed
	})
}

func idOfPeer(p fernmoor.Peer) fernmoor.ID { return p.ID }

func itself[Value any](v Value) Value { return v }

func peerOfRecord(record fernmoor.Record) fernmoor.Peer { return record.Peer }

func peersOf(r fernmoor.Range, limit int) question[fernmoor.Page] {
	return pageRequest[fernmoor.Peer]{Range: r, limit: limit, peerOf: itself[fernmoor.Peer], memberOf: peerOfRecord}.question()
}

func recordsOf(r fernmoor.Range, limit int, tag string) question[fernmoor.PageOf[fernmoor.Record]] {
	return pageRequest[fernmoor.Record]{
		Range: r, limit: limit, profiles: true, tag: tag, peerOf: peerOfRecord, memberOf: itself[fernmoor.Record],
	}.question()
}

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
