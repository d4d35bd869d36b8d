package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// Retirements returns this gateway's copy of that register, at no cost. It is for the disk too.
func (g *Gateway) Retirements() register.Table { return g.retirements.Table() }

// RetirementsCaughtUp reports whether that copy has had all that the neighbors have, and if not, whether it knows that it lacks something.
func (g *Gateway) RetirementsCaughtUp() (caughtUp, fetching bool) {
	return g.retirements.CaughtUp(), g.retirements.Fetching()
}

// WriteRetirements merges decisions, or what a disk held, into the register.
func (g *Gateway) WriteRetirements(now base.Time, entries ...register.Entry) {
	g.setClock(now)
	g.retirements.Write(entries...)
}

// sightAnswer undoes the retirement of each gateway that a search has found.
func (g *Gateway) sightAnswer(answer *search.Answer) {
	if answer.Outcome == search.Found {
		g.retirements.Found(answer.Began, answer.Gateway)
	}
	g.retirements.Found(answer.Began, answer.Members...)
}

// sighting makes a watch do the same for each that it calls up.
func (g *Gateway) sighting(emit func(watch.Event)) func(watch.Event) {
	return func(event watch.Event) {
		if event.Kind == watch.Up {
			g.retirements.Sighted(event.Gateway.ID)
		}
		emit(event)
	}
}
