package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Retirements returns this gateway's copy of that register, at no cost. It is for the disk too.
func (g *Gateway) Retirements() register.Table { return g.retirements.Table() }

// Witnessed returns when its neighbors, and the last that it has had, were heard. That is for the disk.
func (g *Gateway) Witnessed() register.Witnessed { return g.retirements.Witnessed() }

// RecallWitnessed takes that in from a disk that has answered only after the start.
func (g *Gateway) RecallWitnessed(now base.Time, earlier register.Witnessed) {
	g.setClock(now)
	g.retirements.Recall(earlier)
}

// dateDisk lets the roster tell its stored copy's age by the disk's last sighting in this fleet.
func (g *Gateway) dateDisk(earlier register.Witnessed) {
	if sightings := earlier.Sightings; len(sightings) > 0 {
		g.roster.Absence = func() (base.Time, []skipplus.ID) { return g.retirements.Absence(sightings) }
	}
}

// Joined reports whether its join is acknowledged.
func (g *Gateway) Joined() bool { return g.self.Joined }

// CutOff reports whether it marks its answers by its own count or its neighbors'.
func (g *Gateway) CutOff() bool { return g.mark.CutOff() }

// LacksMajority is also true on each side of a cut into exact halves, where neither marks its answers.
func (g *Gateway) LacksMajority() bool {
	reach := g.census.Reach()
	return g.CutOff() || 2*reach.Now <= reach.Before
}

// amongNewcomers reports whether only its seeds or its settings tell of a fleet beyond those whom it reaches.
func (g *Gateway) amongNewcomers() bool {
	reach := g.census.Reach()
	return reach.SeedsSilent || reach.Partitioned() && 2*g.Roster().Known.Len() < reach.Before
}

// RetirementsCaughtUp reports whether it has joined, and that copy has been compared with another or it has no neighbor.
func (g *Gateway) RetirementsCaughtUp() bool { return g.retirements.CaughtUp() }

// RetirementsCompared reports whether it has, once in this run, had all that another gateway had.
func (g *Gateway) RetirementsCompared() bool { return g.retirements.Compared() }

// HasFleetsRetirements reports whether that other cannot have been a new one, with which it was cut off.
func (g *Gateway) HasFleetsRetirements() bool { return g.retirements.HasFleets() }

// RetirementsFetching reports whether it is asking another copy for what it lacks, or is about to.
func (g *Gateway) RetirementsFetching() bool { return g.retirements.Fetching() }

// RetirementsStored takes the driver's word that its disk has a copy of that register, written and synced.
func (g *Gateway) RetirementsStored(table register.Table) { g.retirements.Stored(table) }

// TakeRetirementsWanted reports whether another gateway has asked, since the last call, that they be saved at once.
// An [base.EventRegisterChanged] announces that.
func (g *Gateway) TakeRetirementsWanted() bool { return g.retirements.TakeWanted() }

// WriteRetirements merges decisions, or what a disk held, into the register.
func (g *Gateway) WriteRetirements(now base.Time, entries ...register.Entry) {
	g.setClock(now)
	g.retirements.Write(entries...)
}

// WriteAgedRetirements is WriteRetirements for entries with a [register.AgeAtBirth].
func (g *Gateway) WriteAgedRetirements(now base.Time, entries ...wire.AgedEntry) {
	g.setClock(now)
	g.retirements.WriteAged(entries...)
}

// PlaceDecision dates one that is being made, and that is held back from the register for now.
func (g *Gateway) PlaceDecision(now base.Time, e register.Entry) register.Entry {
	g.setClock(now)
	return g.retirements.Place(e)
}

// SetDate gives the time of day, in Unix milliseconds, for the notes of that register.
func (g *Gateway) SetDate(now base.Time, date int64) { g.retirements.SetDate(now, date) }

// SawRun ends a gateway's retirement if that is older than a time at which a watch saw it run.
func (g *Gateway) SawRun(now base.Time, id skipplus.ID, at base.Time) {
	g.setClock(now)
	g.retirements.Ran(id, at)
}

// LostSight says that this gateway, which is cut off, has been unable to see a retired one since a time.
func (g *Gateway) LostSight(now base.Time, id skipplus.ID, since base.Time) {
	g.setClock(now)
	g.retirements.Unseen(id, since)
}

func (g *Gateway) versionCeiling() uint64 {
	if g.identity == nil {
		return register.MaxVersion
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
