package earlier

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Under release 0.5.0 each agent decided alone. Its ranks order only its own decisions, so each enters the register with a date.
// A retirement has one. An undoing gets the latest that the file allows, so that a doubt hides no outage.

// Ranked is what a file of release 0.5.0 says of its decisions.
type Ranked struct {
	// Gateways are those about which it has one. Shared are the undoings among them that it has only carried along.
	Gateways []Gateway
	Shared   []register.Entry
	// LastDate is the latest that the file has, and WrittenBy one that no undoing in it is later than.
	LastDate, WrittenBy int64
}

// Import returns their entries in order, less those that the folder's register has or overrules. They may have higher versions than the file.
// SetAside are retirements that yield to an undoing which may or may not be the later.
func (r Ranked) Import(known register.Table) (entries []register.Entry, setAside []skipplus.ID) {
	// The highest rank comes first, since all that rank below a retirement were made by its date.
	slices.SortFunc(r.Gateways, func(a, b Gateway) int { return cmp.Compare(b.Version, a.Version) })
	shared, _ := register.Table{}.With(slices.Values(r.Shared))
	madeBy := r.WrittenBy
	for _, g := range r.Gateways {
		held, date := known.Get(g.ID), g.RetiredAt
		// A file that lacks what its folder's register has is a backup, or has come of one.
		fromBackup := g.Version <= held.Version
		switch {
		case shared.Get(g.ID).Version == g.Version:
			continue
		case g.Retired:
			madeBy = min(madeBy, cmp.Or(date, madeBy))
		case fromBackup:
			date = g.undoneBy(min(madeBy, r.LastDate))
		default:
			date = g.undoneBy(madeBy)
		}
		e := register.Inherited(g.ID, g.Version, date, g.Run)
		switch {
		case !fromBackup:
			entries = append(entries, register.Following(held, e)) // This folder had that one before its rollback.
		case e.Version == held.Version || register.Settled(held, e) == held:
		case !g.Retired:
			entries = append(entries, register.Settled(held, e))
		case !register.IsRetired(held.Version):
			// A step of the clock makes a backup's retirement seem later than its own undoing.
			setAside = append(setAside, g.ID)
		}
	}
	slices.SortFunc(entries, func(a, b register.Entry) int { return cmp.Compare(a.Key, b.Key) })
	return entries, setAside
}

// undoneBy returns the date of an undoing that was made by a given one. Its rank is no earlier than the retirement that it ended,
// so a run after that has ended it at the latest. And a run outlasts every retirement before it.
func (g Gateway) undoneBy(madeBy int64) int64 {
	ranked := register.RankDate(g.Version)
	if ranked == 0 || g.RanAt < ranked {
		return max(madeBy, g.RanAt, ranked)
	}
	return cmp.Or(g.DiedAt, g.RanAt)
}
