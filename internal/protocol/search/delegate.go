package search

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// charge says who is doing a search's work.
type charge uint8

const (
	// alone: this gateway asks the members itself.
	alone charge = iota
	// helped: a neighbor that is better placed does.
	helped
	// silent: a collector does, since no member has answered.
	silent
	// crowded: a collector does, since a member has said that too many call it.
	crowded
	// checkingSilent and checkingCrowded: the collector has denied one that this gateway takes for running, or is not heard, so it asks too.
	checkingSilent
	checkingCrowded
	charges
)

// event is what can change who is in charge.
type event uint8

const (
	neighborIsQuicker event = iota
	helperIsLate
	noMemberAnswers
	firstWordWasLate
	memberIsCrowded
	denialIsInDoubt
	collectorIsUnheard
	nothingIsHeard
	pageIsTooLong
	events
)

// nextCharge is the whole of the hand-over. A row has what follows each charge, in the order above.
var nextCharge = [events][charges]charge{
	neighborIsQuicker:  {helped, helped, silent, crowded, checkingSilent, checkingCrowded},
	helperIsLate:       {alone, alone, silent, crowded, checkingSilent, checkingCrowded},
	noMemberAnswers:    {silent, helped, silent, crowded, silent, silent},
	firstWordWasLate:   {alone, helped, alone, crowded, alone, checkingCrowded},
	memberIsCrowded:    {crowded, crowded, silent, crowded, checkingSilent, checkingCrowded},
	denialIsInDoubt:    {alone, alone, checkingSilent, checkingCrowded, checkingSilent, checkingCrowded},
	collectorIsUnheard: {alone, helped, checkingSilent, checkingCrowded, checkingSilent, checkingCrowded},
	nothingIsHeard:     {alone, alone, silent, crowded, silent, crowded},
	pageIsTooLong:      {alone, alone, alone, alone, alone, alone},
}

// delegate is the other gateway that does a search's work, if any does.
type delegate struct {
	charge charge
	// collectors is how many the range has, while byCollector.
	collectors uint8
	// awaited is what it last said that it is waiting for.
	awaited []wire.Awaited
	ask
}

// on takes in an event, and reports whether that changed anything.
func (d *delegate) on(e event) bool {
	before := d.charge
	d.charge = nextCharge[e][before]
	return d.charge != before
}

// handedOver reports whether the search only waits, and asks nobody itself.
func (d *delegate) handedOver() bool {
	return d.charge == helped || d.charge == silent || d.charge == crowded
}

// byCollector reports whether the range has been given to a collector.
func (d *delegate) byCollector() bool { return d.charge != alone && d.charge != helped }

// unanswered reports whether that was since no member answered.
func (d *delegate) unanswered() bool { return d.charge == silent || d.charge == checkingSilent }

// acknowledged notes a sign that the delegate is at work, and when to ask it again.
func (d *delegate) acknowledged(againAt base.Time) { d.tries, d.dueAt = 1, againAt }
