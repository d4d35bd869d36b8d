package peer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// NotableLag is one that queries go round.
	NotableLag = 250 * time.Millisecond
	// manyStarving neighbors show a machine so crowded that some on it get no turn in which to say so.
	manyStarving = 4
	// Containers have addresses of their own, so their machine shows only in that one neighbor in widespreadOneIn starves.
	widespreadOneIn = 3
	// Word of a shortage that is not grave holds for lagLasts. That of a busy process holds for busyLasts, since to doubt it would add to its work.
	lagLasts, busyLasts = 4 * time.Second, 16 * time.Second
)

// Shortage is what a gateway says of its processor: how long its work waits, and how long it may go without a turn.
type Shortage struct{ Lag, Stall base.Time }

// ShortageOf reads that from a Sync's fields.
func ShortageOf(lag, stall uint8) Shortage {
	if stall == 0 && lag > 0 {
		return Shortage{period(lag), safety.NextStall(period(lag), 0)}
	}
	return Shortage{period(lag), base.Time(stall) * wire.StallUnit}
}

// Kept tells a gateway that is kept from running from one that is merely busy, whose next wait is at most twice its last.
func (s Shortage) Kept() bool { return s.Stall >= 2*s.Lag+time.Second }

// Grave reports whether its next wait may outlast a fade. It then tells all its neighbors, and takes that back when it is over.
func (s Shortage) Grave() bool { return s.Starves() || 2*s.Lag >= safety.LongestFade }

// Starves reports whether it is kept from running for more than a hiccup.
func (s Shortage) Starves() bool { return s.Lag >= NotableLag && s.Kept() }

// Starving returns the least shortage that starves, and is no less than this one.
func (s Shortage) Starving() Shortage {
	lag := max(s.Lag, NotableLag)
	return Shortage{lag, max(s.Stall, 2*lag+time.Second)}
}

// Shortage returns what it last said of its processor.
func (w *Watch) Shortage() Shortage { return ShortageOf(w.said.lag, w.said.stall) }

// Shortages sums up those of a gateway and its neighbors.
type Shortages struct {
	// worst has the longest lag and the longest stall, and next the second longest.
	worst, next Shortage
	// So many starve, of so many in all.
	starving, count int
}

// widespread reports whether so many starve that any other may share their machine, whatever its address.
func (all *Shortages) widespread() bool { return widespreadOneIn*all.starving >= all.count }

// Add takes in one of them.
func (all *Shortages) Add(s Shortage) {
	all.next = Shortage{max(all.next.Lag, min(all.worst.Lag, s.Lag)), max(all.next.Stall, min(all.worst.Stall, s.Stall))}
	all.worst = Shortage{max(all.worst.Lag, s.Lag), max(all.worst.Stall, s.Stall)}
	if all.count++; s.Starves() {
		all.starving++
	}
}

// Hear takes in a neighbor's. Its word lapses, or the dead would grant each other time.
func (all *Shortages) Hear(now base.Time, w *Watch) {
	if s := w.Shortage(); s.Lag > 0 && now-w.heardAt < min(lagLasts+s.Stall, safety.LongestStall) {
		all.Add(s)
	} else {
		all.count++
	}
}

// Onsets are times that lie ahead if one, or two, among a gateway and its neighbors have just begun to starve.
type Onsets struct{ One, Two base.Time }

// Note takes in another.
func (o *Onsets) Note(now base.Time) {
	if now < o.One {
		o.Two = now + safety.Starving
	}
	o.One = now + safety.Starving
}

// NoteHousemate notes that it has the IP address of a gateway that starves.
func (w *Watch) NoteHousemate() { w.housemate = true }

