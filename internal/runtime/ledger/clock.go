package ledger

import "time"

// instant is a time in milliseconds, a third of the size of a time.Time. Zero is unknown.
//
// One from an earlier boot of the machine is a Unix time. One from this boot is thisBoot plus a reading of the steady
// clock, and becomes a time of day only when it is shown or saved. So it follows a correction of the
// time of day, and is later than any from before the boot, whatever the clocks said.
type instant int64

const thisBoot instant = 1 << 60

const (
	// minStep is far above the noise between readings of two clocks.
	minStep = 100 * time.Millisecond
	// MaxStandstill is the longest step that a pause explains. A longer one is from a clock that had never been set.
	MaxStandstill = 5 * 365 * 24 * time.Hour
	// setWithin is how soon after a standstill a time service sets the clock: NTP asks at least every 17 minutes, and then waits 15.
	setWithin = time.Hour
)

func instantOf(steady time.Time) instant { return thisBoot + instant(steady.UnixMilli()) }

func (i instant) ofThisBoot() bool { return i > thisBoot/2 }

func (i instant) add(d time.Duration) instant { return i + instant(d.Milliseconds()) }

// lessNotice returns the earliest time of a death that a watch had yet to notice at an instant.
func (i instant) lessNotice() instant { return max(i.add(-NoticeWithin), 0) }

// since is for two instants of this boot.
func (i instant) since(earlier instant) time.Duration {
	return time.Duration(i-earlier) * time.Millisecond
}

// clock turns instants into times of day.
type clock struct {
	// boot tells this boot of the machine from others, or is zero.
	boot uint32
	// offsetMs is how far the time of day is ahead of the steady clock.
	offsetMs int64
}

func (c clock) agrees(offsetMs int64) bool {
	return max(offsetMs-c.offsetMs, c.offsetMs-offsetMs) < minStep.Milliseconds()
}

func (c clock) mayHaveStoodStill(offsetMs int64) bool {
	ahead := offsetMs - c.offsetMs
	return ahead >= minPause.Milliseconds() && ahead < MaxStandstill.Milliseconds()
}

func (c clock) unixMilli(i instant) int64 {
	if i.ofThisBoot() {
		return int64(i-thisBoot) + c.offsetMs
	}
	return int64(i)
}

func (c clock) time(i instant) time.Time {
	if c.unixMilli(i) <= 0 {
		return time.Time{}
	}
	return time.UnixMilli(c.unixMilli(i)).UTC()
}

// fixed returns an instant as a time of day, which follows no later correction.
func (c clock) fixed(i instant) instant { return instant(max(c.unixMilli(i), 0)) }

// SetClock gives the time of day at a time of the steady clock. Until it is called, they are taken to agree.
// If it has been stepped, the dates of this boot move with it. Boot is zero if one boot cannot be told from another.
func (l *Ledger) SetClock(boot uint32, now, timeOfDay time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clock.boot = boot
	if l.step(timeOfDay.UnixMilli()-now.UnixMilli(), instantOf(now)) && !l.empty() {
		l.file.renew()
	}
}

func (l *Ledger) setOffset(offsetMs int64) {
	l.clock.offsetMs = offsetMs
	l.shownOffsetMs.Store(offsetMs)
}

// step reports whether the offset is a new one.
func (l *Ledger) step(offsetMs int64, now instant) bool {
	if l.clock.agrees(offsetMs) {
		return false
	}
	before := l.clock
	l.setOffset(offsetMs)
	switch {
	case before.mayHaveStoodStill(offsetMs):
		l.allowForStandstill(before, now)
	case before.offsetMs-offsetMs >= minPause.Milliseconds():
		l.enterStepBack(now)
	case offsetMs-before.offsetMs >= MaxStandstill.Milliseconds():
		l.enterFirstSetting(now)
	}
	l.epoch++
	return true
}

// allowForStandstill follows a step ahead. Either the time of day was wrong, or the steady clock stood still, as it does in a paused
// virtual machine, and between two boots with one id. Nothing tells which. So a date's earlier bound stays, and only its later one moves.
func (l *Ledger) allowForStandstill(before clock, now instant) {
	for _, m := range l.members {
		if m.at.ofThisBoot() {
			m.witnessed = false
		}
		m.aliveAt = before.fixed(m.aliveAt)
	}
	// As beyond a cut, any of the dark may have run meanwhile.
	l.noteHeal(0, now, now)
	l.widenAcrossHeals(now)
	for r, s := range l.spans {
		for i := range s.gaps {
			s.gaps[i].from = before.fixed(s.gaps[i].from)
		}
		// The watch may have stood still too, at any time since the clock was last checked, even if it has ended since.
		s.until = before.fixed(min(s.until, now.add(-setWithin)))
		for len(s.gaps) > 1 && s.gaps[len(s.gaps)-2].to > now.add(-setWithin) {
			s.gaps = s.gaps[:len(s.gaps)-1]
		}
		l.wake(r, s, now)
	}
}

// eachInstant visits all that the file holds.
func (l *Ledger) eachInstant(visit func(*instant)) {
	l.eachPastInstant(visit)
	for _, m := range l.members {
		visit(&m.recheckedAt)
	}
	for _, s := range l.spans {
		visit(&s.keptUntil)
	}
}

// eachPastInstant leaves out those that the file may have in advance.
func (l *Ledger) eachPastInstant(visit func(*instant)) {
	visit(&l.lostAt)
	visit(&l.cutAt)
	for _, m := range l.members {
		visit(&m.at)
		visit(&m.aliveAt)
		visit(&m.retiredAt)
	}
	for _, s := range l.spans {
		visit(&s.until)
		for i := range s.gaps {
			visit(&s.gaps[i].from)
			visit(&s.gaps[i].to)
		}
	}
}

// latest returns when the ledger last noted anything.
func (l *Ledger) latest() (latest instant) {
	l.eachPastInstant(func(i *instant) { latest = max(latest, *i) })
	return latest
}

// TimeOfDay returns the date that the ledger gives to a time of the steady clock. It never waits.
func (l *Ledger) TimeOfDay(steady time.Time) time.Time {
	return clock{offsetMs: l.shownOffsetMs.Load()}.time(instantOf(steady))
}
