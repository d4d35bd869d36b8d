package detector

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// These constants tune one gateway, and its caps apply on insertion. Gateways that differ in them still work together.
const (
	// floodedPatience is how long a neighbor that keeps saying that its link is full may leave tries unanswered.
	floodedPatience = time.Minute
	// deafAfter outlasts a fade, and the first try after it.
	deafAfter = 1700 * time.Millisecond
	// alarmEvery is the least time between two probes of the whole stable set.
	alarmEvery = 2 * time.Second
	// stormSuspects at once are a sign that a whole area has failed.
	stormSuspects = 3
	// maxReach is how many hops an alarm travels on the word of one gateway.
	maxReach    = 2
	maxSuspects = 24

	// leastControlGap is the time between the probes that prove a fast link of one's own.
	leastControlGap = 120 * time.Millisecond
	// Helpers are called about a suspect at most every callEvery: loneCalls times, or
	// stormCalls times among other suspects, and once less if another witness is calling too.
	callEvery             = 300 * time.Millisecond
	loneCalls, stormCalls = 4, 2
	// justEchoed is less than any gateway takes from its first try to an accusation.
	justEchoed = 3 * base.DefaultRound
	// A gateway with only fewNeighbors calls them all.
	fewNeighbors = 10
	// outerNeighbors on each side count as far off.
	outerNeighbors = 2
	// outerWitnesses on each side of a suspect do.
	outerWitnesses = 6

	// A link's own round trip is stated to peers from notableDelay, and warned of from slowLink.
	notableDelay, slowLink = 400 * time.Millisecond, time.Second
	// Up to maxSwamped neighbors are named to the others, for swampedTold at a time.
	maxSwamped, swampedTold = 4, 2500 * time.Millisecond
	// jamsLast is how long the word of jammed neighbors makes all verdicts more careful.
	jamsLast = 10 * time.Second
	// lossyLink is the share of unanswered tries that is warned of.
	lossyLink = 0.35
)
