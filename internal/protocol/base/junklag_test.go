package base

import (
	"testing"
	"time"
)

func TestJunkIsNoLag(t *testing.T) {
	starved, junked := Self{Now: time.Hour}, Self{Now: time.Hour, Lag: MaxLag}
	starved.NoteLag(MaxLag)
	for range 2 {
		starved.SetClock(starved.Now + time.Millisecond)
		junked.SetClock(junked.Now + time.Millisecond)
		if !starved.Starved() || junked.Lag != 0 {
			t.Errorf("a lag is %v, and junk %v", starved.Lag, junked.Lag)
		}
	}
}
