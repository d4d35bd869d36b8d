package veto

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

const (
	// Over a distant round trip, a try would take longer than those who gain a suspect's range wait.
	distant = safety.LongestRoundTrip / 2
	// A round trip that has grown by more than jitter has met a queue.
	jitter = 60 * time.Millisecond
)

// load is how far a gateway can trust its own link as a witness.
type load struct {
	// swampedUntil: more is asked of its link or budget than that carries. drownedUntil: so it is, and the pacer does not know.
	swampedUntil, drownedUntil base.Time
	// drowningSince is when the present signs of that began, or never.
	drowningSince base.Time
}

// weak reports whether word to and from this gateway is so late that it must act on the first complaint.
func (v *Vetoes) weak() bool { return v.swamped() || v.Detector.Slack() > 0 }

// swamped reports whether this gateway cannot try all its neighbors in time, so that their silence here shows little.
func (v *Vetoes) swamped() bool { return v.Self.Now < max(v.swampedUntil, v.drownedUntil) }

// full reports whether this gateway's link is known to lose what it cannot carry. A wide one can be swamped and lose nothing.
func (v *Vetoes) full() bool {
	return v.swamped() && (v.Pacer.Slowed() || v.Pacer.Overflowing() || v.Detector.Own.Strained())
}

// Unreliable reports whether a try of this gateway's shows little, since its link is full or it is near a block.
func (v *Vetoes) Unreliable() bool {
	return v.swamped() || v.nearBlock()
}

// MayBeBridge reports whether no number of tries shows anything, since a block may be what fills the link.
func (v *Vetoes) MayBeBridge() bool {
	// Another's proof counts only while it is renewed, since a poor link can feign one.
	blocked := (v.Self.Now-v.blockedAt).Abs() < safety.LongestVeto || (v.Self.Now-v.bridgedAt).Abs() < safety.VetoLasts
	return v.Bridging() || v.swamped() && (blocked || slices.ContainsFunc(v.complaints, func(c complaint) bool { return c.asked }))
}

func (v *Vetoes) nearBlock() bool {
	return (v.Self.Now - max(v.bridgedAt, v.blockedAt)).Abs() < safety.LongestVeto
}

// unpaced reports whether this gateway sends more than its link carries, as it does until it has learned the rate.
// Its own queue then has room only for the smallest datagrams, and no verdict waits for it.
func (v *Vetoes) unpaced() bool { return v.Self.Now < v.drownedUntil }

// reviewLoad notes whether this gateway is swamped. A narrow link that has never been measured shows only in that many echoes are lost.
func (v *Vetoes) reviewLoad() {
	full := v.Pacer.Flooded() || v.Pacer.Slowed() && v.Pacer.State() > pacer.Clear || v.Detector.Own.Strained()
	if now := v.Self.Now; !v.drowning() {
		v.drowningSince = base.Never
	} else if v.drowningSince = min(v.drowningSince, now); now-v.drowningSince > reviewEvery {
		v.drownedUntil = now + safety.VetoEvery
	}
	if full {
		v.swampedUntil = v.Self.Now + 2*safety.VetoEvery
	}
}

// drowning reports whether accusations have filled a link whose rate is not known: many neighbors are heard, and yet leave its tries unanswered.
// The end of its own fade looks the same, and so do neighbors whose own links are narrow.
func (v *Vetoes) drowning() bool {
	now := v.Self.Now
	if len(v.complaints) == 0 || v.Pacer.Slowed() || v.Pacer.FadedWithin(safety.LongestFade) {
		return false
	}
	unanswered := v.count(func(n *overlay.Neighbor) bool {
		return !n.Slowed && !v.late(n) && n.Missing(now) && now-heardAt(n) < leastGrace
	})
	return unanswered >= splitPairs && 3*unanswered >= len(v.Table.Neighbors) && !v.unqueued()
}

// unqueued reports whether several neighbors echo as quickly as ever. A full link spares none, so the rest are then deaf.
func (v *Vetoes) unqueued() bool {
	now, usual := v.Self.Now, v.Detector.Own.Delay()
	prompt := v.count(func(n *overlay.Neighbor) bool {
		return !n.Missing(now) && now-n.EchoedAt() < safety.VetoEvery && n.RoundTrip() < usual+jitter
	})
	return prompt > 1 && v.Pacer.RoundTrip() <= usual+jitter/2 && !v.Pacer.Lossy()
}

// MissesMost reports whether this gateway may itself be behind a block, with others that are too busy to answer at once.
func (v *Vetoes) MissesMost() bool { return 2*v.missing() > len(v.Table.Neighbors) }

// missing counts the neighbors that have left a try unanswered.
func (v *Vetoes) missing() int {
	return v.count(func(n *overlay.Neighbor) bool { return n.Missing(v.Self.Now) })
}

func (v *Vetoes) count(passes func(*overlay.Neighbor) bool) (count int) {
	for _, n := range v.Table.Neighbors {
		if passes(n) {
			count++
		}
	}
	return count
}
