package detector

import "time"

// These constants tune one gateway, and its caps apply on insertion. Gateways that differ in them still work together.
const (
	// doubtLingers is how long after the last suspect the neighbors are still searched for one.
	doubtLingers = 2 * time.Second
	// A relay is relied on for relayProofLasts after it has worked, and given up when it has brought nothing for silentRelay.
	relayProofLasts, silentRelay = 2 * time.Second, time.Second
	// swampedToldFor is how long Syncs name a swamped neighbor, and lagOverToldIn how soon they say that a lag is over.
	swampedToldFor, lagOverToldIn = 2 * time.Second, 2 * time.Second
	// laggardsToldEvery spaces the same news to neighbors that have lagged too.
	laggardsToldEvery = 250 * time.Millisecond
	// A neighbor that is overrun is left for restedLags times its lag between two probes, which is well within the time that its word holds.
	restedLags = 3
	// readingLasts is how long any echo makes a sample of a good link needless.
	readingLasts = 600 * time.Millisecond
	// probesApart is the least time between the routine probes of the two adjacent neighbors.
	probesApart = 550 * time.Millisecond
	// alarmEvery is the least time between two probes of the whole stable set.
	alarmEvery = 2 * time.Second
	// stormSuspects at once are a sign that a whole area has failed.
	stormSuspects = 3
	// maxReach is how many hops an alarm travels on the word of one gateway.
	maxReach                = 2
	maxFalseAlarms          = 5
	maxSuspects, maxSwamped = 24, 4
	// maxAccusations has room for a storm. Those of the dead are never answered, and must not push out those of a living neighbor.
	// A busy gateway answers only the last busyAccusations, or a bridge would fill its link with word of the living.
	maxAccusations, busyAccusations = 256, 32

	maxStrangers = 24

	// fewWitnesses are told of a suspect that others tell of too, and of its verdict.
	fewWitnesses = 4
	// A call goes to fewHelpers, or to manyHelpers if nobody else is calling.
	fewHelpers, manyHelpers = 3, 12
	// outerNeighbors on each side count as far off.
	outerNeighbors = 2

	// A link's own round trip is stated to peers from notableDelay, and warned of from slowLink.
	notableDelay, slowLink = 400 * time.Millisecond, time.Second
	// A round trip that passes this gateway's quickest by half, and by slowerBy more, is the other end's.
	slowerBy = 50 * time.Millisecond
	// jamsLast is how long the word of jammed neighbors makes all verdicts more careful.
	jamsLast = 10 * time.Second
	// lossMemory is about how many exchanges the usual loss is the mean of.
	lossMemory = 96
	// Shares of unanswered tries: up to calmLoss, several neighbors seldom miss one together. From lossyLink, that is warned of.
	calmLoss, lossyLink = 0.05, 0.35
)
