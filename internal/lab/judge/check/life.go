package check

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// life is what is known of one gateway.
type life struct {
	// watched holds the times that a record covers. From watchedOutFrom on,
	// one that was finished does; forever means that none was.
	watched        spans
	watchedOutFrom time.Duration
	// stays hold every moment at which it may have run, and awake those at
	// which it surely did. A paused gateway does not run.
	stays []stay
	awake spans
	// acknowledged holds the moments at which its join surely stood.
	acknowledged spans
	// counted adds those at which it has had time enough to join.
	counted spans
	// goodbyes holds its clean stops and last gasps.
	goodbyes spans
	trouble
	// neighbored holds the times at which it had a stable neighbor below its id, and above.
	neighbored [2]spans
	boots      []boot
	// marks are the times of its answers that were marked partitioned, in order, if it was ever on an exile's small side.
	marks []time.Duration
}

// stay is a stretch at one address.
type stay struct {
	span
	slot scenario.Slot
	// frozen marks a pause at the end of which the gateway was elsewhere.
	frozen bool
}

// boot is one run of a gateway's process, which began at from by its writer's clock.
type boot struct {
	span
	// acknowledgedAt is forever if the join never was.
	acknowledgedAt time.Duration
}

// outOfSight reports whether the run went on without a record of the gateway.
func (l *life) outOfSight(at time.Duration) bool {
	return at < l.watchedOutFrom && !l.watched.cover(instant(at))
}

func (l *life) mayHaveRun(during span) bool {
	return slices.ContainsFunc(l.stays, func(s stay) bool { return !s.frozen && s.touches(during) })
}

// mayHaveRunAt allows for a request that waits in a paused gateway's socket while
// its address changes. No protocol could tell that from a move just after the answer.
func (l *life) mayHaveRunAt(slot scenario.Slot, during span) bool {
	return l.mayHaveRun(during) && slices.ContainsFunc(l.stays, func(s stay) bool { return s.slot == slot && s.touches(during) })
}

// findable reports whether the gateway was live and acknowledged throughout.
func (l *life) findable(during span) bool {
	return l.awake.cover(during) && l.acknowledged.cover(during)
}

// joinedBy reports whether the gateway's join had been acknowledged since it last started.
func (l *life) joinedBy(at time.Duration) bool {
	return slices.ContainsFunc(l.boots, func(b boot) bool { return b.covers(instant(at)) && b.acknowledgedAt <= at })
}

// sinceBoot cuts off the part of a span that came before the run that the gateway was in at a time.
func (l *life) sinceBoot(whole span, at time.Duration) span {
	return span{max(whole.from, l.bootAt(at).from), whole.to}
}

// newcomerAt reports whether the gateway has had no neighbor since it started, nor yet the time for a join.
func (l *life) newcomerAt(at time.Duration) bool {
	return slices.ContainsFunc(l.boots, func(b boot) bool {
		since := span{b.from + 1, at}
		return b.covers(instant(at)) && b.from > at-joinAllowance && !l.neighbored[below].touch(since) && !l.neighbored[above].touch(since)
	})
}

// slotAt returns the last address that the gateway had taken by then.
func (l *life) slotAt(at time.Duration) scenario.Slot {
	for _, s := range slices.Backward(l.stays) {
		if s.from <= at {
			return s.slot
		}
	}
	return scenario.NoSlot
}

func (c *checker) findLives(joins map[int32][]join) {
	tellers := make([]biographer, len(c.ids))
	for _, gateway := range c.scenario.Fleet {
		place := c.places[gateway.ID]
		tellers[place] = biographer{life: &c.lives[place], slot: gateway.Slot}
		if gateway.Up {
			tellers[place].start(longAgo, instant(longAgo))
		}
	}
	for i := range c.faults {
		if f := &c.faults[i]; !f.Op.OnGroup() {
			tellers[c.places[f.ID]].apply(f)
		}
	}
	for place := range tellers {
		b := &tellers[place]
		b.finish()
		b.acknowledge(joins[int32(place)], !c.scenario.Cold)
	}
}

