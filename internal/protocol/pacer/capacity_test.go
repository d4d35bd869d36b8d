package pacer

import "testing"

// A train that the budget had cut short lost its last cars among busy neighbors, and held a fast link to a twentieth of its rate.
func TestAFirstReadingFarBelowWhatArrivesNeedsASecond(t *testing.T) {
	const reading, arriving = 5000, 27_000
	c := &newPacer(1, nil).capacity
	if first, second := c.doubts(reading, arriving), c.doubts(reading, arriving); !first || second {
		t.Errorf("it doubts the first: %t, and the second: %t", first, second)
	}
}

func TestASlowLinksRateIsNotQuarteredOnOneReading(t *testing.T) {
	c := capacity{most: 1000 * kbit}
	c.keep(128 * kbit)
	if first, second := c.doubts(32*kbit, 0), c.doubts(32*kbit, 0); !first || second || c.doubts(96*kbit, 0) {
		t.Errorf("it doubts the first reading: %v, and the second: %v", first, second)
	}
}
