package host

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// review is one pass that holds the list against the leases and the retirements.
type review struct {
	*Host
	// sureOf is the longest keep-alive that the host listens for.
	sureOf base.Time
	// gone are the leaves to withdraw, and back those to list again.
	gone []skipplus.ID
	back []leaflist.Leaf
}

func (h *Host) reviewListed(isOwn func(skipplus.ID) bool) {
	r := review{Host: h, sureOf: h.waitedOut()}
	h.listening.listed, h.listening.longest = 0, 0
	for leaf, stands := range h.List.Saved().All() {
		if !hostid.Serves(h.Self.ID, leaf.ID) {
			continue
		}
		e := h.leases.find(leaf.ID)
		if e != nil {
			h.reviewLease(e)
		}
		if stands {
			r.standing(leaf, e, isOwn(leaf.ID))
		} else {
			r.withdrawn(leaf, e, isOwn(leaf.ID))
		}
	}
	h.listening.waitedOut = r.sureOf
	h.List.WithdrawLeaves(r.gone)
	h.List.WriteLeaves(r.back)
}

// held reports whether some run has a lease here, or is known to have one only at the other site. It takes nil.
func (e *entry) held(now base.Time) bool {
	return e != nil && (now < e.leasedUntil() || e.aloneAt != 0)
}

func (r *review) standing(leaf leaflist.Leaf, e *entry, own bool) {
	l, now := &r.listening, r.Self.Now
	retired := !e.held(now) && r.retired(leaf.ID)
	if e == nil && retired {
		e = r.add(leaf.ID)
	}
	if e != nil {
		e.noteRetired(now, retired)
	}
	heard, due := e != nil && e.boot != 0, now-l.began >= leaf.Keepalive && !retired
	if own && (heard || due) {
		l.listed++
	}
	if !retired {
		l.longest = max(l.longest, leaf.Keepalive)
	}
	if e.held(now) {
		return
	}
	sure := leaf.Keepalive <= r.sureOf
	if sure && l.waitedOut < leaf.Keepalive {
		r.noteChange(leaf.ID) // Its denial needs the mark no more.
	}
	// A host that no leaf calls is never sure. It takes the operator's word once the leaf has had its time to come.
	longRetired := retired && e != nil && now-e.retiredAt >= leaf.Keepalive+safety.SlowGrace
	if own && (longRetired || sure && (retired || r.isMemberNow(leaf.ID))) {
		r.gone = append(r.gone, leaf.ID)
	}
}

func (e *entry) noteRetired(now base.Time, retired bool) {
	if e.retiredAt = min(e.retiredAt, now); !retired {
		e.retiredAt = base.Never
	}
}

func (r *review) withdrawn(leaf leaflist.Leaf, e *entry, own bool) {
	// Its goodbye is kept for as long as it may have to cancel another host's lease.
	if e != nil && !e.held(r.Self.Now) && !e.justLeft(r.Self.Now) {
		r.leases.remove(leaf.ID)
	}
	if own && r.unretired(leaf.ID) {
		r.back = append(r.back, leaf)
	}
}

// reviewLease ends the retirement of a leaf that has run since, as its neighbors do for a member.
// It keeps one that has a lease listed, and looks for a member with its id.
func (h *Host) reviewLease(e *entry) {
	if e.sightedAt != base.LongAgo && h.retired(e.id) {
		h.Retirements.Ran(e.id, e.sightedAt+safety.LongestRoundTrip) // That takes the time of a word's arrival.
	}
	if h.Self.Now >= e.until {
		return
	}
	if h.retired(e.id) {
		h.callWitness(e.id) // The lease is older than the retirement, and shows nothing.
	} else {
		h.keepListed(e)
	}
	if e.member.address.IsValid() || h.MayBeMember(e.id) {
		h.seekMember(e.id)
	}
}

// keepSightings has the disk keep the last runs of some leaves whose leases have begun or ended, as it does a member's.
// Any of them may be retired behind a cut. There is room only for a few, so a storm's are taken as they come.
func (h *Host) keepSightings(ids []skipplus.ID) {
	const mostAtOnce = 32
	slices.Sort(ids)
	for _, id := range ids[:min(len(ids), mostAtOnce)] {
		if e := h.leases.find(id); e != nil && e.sightedAt != base.LongAgo {
			h.Retirements.KeepLeaf(id, e.sightedAt, h.List.Saved().Knows)
		}
	}
}

func (h *Host) retired(id skipplus.ID) bool {
	return register.IsRetired(h.Retirements.Table().Get(id).Version)
}

// unretired reports whether the retirement of an id has been undone, and not by a member's start.
func (h *Host) unretired(id skipplus.ID) bool {
	return h.Retirements.Table().Get(id).Version != 0 && !h.retired(id) && !h.MayBeMember(id)
}