// biographer builds a life from the gateway's faults, in order.
type biographer struct {
	*life
	slot            scenario.Slot
	running, paused bool
	// Since when it may have been at slot, and since when it surely has been awake.
	mayFrom, sureFrom time.Duration
	// pausedFrom is when its pause may have begun, and junk what has been planted since.
	pausedFrom time.Duration
	junk       []*scenario.Fault
}

func (b *biographer) apply(f *fault) {
	if f.Op != scenario.OpIntroduce {
		b.named(f.span)
	}
	switch {
	case f.Op == scenario.OpStart:
		b.stop(f.span)
		b.slot = f.Slot
		b.start(f.seen.from, f.span)
	case f.Op == scenario.OpStop:
		if f.Clean || f.LastGasp {
			b.goodbyes.add(f.span)
		}
		b.stop(f.span)
	case !b.running:
	case f.Op == scenario.OpPause && !b.paused:
		b.sleep(f.span)
		b.paused, b.mayFrom, b.pausedFrom, b.junk = true, f.span.from, f.span.from, nil
	case f.Op == scenario.OpResume && b.paused:
		b.paused, b.mayFrom, b.sureFrom = false, f.span.from, f.span.to
		b.pauses.add(span{b.pausedFrom, f.span.to})
		f.junk = b.junk
	case f.Op == scenario.OpCorrupt && b.paused:
		b.junk = append(b.junk, f.Fault)
	case f.Op == scenario.OpCorrupt:
		f.junk = []*scenario.Fault{f.Fault}
	case f.Op == scenario.OpReaddress:
		b.stays = append(b.stays, stay{span{b.mayFrom, f.span.to}, b.slot, b.paused})
		b.slot, b.mayFrom = f.Slot, f.span.from
		b.shaken.add(f.span)
	}
}

func (b *biographer) start(seenAt time.Duration, when span) {
	b.running, b.paused, b.mayFrom, b.sureFrom = true, false, when.from, when.to
	b.boots = append(b.boots, boot{span{seenAt, forever}, forever})
}

func (b *biographer) sleep(when span) {
	b.stays = append(b.stays, stay{span{b.mayFrom, when.to}, b.slot, false})
	// Not spans.add: a restart in no time must still part two runs.
	if b.sureFrom < when.from {
		b.awake = append(b.awake, span{b.sureFrom, when.from})
	}
}

func (b *biographer) stop(when span) {
	if !b.running {
		return
	}
	if !b.paused {
		b.sleep(when)
	}
	b.running, b.boots[len(b.boots)-1].to = false, when.from
}

// finish allows for anything while the gateway was not watched: it may have
// died at once, or have run on through faults that were never applied.
func (b *biographer) finish() {
	b.stop(instant(forever))
	var awake spans
	for _, run := range b.awake {
		for _, watch := range b.watched {
			if run.touches(watch) {
				awake = append(awake, span{max(run.from, watch.from), min(run.to, watch.to)})
			}
		}
	}
	b.awake = awake
	for i := range b.stays {
		if s := &b.stays[i]; !b.watched.cover(instant(s.to)) {
			next := slices.IndexFunc(b.watched, func(watch span) bool { return watch.from > s.to })
			if s.to = forever; next >= 0 {
				s.to = b.watched[next].from
			}
		}
	}
}

// acknowledge gives each join to the boot that it happened in.
func (l *life) acknowledge(joins []join, warm bool) {
	slices.SortStableFunc(joins, func(a, b join) int { return cmp.Compare(a.At, b.At) })
	for i := range l.boots {
		run, since := &l.boots[i], forever
		if warm && run.from == longAgo {
			since, run.acknowledgedAt = longAgo, longAgo
		}
		for ; len(joins) > 0 && (i+1 == len(l.boots) || joins[0].At < l.boots[i+1].from); joins = joins[1:] {
			switch j := joins[0]; {
			case j.At < run.from:
			case j.Withdrawn:
				l.acknowledged.add(span{since, min(j.At-j.clockError, run.to)})
				since = forever
			default:
				since, run.acknowledgedAt = min(since, j.At+j.clockError), min(run.acknowledgedAt, j.At)
			}
		}
		if since < run.to {
			l.acknowledged.add(span{since, run.to})
		}
	}
}
