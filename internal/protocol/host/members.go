package host

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A leaf may have been given the id of a member that runs. A new one is then not listed, and so does not join.
// One that is listed already stays, as that member's twin.

const (
	// A lookup for such a member takes up to memberTimeout. One for a leaf that has a lease is repeated after memberGap,
	// or if it has found a member, after foundGap.
	memberTimeout, memberGap, foundGap = 3 * time.Second, time.Minute, 4 * time.Second
	// A new leaf is held back until mostRefusals of those in a row have had no verdict.
	mostRefusals = 5
	// presumedAfter outlasts a usual lease, and leaves time to show a conflict within a minute.
	presumedAfter = 45 * time.Second
	// One lookup may be under way for each datagramsPerLookup of the budget.
	datagramsPerLookup = 16
)

// member is what the members have said of a leaf's id.
type member struct {
	// The last lookup began at askedAt. With answered, it has had a verdict. So many in a row have had none.
	askedAt  base.Time
	answered bool
	refusals uint8
	// address is valid if the last verdict has found a member, as all have since foundAt.
	address netip.AddrPort
	foundAt base.Time
}

// memberLookups are those that are under way, by their tags.
type memberLookups struct {
	open   map[uint64]skipplus.ID
	serial uint64
}

// memberTwin returns a member's address once the leaf has surely run beside it. Until then the one may have become the other.
func (l *lease) memberTwin() netip.AddrPort {
	if l.ranAt >= l.member.foundAt.Truncate(time.Microsecond) {
		return l.member.address
	}
	return netip.AddrPort{}
}

// mayList holds a new leaf back until its id is known to be free, or a storm has long kept that from being known.
func (h *Host) mayList(e *entry) bool {
	if h.List.Saved().Has(e.id) || !h.MayBeMember(e.id) {
		return true
	}
	asked := e.member.answered || e.member.refusals >= mostRefusals
	if asked && !e.member.address.IsValid() {
		return true
	}
	h.seekMember(e.id)
	return false
}

// isMemberNow reports whether a member has been found with the id of a leaf that has no lease, and goes on looking.
func (h *Host) isMemberNow(id skipplus.ID) bool {
	if !h.MayBeMember(id) {
		return false
	}
	e := h.leases.find(id)
	if e == nil {
		e = h.add(id)
	}
	if e != nil && e.member.address.IsValid() && e.member.foundAt > e.heardAt {
		return true
	}
	if e != nil && e.member.address.IsValid() { // It was found beside the leaf, and may have gone with it.
		e.member = member{askedAt: base.LongAgo}
		e.seal()
	}
	h.seekMember(id)
	return false
}

// seekMember starts a lookup, if one is due and there is room. The answer may come before it returns.
func (h *Host) seekMember(id skipplus.ID) {
	all, e, now := &h.members, h.leases.find(id), h.Self.Now
	if e == nil || len(all.open) > h.Self.Budget/datagramsPerLookup {
		return
	}
	gap := memberGap
	if e.member.address.IsValid() || !e.member.answered {
		gap = foundGap
	}
	if now-e.member.askedAt < gap {
		return
	}
	e.member.askedAt, e.member.answered = now, false
	e.seal()
	all.serial++
	tag := search.ByHost.Tag(all.serial)
	all.open[tag] = id
	h.LookupMember(search.LookupRequest{Tag: tag, ID: id, Timeout: memberTimeout})
}

// OnMember takes in the answer to such a lookup.
func (h *Host) OnMember(answer *search.Answer) {
	id, open := h.members.open[answer.Tag]
	delete(h.members.open, answer.Tag)
	e := h.leases.find(id)
	if !open || e == nil {
		return
	}
	e.member.take(h.Self.Now, answer)
	e.seal()
	switch {
	case h.Self.Now >= e.until:
	case !e.member.address.IsValid():
		h.keepListed(e)
	case !e.memberTwin().IsValid():
		h.callWitness(id) // Its next keep-alive may be an hour away.
	}
}

// take keeps what is known unless the answer is a verdict. One that is marked ends no conflict.
func (m *member) take(now base.Time, answer *search.Answer) {
	if answer.Outcome == search.Retry || answer.Partitioned && m.address.IsValid() {
		m.refusals = min(m.refusals+1, mostRefusals)
		return
	}
	if !m.address.IsValid() {
		m.foundAt = now
	}
	m.answered, m.refusals, m.address = true, 0, netip.AddrPort{}
	if answer.Outcome == search.Found {
		m.address = answer.Gateway.Address
	}
}
