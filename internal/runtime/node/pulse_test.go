package node

import (
	"testing"
	"time"
)

func TestAPulseRidesOnTurnsAndNeverMissesItsPause(t *testing.T) {
	const pause = 5 * time.Second
	for _, gap := range []time.Duration{pause / 17, time.Hour} {
		p := pulse{beats: make(chan struct{}, 1), pause: pause, by: pause}
		var last time.Duration
		for now, by := time.Duration(0), p.by; now < time.Minute; now = min(now+gap, by) {
			alarmed := now == by
			if by = p.next(now); len(p.beats) == 0 {
				continue
			}
			if <-p.beats; now-last > pause || now-last < pause/2 || alarmed != (gap > pause) {
				t.Errorf("with turns %v apart, a beat came after %v; it took an alarm: %t", gap, now-last, alarmed)
			}
			last = now
		}
		if last < time.Minute-pause {
			t.Errorf("with turns %v apart, the last beat came at %v", gap, last)
		}
	}
}
