package veto

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// It takes splitPairs, with no gateway in two, to tell a divided fleet from one or two blocked gateways.
	splitPairs = 3
	// Over a distant round trip, a try would take longer than those who gain a suspect's range wait.
	distant = safety.LongestRoundTrip / 2
	// A round trip that has grown by more than jitter has met a queue.
	jitter = 60 * time.Millisecond
)

// bridge is what a gateway knows of its own part between others that do not hear each other.
type bridge struct {
	// swampedUntil: more is asked of its link or budget than that carries.
	// drownedUntil: its link is dropping most datagrams.
	swampedUntil, drownedUntil base.Time
	// drowningSince is when the present signs of that began, or never.
	drowningSince base.Time
	// inTouchUntil: it has missed few of its neighbors itself.
	inTouchUntil base.Time
	// From bridgingSince to bridgingUntil, the fleet around it is divided and it hears both sides.
	bridgingSince, bridgingUntil base.Time
	// walled: it has seen in that time that a block is the cause.
	walled bool
}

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
// The end of its own fade looks the same.
func (v *Vetoes) drowning() bool {
	now := v.Self.Now
	accused := slices.ContainsFunc(v.disputes, func(d dispute) bool { return d.accusedAt != base.Never })
	if !accused || v.Pacer.Slowed() || v.Pacer.FadedWithin(safety.LongestFade) {
		return false
	}
	unanswered := v.count(func(n *overlay.Neighbor) bool { return n.Missing(now) && now-v.heardAt(n) < leastGrace })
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

// swamped reports whether this gateway cannot try all its neighbors in time, so that their silence here shows little.
func (v *Vetoes) swamped() bool { return v.Self.Now < max(v.swampedUntil, v.drownedUntil) }

// weak reports whether word to and from this gateway is so late that it must act on the first complaint.
func (v *Vetoes) weak() bool { return v.swamped() || v.Detector.Slack() > 0 }

// isHeard reports whether a neighbor that others miss is known to run.
func (v *Vetoes) isHeard(d *dispute, n *overlay.Neighbor) bool { return d.upheld && v.hears(d, n) }

// isBlocked reports whether a block is the cause. After a fade or a cut, complaints are left over from that, and those who make them have only just answered.
func (v *Vetoes) isBlocked(d *dispute, n *overlay.Neighbor) bool {
	by := v.Table.Neighbors.At(d.by)
	return d.witnessed && (d.proved || d.repeated) && v.isHeard(d, n) && sound(n) && (by == nil || sound(by) && (v.steady(by) || v.swamped()))
}

// steady reports whether a gateway has long been a neighbor, and no suspect.
func (v *Vetoes) steady(n *overlay.Neighbor) bool {
	return !n.Doubted() && v.Self.Now-n.HeldSince > safety.VetoLasts
}

// inTouch reports whether most neighbors are steady, or were before the accusations could fill this gateway's link.
func (v *Vetoes) inTouch() bool {
	if 3*v.count(v.steady) >= 2*len(v.Table.Neighbors) {
		v.inTouchUntil = v.Self.Now + safety.VetoEvery
	}
	return v.Self.Now < v.inTouchUntil
}

// pairs counts the fresh disputes that pass a test, with no gateway in two.
func (v *Vetoes) pairs(passes func(*dispute, *overlay.Neighbor) bool) int {
	var paired []skipplus.ID
	for i := range v.disputes {
		d := &v.disputes[i]
		fresh := v.Self.Now-d.at < safety.VetoLasts && !slices.Contains(paired, d.id) && !slices.Contains(paired, d.by.ID)
		if fresh && passes(d, v.Table.Neighbors.Find(d.id)) {
			paired = append(paired, d.id, d.by.ID)
		}
	}
	return len(paired) / 2
}

// reviewSides notes whether this gateway is a bridge.
func (v *Vetoes) reviewSides() {
	v.walled = v.walled && v.Bridging() || v.pairs(v.isBlocked) >= splitPairs
	// Strangers stop accusing once they have their verdicts, and one side may have a single gateway among the neighbors.
	if v.pairs(v.isHeard) < splitPairs && !v.unpaced() && (!v.Bridging() || v.pairs(v.isBlocked) == 0) {
		return
	}
	now := v.Self.Now
	if !v.Bridging() {
		v.bridgingSince = now
	}
	// The longer the sides have been apart, the longer they take to mend.
	v.bridgingUntil = now + min(safety.VetoEvery+max(now-v.bridgingSince, 0)/2, safety.VetoLasts)
}

// Bridging reports whether this gateway hears two sides that do not hear each other. Each may have given the other up.
func (v *Vetoes) Bridging() bool { return v.Self.Now < v.bridgingUntil }

// Contradicts reports whether a report leaves out a gateway that a neighbor's view still lists, where the sender may reach neither.
// That is so if the neighbor is in dispute, or if this gateway is itself apart from some that run.
func (v *Vetoes) Contradicts(m *wire.Report) bool {
	apart := slices.ContainsFunc(v.leases, func(l lease) bool { return l.apartSince != base.Never && v.Self.Now < l.until })
	if !apart && len(v.disputes) == 0 {
		return false
	}
	hints := &v.Table.Hints
	for _, h := range hints.Entries[hints.Search(m.Range.From):] {
		if h.ID > m.Range.To {
			break
		}
		if slices.ContainsFunc(m.Living, func(p wire.Pointer) bool { return p.ID == h.ID }) {
			continue
		}
		if slices.ContainsFunc(v.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Slot == h.Holder && v.stillLists(n, apart) }) {
			return true
		}
	}
	return false
}

// stillLists reports whether a neighbor's view outranks a denial.
func (v *Vetoes) stillLists(n *overlay.Neighbor, apart bool) bool {
	d := v.disputeOver(n.ID)
	return apart && !n.Doubted() || d != nil && v.isHeard(d, n)
}

// Overrules reports whether this gateway knows better than another's verdict on a neighbor, or cannot check it.
func (v *Vetoes) Overrules(id skipplus.ID) bool {
	d := v.disputeOver(id)
	return v.Names(id) || d != nil && (v.Self.Now-d.heardAt < safety.Fade || v.swamped() && v.Bridging())
}