// HearOverrun takes in its word that it is overrun, which has come through another gateway. Its next Sync replaces that.
func (w *Watch) HearOverrun(now base.Time, lag uint8) {
	if w.saidCheck != w.said.check() {
		return // the junk must stay visible
	}
	stall := uint8(2*min(period(lag), base.MaxLag)/wire.StallUnit) + 1
	w.said.lag, w.said.stall, w.said.overrun, w.overrunAt = lag, max(w.said.stall, stall), true, now
	w.saidCheck = w.said.check()
}

// statedAt is when word of its processor last came.
func (w *Watch) statedAt() base.Time { return max(w.heardAt, w.overrunAt) }

// forgetLag lets word of a lag lapse, since a far neighbor's next word may be minutes away.
func (w *Watch) forgetLag(now base.Time) {
	s, age := w.Shortage(), now-w.statedAt()
	if s.Lag > 0 && !s.Grave() && !w.Probing() && (age > busyLasts || age > lagLasts && s.Kept()) {
		w.said.lag, w.said.stall = 0, 0
		w.saidCheck = w.said.check()
	}
}

// lag is how long a try and its echo may wait for the two processors.
func (t Trial) lag() base.Time { return t.c.Lag + t.statedLag() }

func (t Trial) statedLag() base.Time { return min(period(t.w.said.lag), base.MaxLag) }

// stall is how long it may fail to answer for want of a processor: what it has stated, or what others show of a machine that it may share with them.
func (t Trial) stall() base.Time {
	if t.w.said.overrun && t.w.challenge.FirstAt-t.w.statedAt() < safety.OverrunLasts {
		return safety.LongestStall
	}
	// What it stated may be long over, unless another expects as much.
	several := t.c.Shortages.next
	stated := min(t.w.Shortage().Stall, max(several.Stall, safety.LoneStall))
	shared := 2*several.Lag - safety.LongestFade
	if t.w.challenge.FirstAt < t.c.Onsets.One {
		shared = max(shared, safety.FirstStall)
	}
	if t.mayStarveToo() {
		shared = max(shared, several.Stall)
	}
	if t.c.Shortages.starving < manyStarving {
		shared = min(shared, safety.SharedStall)
	}
	return min(max(stated, shared), safety.LongestStall)
}

// mayStarveToo reports whether it may be on a machine on which two others have just begun to starve.
// Those there fall silent one by one. With no sign of that machine, only a silence that began with their word counts.
func (t Trial) mayStarveToo() bool {
	until := t.c.Onsets.Two
	if !t.w.housemate && !t.c.Shortages.widespread() {
		until -= safety.Starving - safety.LongestFade
	}
	return t.w.challenge.FirstAt < until
}

// sparedUntil is how long a lack of CPU explains missed tries, so that they make no suspect. Doubt has all its other neighbors try it too,
// which would keep it short of CPU. Others are not called any sooner than this, so no verdict of a prompt judge comes later for it.
func (t Trial) sparedUntil() base.Time {
	switch {
	case t.w.condemned:
	case t.c.Overrun && !t.w.reported:
		return t.w.challenge.FirstAt + safety.LongestStall // its silence here shows nothing, and prompt gateways will report the dead
	case t.w.Lagging():
		return t.silentSince() + t.w.Fade() - safety.Verdict
	}
	return base.LongAgo
}

// sparingGap is the least time between the opening tries, where a processor at either end is short.
func (t Trial) sparingGap() (gap base.Time) {
	if t.w.Doubted() || t.w.condemned {
		return 0
	}
	if left := t.sparedUntil() - t.c.Now; left > safety.LoneStall {
		gap = min(left, safety.LoneStall/2+t.lag())
	}
	if t.c.Lag >= NotableLag && (t.w.Lagging() || !t.w.reported) {
		gap = max(gap, 2*t.lag()) // a try and its echo each wait for two turns
	}
	return gap
}

// stalledGap is the time between tries while silence does not count. The allowance may shrink meanwhile.
func (t Trial) stalledGap(left base.Time) base.Time {
	return max(left-t.stall(), min(left, safety.LoneStall/2+t.lag()))
}
