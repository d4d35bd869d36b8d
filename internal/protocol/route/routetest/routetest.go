// Package routetest wires the layers up to the router, for the tests of packages route and search.
package routetest

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/merge"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/route"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Profile is that of every Rig.
const Profile = "profile"

// Rig is one gateway. The test hands it messages, and reads what it sends.
type Rig struct {
	*repairtest.Rig
	Tenure  tenure.Tenure
	Roster  roster.Roster
	Replier reply.Replier
	Router  route.Router
	Mark    Mark
	// Standing is what its neighbors say.
	Standing wire.Standing
}

// InFleet returns a member of a fleet that has long been calm. It has the true neighbors and views, tenure, and a trusted roster.
func InFleet(own skipplus.ID, fleet []skipplus.ID) *Rig {
	r := &Rig{Rig: repairtest.NewRig(own)}
	all, _ := roster.Set{}.With(fleet...)
	r.Tenure = tenure.New(tenure.Parts{Self: &r.Self, Port: &r.Port, Pacer: &r.Pacer, Table: &r.Table, Detector: &r.Detector, Contacts: &r.Contacts})
	r.Roster = roster.New(&r.Self, &r.Pacer, &r.Table, roster.Saved{Known: all, Renewed: all})
	r.Replier = reply.New(&r.Self, &r.Port, &r.Pacer)
	r.Router = route.New(route.Parts{
		Self: &r.Self, Port: &r.Port, Pacer: &r.Pacer, Table: &r.Table, Detector: &r.Detector, Contacts: &r.Contacts,
		Tenure: &r.Tenure, Roster: &r.Roster, Replier: &r.Replier, View: route.View{Mark: &r.Mark, Merge: new(merge.Merge), Roster: &r.Roster}, Profile: []byte(Profile),
	})
	for _, id := range r.neighborsOf(own, fleet) {
		r.Table.Add(coretest.Peer(id), r.Self.BitsOf(id)).Echoed(r.Self.Now, 0)
		r.Neighbor(id).Boot = 1
		r.Show(id, slices.DeleteFunc(r.neighborsOf(id, fleet), func(other skipplus.ID) bool { return other == own })...)
	}
	r.agreeOnRoster()
	r.Pass(30 * time.Second)
	return r
}

func (r *Rig) neighborsOf(id skipplus.ID, fleet []skipplus.ID) (neighbors []skipplus.ID) {
	for _, side := range base.BothSides {
		walk := skipplus.NewWalk(r.Self.BitsOf(id))
		for i := slices.Index(fleet, id) + side.Step(); i >= 0 && i < len(fleet); i += side.Step() {
			if walk.Pass(r.Self.BitsOf(fleet[i])) {
				neighbors = append(neighbors, fleet[i])
			}
		}
	}
	return neighbors
}

// agreeOnRoster has a neighbor offer a trusted roster, and answer the pull with nothing new.
func (r *Rig) agreeOnRoster() {
	n := r.Table.Neighbors[0]
	r.Roster.OnStanding(n, &wire.Standing{Roster: 2})
	r.Roster.Advance()
	for _, renewed := range [...]bool{true, false} {
		r.Roster.OnPage(repairtest.From(n.ID), &wire.Page{RosterPlace: wire.RosterPlace{Renewed: renewed}, To: skipplus.MaxID, Trusted: true})
	}
	r.Take()
}

// Pass lets time go by, in which the neighbors are heard.
func (r *Rig) Pass(period time.Duration) {
	for end := r.Self.Now + period; r.Self.Now < end; {
		r.Self.Now = min(r.Self.Now+time.Second, end)
		r.Tenure.OnStanding(r.Table.Neighbors[0], &r.Standing)
		r.Tenure.Review()
	}
}

// Lose removes a neighbor. The views that list it stay as they are.
func (r *Rig) Lose(id skipplus.ID, why overlay.Removal) {
	n := r.Neighbor(id)
	r.Table.Remove(n, why)
	r.Tenure.PresumedDead(n)
	r.Tenure.Removed(n, why)
}

// Mark is a census whose findings the test sets.
type Mark struct {
	IsCutOff, IsNearly, WasTold bool
}

// CutOff returns IsCutOff.
func (m *Mark) CutOff() bool { return m.IsCutOff }

// Nearly returns IsNearly.
func (m *Mark) Nearly() bool { return m.IsNearly }

// Told sets WasTold.
func (m *Mark) Told() { m.WasTold = true }
