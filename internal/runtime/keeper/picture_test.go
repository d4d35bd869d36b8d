package keeper

import (
	"testing"
	"time"
)

func TestARangeIsKeptInProportionToTheInterestInIt(t *testing.T) {
	for _, test := range []struct{ every, looked, want time.Duration }{
		{time.Second, 0, 15 * time.Minute},
		{time.Second, time.Minute, 25 * time.Minute},
		{time.Minute, 8 * time.Hour, 72 * time.Hour},
		{10 * time.Minute, 8 * time.Hour, 15 * time.Minute},
	} {
		var k keptRange
		const start = time.Hour
		for now := start; now <= start+test.looked; now += test.every {
			k.extend(now)
		}
		if got := k.until - start - test.looked; got != test.want {
			t.Errorf("asked every %s for %s: kept for %s, want %s", test.every, test.looked, got, test.want)
		}
	}
}
