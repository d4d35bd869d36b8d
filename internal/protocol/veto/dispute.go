package veto

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// leastGrace holds a try of a suspect, and the wait for its echo.
	leastGrace = 600 * time.Millisecond
	// A complaint stands for complaintLasts, unless a view bears it out.
	complaintLasts = safety.VetoEvery
	maxDisputes    = 64
)

// dispute is about a neighbor that another gateway misses.
type dispute struct {
	id skipplus.ID
	// by has missed the neighbor from since until at, at least.
	by        wire.Pointer
	since, at base.Time
	// The neighbor was first heard here after since at firstHeardAt, or never, and last at heardAt.
	firstHeardAt, heardAt base.Time
	// accuser was the first that had tried it in vain, and did not merely lack it. It said so at accusedAt, or never.
	accuser   skipplus.ID
	accusedAt base.Time
	// seconded: another has accused it too. witnessed: this gateway was in touch with its neighbors then.
	seconded, witnessed bool
	// The neighbor was first heard after accusedAt at answeredAt, or never. repeated: an accusation came later than the end of a fade would explain.
	answeredAt base.Time
	repeated   bool
	// proved: the complaint has outlasted word from the neighbor. upheld: that, or this gateway cannot wait for it. lodged: a veto has gone out for it.
	proved, upheld, lodged bool
}

func (d *dispute) accused() bool { return d.accusedAt != base.Never }

// OnAccused notes that another gateway gets no answer from an id.
func (v *Vetoes) OnAccused(id skipplus.ID, by wire.Pointer) {
	if n := v.Table.Neighbors.At(by); !v.weak() && (n != nil && n.Doubted() || n == nil && v.Table.IsShunned(by)) {
		return // a deaf gateway misses everybody, and this one is no bridge to it
	}
	d := v.begin(id)
	if d == nil || by.ID == id {
		return
	}
	if d.accusedAt == base.Never {
		d.accusedAt, d.accuser = v.Self.Now, by.ID
	}
	d.seconded, d.witnessed = d.seconded || by.ID != d.accuser, d.witnessed || v.inTouch()
	d.repeated = d.repeated || d.answeredAt < v.Self.Now-leastGrace/2-2*v.lag(v.Table.Neighbors.Find(id), v.Table.Neighbors.At(by))
	if d.by == by || !v.persists(d) {
		v.complain(d, by, v.Self.Now)
	}
}

// OnDoubted notes a sign that another gateway may lack an id. The views will show whether it does.
func (v *Vetoes) OnDoubted(id skipplus.ID) { v.begin(id) }

// HeardFrom notes any datagram.
func (v *Vetoes) HeardFrom(id skipplus.ID) {
	if d := v.disputeOver(id); d != nil {
		d.firstHeardAt, d.heardAt = min(d.firstHeardAt, v.Self.Now), v.Self.Now
		if d.accusedAt < v.Self.Now {
			d.answeredAt = min(d.answeredAt, v.Self.Now)
		}
	}
}

func (v *Vetoes) disputeOver(id skipplus.ID) *dispute {
	if i := slices.IndexFunc(v.disputes, func(d dispute) bool { return d.id == id }); i >= 0 {
		return &v.disputes[i]
	}
	return nil
}

// begin returns the dispute over an id, or nil if that is no neighbor or there is no room.
func (v *Vetoes) begin(id skipplus.ID) *dispute {
	if d := v.disputeOver(id); d != nil || len(v.disputes) >= maxDisputes || v.Table.Neighbors.Find(id) == nil {
		return d
	}
	v.disputes = append(v.disputes, dispute{id: id, since: v.Self.Now, at: base.LongAgo, accusedAt: base.Never, answeredAt: base.Never, firstHeardAt: base.Never, heardAt: base.LongAgo})
	return &v.disputes[len(v.disputes)-1]
}

// complain notes that a gateway missed the neighbor at a time. Loss gets anybody missed for a moment, so another's complaint begins anew.
func (v *Vetoes) complain(d *dispute, by wire.Pointer, at base.Time) {
	if d.by != by && !d.proved {
		d.since, d.firstHeardAt = v.Self.Now, base.Never
	}
	d.by, d.at = by, max(d.at, at)
}

// persists reports whether the gateway that complained may still miss the neighbor.
func (v *Vetoes) persists(d *dispute) bool {
	n, by := v.Table.Neighbors.Find(d.id), v.Table.Neighbors.At(d.by)
	return v.Self.Now < d.at+complaintLasts || n != nil && by != nil && v.lacks(by, n)
}

