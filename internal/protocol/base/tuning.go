package base

import "time"

// The constants that several layers rely on.
const (
	// AdjacentEvery and SweepEvery are the probe periods for the two id-adjacent
	// neighbors and for the rest. They make up nearly all idle traffic.
	AdjacentEvery = 2 * time.Second
	SweepEvery    = 60 * time.Second
	// LongestSweep is what SweepEvery grows to in the largest fleets.
	LongestSweep = 150 * time.Second
	// Soon is the furthest ahead that an audit leaves a timer which is only ever set for a moment.
	Soon = 2 * time.Second
	// ShunFor is how long a suspected hint is left unused. Its holder reaches a verdict sooner.
	ShunFor = 4 * time.Second
	// A wake-up later than LateWake spoils measurements.
	LateWake = 300 * time.Millisecond
	// warnFor is how long a warning outlives its last cause.
	warnFor       = 30 * time.Second
	DefaultRound  = 100 * time.Millisecond
	DefaultBudget = 32
	MinBudget     = 8
	// DefaultRoundBytes goes with DefaultBudget, and scales with the budget.
	DefaultRoundBytes = 10000
	// BriefTries are what a pointer of little worth gets, and after which a neighbor has doubts.
	BriefTries = 3
)

// SlowRoundTrip is one of which a request has only a handful, so that a leg costs more than the bytes do.
const SlowRoundTrip = 250 * time.Millisecond

// UsualCost is how long a gateway on a good link takes to call a feeder. One that needs twice that says so, and looks for help.
const UsualCost = 200 * time.Millisecond
