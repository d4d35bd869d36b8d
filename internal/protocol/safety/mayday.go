package safety

import "time"

// A call crosses a distant witness's link four times. A suspect's own mayday crosses it twice, so a trial that can count on one is shorter.
const (
	// Distant is the round trip beyond which a Call takes longer than a fade and a Call through any usual witness.
	Distant = 1600 * time.Millisecond
	// PledgeEvery is how often a gateway probes a neighbor to which it has pledged a mayday.
	PledgeEvery = time.Second
	// MaydayAfter is the silence of that neighbor which sets it off: the period, a round trip and a lost try.
	MaydayAfter = PledgeEvery + MaydayTries
	// MaydayTries is how long a gateway that is told of its own silence takes to find that it is not heard.
	MaydayTries = 600 * time.Millisecond
	// MaydayEvery is how often it is repeated.
	MaydayEvery = 250 * time.Millisecond
)

// Mayday is how long one takes through a gateway with this round trip, if two are lost and the third takes a few hops.
func Mayday(roundTrip time.Duration) time.Duration { return roundTrip + 2*MaydayEvery + 2*passingOn }
