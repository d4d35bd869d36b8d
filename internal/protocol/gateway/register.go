package gateway

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Retirements returns this gateway's copy of that register, at no cost. It is for the disk too.
func (g *Gateway) Retirements() register.Table { return g.retirements.Table() }

// Witnessed returns when its neighbors, and the last that it has had, were heard. That is for the disk.
func (g *Gateway) Witnessed() register.Witnessed { return g.retirements.Witnessed() }

// CutOff reports whether it marks its answers by its own count or its neighbors'.
func (g *Gateway) CutOff() bool { return g.mark.CutOff() }

// RetirementsCaughtUp reports whether that copy has, once in this run, had all that the neighbors have.
func (g *Gateway) RetirementsCaughtUp() bool { return g.retirements.CaughtUp() }

// RetirementsBehind reports whether it has not, or is known to lack something now.
func (g *Gateway) RetirementsBehind() bool {
	return !g.retirements.CaughtUp() || g.retirements.Fetching()
}

// WriteRetirements merges decisions, or what a disk held, into the register.
func (g *Gateway) WriteRetirements(now base.Time, entries ...register.Entry) {
	g.setClock(now)
	g.retirements.Write(entries...)
}

func (g *Gateway) versionCeiling() uint64 {
	if g.identity == nil {
		return math.MaxUint64
	}
	return register.Ceiling(g.identity.keyring.InForce())
}

// sightAnswer undoes the retirement of each gateway that a search has found.
func (g *Gateway) sightAnswer(answer *search.Answer) {
	if answer.Outcome == search.Found {
		g.sight(answer.Began, answer.Gateway)
	}
	g.sight(answer.Began, answer.Members...)
}

// sight takes no answer for proof where members are not trusted, since the signature over an address may be of any age.
func (g *Gateway) sight(since base.Time, found ...wire.Pointer) {
	if g.identity == nil || g.identity.keyring.Lenient() {
		g.retirements.Sighted(since, found...)
	} else {
		g.retirements.Rumored(found...)
	}
}
