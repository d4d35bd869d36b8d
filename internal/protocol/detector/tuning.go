package detector

import "time"

// These constants tune one gateway, and its caps apply on insertion. Gateways that differ in them still work together.
const (
	// floodedPatience times that is granted to a neighbor that keeps saying that its link is full.
	floodedPatience = 4
	// alarmEvery is the least time between two probes of the whole stable set.
	alarmEvery = 2 * time.Second
	// stormSuspects at once are a sign that a whole area has failed.
	stormSuspects = 3
	// maxReach is how many hops an alarm travels on the word of one gateway.
	maxReach    = 2
	maxSuspects = 24
	// promisedRoundTrip is the longest on which the promises hold.
	promisedRoundTrip = 3 * time.Second
)
