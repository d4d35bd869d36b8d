package host

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// declareEvery keeps two hosts with one id from rewriting their entry all the time.
	declareEvery = 8 * time.Second
	// foundAfter is time for several greetings of other hosts.
	foundAfter = 4 * sweepEvery
)

// enlisting writes the list, and knows how much of it every member has.
type enlisting struct {
	// waiting are the leaves that were heard since the last sweep, and are not listed as they are.
	waiting []skipplus.ID
	// stages are the list as it was at each sweep since spread was, the oldest first.
	// They share nearly all their memory.
	stages []stage
	// spread is the list as it was long enough ago, and hosts are those of it.
	spread leaflist.Saved
	hosts  leaflist.Hosts
	// spreading: stages has had no break since spread was taken from it.
	spreading bool
	// Its own entry may be rewritten from declareAt on, and have leaves taken out from thinAt.
	declareAt, thinAt base.Time
	// joinedAt is the last sweep before the join.
	joinedAt base.Time
}

type stage struct {
	at   base.Time
	list leaflist.Saved
}

func (h *Host) enlist() {
	e, now := &h.enlisting, h.Self.Now
	if !h.Self.Joined {
		e.stages, e.joinedAt = nil, now
		return
	}
	// With an empty disk, it is the fleet's first host only if neither neighbors nor fellows say otherwise.
	if h.List.Unheard() {
		if now-e.joinedAt < foundAfter {
			return
		}
		h.List.Found()
	}
	own := h.entry()
	listed, _ := h.List.Hosts().Find(own.ID)
	if own.Alone = listed.Alone; listed != own && now >= e.declareAt && base.Usable(own.Address) {
		e.declareAt = now + declareEvery
		h.List.Declare(own)
	}
	for _, other := range h.missing() {
		if h.retired(other) {
			h.List.Withdraw(other)
		}
	}
	h.writeWaiting()

	// A list that has yet to catch up may lack hosts, and leaves would drop those.
	if !h.Spreading() || !h.List.Whole() {
		e.stages = nil
		h.recallSpread()
		return
	}
	e.spreading = e.knowsSpread()
	e.stages = append(e.stages, stage{now, h.List.Saved()})
	for now-e.stages[0].at >= safety.ListSpreads {
		e.spread, e.stages, e.spreading = e.stages[0].list, e.stages[1:], true
	}
}

// recallSpread lets a host that starts cut off acknowledge the leaves whose entries had spread before.
func (h *Host) recallSpread() {
	e, saved := &h.enlisting, h.config.Saved.Spread
	if !h.List.Whole() || !e.spread.Empty() || saved.Empty() {
		return
	}
	e.spread = saved
	if e.spreadHosts().Digest() != h.List.Hosts().Digest() {
		e.spread.Hosts = register.Table{} // The leaves may know better.
	}
}

func (h *Host) writeWaiting() {
	ids := h.enlisting.waiting
	slices.Sort(ids)
	var leaves []leaflist.Leaf
	for _, id := range slices.Compact(ids) {
		// An entry is for good, so junk must not make one.
		if e := h.leases.find(id); e != nil && h.Self.Now < e.until && h.mayList(e) {
			leaves = append(leaves, leaflist.Leaf{ID: id, Keepalive: e.keepalive()})
		}
	}
	h.List.WriteLeaves(leaves)
	h.enlisting.waiting = nil
}

// keepListed sees to it that the list has a leaf with a lease, and its keep-alive. It reports whether it already has.
// The entry is shortened only once no other run can be going by it.
func (h *Host) keepListed(e *entry) bool {
	listed, all := h.List.Saved().Keepalive(e.id), &h.enlisting
	shortens := listed > e.keepalive() && e.proved && h.Self.Now >= e.former.until
	outdated := listed < e.keepalive() || shortens
	if outdated && len(all.waiting) < MaxLeases {
		all.waiting = append(all.waiting, e.id)
	}
	return listed >= e.keepalive()
}

// listed reports whether every member knows of a leaf and its keep-alive, and otherwise sees to it.
func (h *Host) listed(e *entry) bool {
	return h.keepListed(e) && h.enlisting.spread.Leaves.Get(e.id) == h.List.Saved().Leaves.Get(e.id)
}

// knowsSpread reports whether the list has been spreading for so long that an entry which is not in spread is new.
func (e *enlisting) knowsSpread() bool { return len(e.stages) > 0 && e.spreading }

func (e *enlisting) audit(now base.Time) {
	e.hosts = leaflist.Hosts{}
	e.declareAt, e.joinedAt = min(e.declareAt, now+declareEvery), min(e.joinedAt, now)
	e.thinAt = min(e.thinAt, now+thinEvery)
	e.stages = slices.DeleteFunc(e.stages, func(s stage) bool { return s.at > now })
}
