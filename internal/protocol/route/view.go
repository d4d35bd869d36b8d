package route

import (
	"fernmoor.example/fernmoor/internal/protocol/merge"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Mark is the gateway's knowledge that it is cut off from most of its fleet.
type Mark interface {
	// CutOff reports whether it is so by its own count or its neighbors', and Nearly whether its own is close to it.
	CutOff() bool
	Nearly() bool
	// Told notes that it has taken the denial of another gateway that is cut off.
	Told()
}

// View weighs reports by how much of the fleet their sender sees.
type View struct {
	Mark
	Roster *roster.Roster
	Merge  *merge.Merge
}

// LeavesOut reports whether a report calls a gateway absent that this one's roster expects, or might expect.
// Only such a one can be wrong because of a cut, and most reports have none.
func (v View) LeavesOut(m *wire.Report) bool {
	living := m.Living
	for id := range v.Roster.Within(m.Range) {
		for len(living) > 0 && living[0].ID < id {
			living = living[1:]
		}
		if len(living) == 0 || living[0].ID != id {
			return true
		}
	}
	return !v.Roster.CaughtUp() && (len(m.Living) == 0 || m.Range != skipplus.Only(m.Living[0].ID))
}

// Qualify has a report say if it rests on the view of a gateway that is cut off.
func (v View) Qualify(m *wire.Report) *wire.Report {
	m.CutOff = m.CutOff || v.LeavesOut(m) && v.CutOff()
	return m
}

// RosterIsWhole reports whether the roster can check a stretch for which only a recent tenure vouches.
// One that has been hearing its neighbors has had the news, so a digest that differs is only newer.
func (r *Router) RosterIsWhole() bool {
	return r.Roster.Trusted() || r.Roster.CaughtUp() && !r.Roster.MeetsStrangers() && r.Tenure.Holds(tenure.Recent)
}
