package peer

import (
	"testing"
	"time"
)

func TestARoundTripThatIsJunkIsMeasuredAgain(t *testing.T) {
	const now, measured, junk = time.Hour, 90 * time.Millisecond, 2 * time.Second
	for held, want := range map[time.Duration]time.Duration{measured: measured, junk: 0} {
		w := NewWatch(now)
		w.Echoed(now, measured)
		w.heardAt, w.probeAt, w.roundTrip = now, now+time.Minute, held
		if w.Audit(now, time.Minute); w.RoundTrip() != want || (w.ProbeAt() <= now) != (held == junk) {
			t.Errorf("holding %v, it keeps %v and probes at %v", held, w.RoundTrip(), w.ProbeAt())
		}
	}
}
