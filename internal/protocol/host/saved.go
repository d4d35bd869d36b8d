package host

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A new run calls each sleeper every wakeGap, until it has come or is due anyway, since its carrier may be out at first.
// That takes a round's budget each second at most.
const wakeGap = 7 * time.Second

// Saved is what outlasts a restart. Its zero value is that of an empty disk, with which every listed leaf is expected.
type Saved struct {
	// Gone counts the host's own leaves that have said goodbye, or have been silent for a day.
	Gone int
	// Sleepers are in the order of their ids.
	Sleepers []Sleeper
}

// Sleeper is a leaf that would be slow to notice its host's restart, since its keep-alive is long.
type Sleeper struct {
	ID     skipplus.ID
	Boot   uint64
	Source netip.AddrPort
}

// Equal reports whether two say the same.
func (s Saved) Equal(other Saved) bool {
	return s.Gone == other.Gone && slices.Equal(s.Sleepers, other.Sleepers)
}

// Saved returns what is to be kept on disk. That has the last run's sleepers too, until their keep-alives are due.
func (h *Host) Saved() Saved {
	saved, now := Saved{Gone: h.listening.gone}, h.Self.Now
	for _, e := range h.leases.byID {
		// A leaf that its NAT keeps forgetting cannot be called, and would have the file change all the time.
		if e != nil && now < e.until && e.keepalive() > leaflist.UsualKeepalive && e.moves <= 1 {
			saved.Sleepers = append(saved.Sleepers, Sleeper{e.id, e.boot, e.source})
		}
	}
	for _, s := range h.config.Saved.Sleepers {
		if h.sleeps(s.ID) {
			saved.Sleepers = append(saved.Sleepers, s)
		}
	}
	slices.SortFunc(saved.Sleepers, func(a, b Sleeper) int { return cmp.Compare(a.ID, b.ID) })
	return saved
}

// Recall takes in what an earlier run has saved. That may come late, but before the host listens.
func (h *Host) Recall(saved Saved) {
	h.config.Saved, h.waking = saved, waking{began: h.Self.Now, dueAt: h.Self.Now}
}

// waking is how far the last run's sleepers have been called.
type waking struct {
	began, dueAt base.Time
	// next is the place of the next one.
	next uint32
}

// sleeps reports whether one of them has yet to come, and is not due.
func (h *Host) sleeps(id skipplus.ID) bool {
	e := h.leases.byID[id]
	return (e == nil || e.boot == 0) && h.Self.Now-h.waking.began < h.keepaliveOf(id)
}

func (h *Host) wakeSleepers() {
	w, sleepers, now := &h.waking, h.config.Saved.Sleepers, h.Self.Now
	if now-w.began > safety.LongestKeepalive || now < w.dueAt || !h.Self.Joined {
		return
	}
	for room := h.Self.Budget; room > 0 && int(w.next) < len(sleepers); w.next++ {
		s := sleepers[w.next]
		if !h.sleeps(s.ID) {
			continue
		}
		if room--; !h.Prompt(wire.Pointer{ID: s.ID, Address: s.Source}, s.Boot) {
			h.owe(&h.outcomes, owed{to: s.Source, message: &wire.Ring{Stamp: h.stamp()}})
		}
	}
	if int(w.next) >= len(sleepers) {
		w.next, w.dueAt = 0, now+wakeGap
	}
}