// follow brings a dispute up to date, and reports whether it is still open.
func (v *Vetoes) follow(d *dispute) bool {
	now, n := v.Self.Now, v.Table.Neighbors.Find(d.id)
	if n == nil || n.Joining || n.PresumedDead() && (!v.swamped() || now-d.heardAt > safety.VetoLasts) {
		return false
	}
	if n.Doubted() && !v.swamped() {
		d.since, d.firstHeardAt = now, base.Never // the others are right for now
	}
	by, recent := v.Table.Neighbors.At(d.by), now < d.at+complaintLasts+v.Pacer.RoundTrip()
	lacked := by != nil && v.lacks(by, n) && (recent || now < d.at+safety.Patience/2)
	if !lacked && !recent && (d.accused() || !v.late(n)) {
		if other := v.lacking(n); other != nil && (d.accused() || !v.late(other)) {
			by, lacked = other, true
		}
	}
	if lacked {
		v.complain(d, by.Pointer, by.HeardAt())
	}
	v.weigh(d, n, by, lacked)
	// One that has missed it for long is taken to go on doing so until it says otherwise.
	unsaid := (d.proved || d.upheld && d.witnessed) && (by == nil && v.swamped() || by != nil && (by.Doubted() || !by.ViewCurrent() || by.HeardAt() <= d.at))
	return recent || (lacked || unsaid) && now < d.at+safety.Patience || lacked && !d.upheld && !v.swamped()
}

// weigh upholds a complaint that has outlasted word from the neighbor, and asks for what is missing to tell. by is nil if it is no neighbor.
func (v *Vetoes) weigh(d *dispute, n, by *overlay.Neighbor, lacked bool) {
	due := base.Never
	if d.firstHeardAt != base.Never {
		due = d.firstHeardAt + v.grace(n, by)
		d.proved = d.proved || d.at >= due
		d.upheld = d.upheld || d.proved || v.contested(d, n) && (v.weak() || d.repeated && v.steady(n))
	}
	// A view is only as new as its last Sync.
	if lacked && due == base.Never {
		v.refresh(n)
	} else if lacked && v.Self.Now+v.Detector.Own.Delay()/2 >= due {
		v.refresh(by)
	}
}

// contested reports whether a neighbor that several accuse has been heard since the first did. One alone may have a poor link itself.
func (v *Vetoes) contested(d *dispute, n *overlay.Neighbor) bool {
	return d.seconded && d.heardAt > d.accusedAt && (sound(n) || d.repeated && v.Detector.Own.Strained())
}

// sound reports whether a neighbor has told of nothing that could get it accused by chance.
func sound(n *overlay.Neighbor) bool { return n.Slack() == 0 && !n.Slowed && !n.Lagging() }

// grace is how long another gateway needs to hear a neighbor that is heard here, as at the end of a fade. It is nil if it is no neighbor.
func (v *Vetoes) grace(n, by *overlay.Neighbor) base.Time {
	takes := n.EchoTakes()
	if by != nil {
		takes = max(takes, by.EchoTakes())
	}
	return leastGrace + min(takes, safety.UsualRoundTrip) + 2*v.lag(n, by)
}

// hears reports whether this gateway has fresh word of a neighbor in dispute. That must answer too, unless the tries may be dropped here.
func (v *Vetoes) hears(d *dispute, n *overlay.Neighbor) bool {
	if v.swamped() {
		return v.Self.Now-d.heardAt < safety.VetoLasts-safety.VetoEvery
	}
	return v.answers(n)
}

// heardAt is when a neighbor last sent a Sync, or any datagram while it is in dispute.
func (v *Vetoes) heardAt(n *overlay.Neighbor) base.Time {
	if d := v.disputeOver(n.ID); d != nil {
		return max(n.HeardAt(), d.heardAt)
	}
	return n.HeardAt()
}

func (v *Vetoes) answers(n *overlay.Neighbor) bool {
	return !n.Doubted() && v.Self.Now-n.HeardAt() < safety.VetoEvery+leastGrace+2*n.EchoTakes()
}

// refresh probes a neighbor that has not been heard of late.
func (v *Vetoes) refresh(n *overlay.Neighbor) {
	if unheard := v.Self.Now - n.HeardAt(); unheard > leastGrace && !v.swamped() || unheard > safety.VetoLasts/2 {
		v.Detector.Probe(n)
	}
}

// lacks reports whether one neighbor should hold another, and does not.
func (v *Vetoes) lacks(other, n *overlay.Neighbor) bool {
	return other != n && !other.Doubted() && other.ViewCurrent() && !other.Joining && v.Table.Lacks(other, n)
}

// lacking draws one of the neighbors that lack another, or returns nil.
func (v *Vetoes) lacking(n *overlay.Neighbor) (drawn *overlay.Neighbor) {
	count := 0
	for other := range v.Table.Rule().Referrals(n.ID, n.Bits) {
		if v.lacks(other, n) {
			if count++; v.Self.Random.IntN(count) == 0 {
				drawn = other
			}
		}
	}
	return drawn
}
