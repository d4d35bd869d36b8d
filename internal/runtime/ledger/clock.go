package ledger

import "time"

// instant is a time in milliseconds, a third of the size of a time.Time. Zero is unknown.
//
// One from an earlier boot of the machine is a Unix time. One from this boot is thisBoot plus a reading of the steady
// clock, and becomes a time of day only when it is shown or saved. So it follows a correction of the
// time of day, and is later than any from before the boot, whatever the clocks said.
type instant int64

const thisBoot instant = 1 << 60

// minStep is far above the noise between readings of two clocks.
const minStep = 100 * time.Millisecond

func instantOf(steady time.Time) instant { return thisBoot + instant(steady.UnixMilli()) }

func (i instant) ofThisBoot() bool { return i > thisBoot/2 }

func (i instant) add(d time.Duration) instant { return i + instant(d.Milliseconds()) }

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

// SetClock gives the time of day at a time of the steady clock. Until it is called, they are taken to agree.
// If it has been stepped, all dates of this boot move with it. Boot is zero if one boot cannot be told from another.
func (l *Ledger) SetClock(boot uint32, now, timeOfDay time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clock.boot = boot
	offsetMs := timeOfDay.UnixMilli() - now.UnixMilli()
	if l.clock.agrees(offsetMs) {
		return
	}
	l.clock.offsetMs = offsetMs
	l.epoch++
	if !l.empty() {
		l.file.renew()
	}
}

// TimeOfDay returns the date that the ledger gives to a time of the steady clock.
func (l *Ledger) TimeOfDay(steady time.Time) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clock.time(instantOf(steady))
}
