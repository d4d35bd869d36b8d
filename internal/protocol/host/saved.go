package host

import (
	"cmp"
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
	// Leases are those of all leaves with a long keep-alive, in the same order.
	Leases []Lease
	// Spread is the list as every member has had it.
	Spread leaflist.Saved
}

// Sleeper is a leaf with a long keep-alive.
type Sleeper = leaflist.Sleeper

// Equal reports whether two say the same, but for Leases and Spread, which may be saved less often.
func (s Saved) Equal(other Saved) bool {
	return s.Gone == other.Gone && slices.Equal(s.Sleepers, other.Sleepers)
}

// Saved returns what is to be kept on disk. That has the last run's sleepers too, until their keep-alives are due.
func (h *Host) Saved() Saved {
	sleepers := h.leasedSleepers()
	for _, s := range h.config.Saved.Sleepers {
		if h.sleeps(s.ID) {
			sleepers = append(sleepers, s)
		}
	}
	slices.SortFunc(sleepers, byID)
	saved := Saved{Gone: h.listening.gone, Sleepers: sleepers, Leases: h.longLeases(), Spread: h.enlisting.spread}
	if saved.Spread.Empty() {
		saved.Spread = h.config.Saved.Spread
	}
	return saved
}

func byID(a, b Sleeper) int { return cmp.Compare(a.ID, b.ID) }

// leasedSleepers returns them in order.
func (h *Host) leasedSleepers() (sleepers []Sleeper) {
	for _, e := range h.leases.byID {
		// A leaf that its NAT keeps forgetting cannot be called, and would have the file change all the time.
		if e != nil && h.Self.Now < e.until && e.keepalive() > leaflist.UsualKeepalive && e.moves <= 1 {
			sleepers = append(sleepers, Sleeper{ID: e.id, Boot: e.boot, Source: e.source})
		}
	}
	slices.SortFunc(sleepers, byID)
	return sleepers
}

// shareSleepers keeps the neighbors' copies up to date, and so gets them back after the loss of a disk.
func (h *Host) shareSleepers() {
	if h.Self.Joined && h.listening.longest > leaflist.UsualKeepalive {
		h.List.ShareSleepers(h.leasedSleepers(), h.sleeps)
	}
}

// Recall takes in what an earlier run has saved. That may come late, but before the host listens.
func (h *Host) Recall(saved Saved) {
	h.config.Saved, h.waking = saved, waking{began: h.Self.Now, dueAt: h.Self.Now}
	h.inherit(saved.Leases)
	h.Retirements.Leased = h.leasedIDs // The next run gets those with the sightings.
}

// waking is how far the last run's sleepers have been called.
type waking struct {
	began, dueAt base.Time
	// left have yet to be called this time.
	left []Sleeper
}

// sleeps reports whether one of them has yet to come, and is not due.
func (h *Host) sleeps(id skipplus.ID) bool {
	e := h.leases.byID[id]
	return (e == nil || e.boot == 0) && h.Self.Now-h.waking.began < h.keepaliveOf(id)
}

// earlierSleepers returns those of the disk and of the neighbors' copies. Either may be the older, so one leaf may come twice.
func (h *Host) earlierSleepers() []Sleeper {
	all := slices.AppendSeq(slices.Clone(h.config.Saved.Sleepers), h.List.Sleepers())
	all = slices.DeleteFunc(all, func(s Sleeper) bool { return !h.sleeps(s.ID) })
	slices.SortStableFunc(all, byID)
	return slices.Compact(all)
}

func (h *Host) wakeSleepers() {
	w, now := &h.waking, h.Self.Now
	if now-w.began > safety.LongestKeepalive || !h.Self.Joined {
		return
	}
	if len(w.left) == 0 && now >= w.dueAt {
		w.left = h.earlierSleepers()
	}
	for room := h.Self.Budget; room > 0 && len(w.left) > 0; w.left = w.left[1:] {
		s := w.left[0]
		if w.dueAt = now + wakeGap; !h.sleeps(s.ID) {
			continue
		}
		h.Serve(s.Source)
		if room--; !h.Prompt(wire.Pointer{ID: s.ID, Address: s.Source}, s.Boot) {
			h.owe(&h.outcomes, owed{to: s.Source, message: &wire.Ring{Stamp: h.stamp()}})
		}
	}
}
