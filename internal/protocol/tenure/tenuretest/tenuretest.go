// Package tenuretest wires the layers up to tenure, for the tests of packages tenure and join.
package tenuretest

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Own is the id of every Rig.
	Own = 100
	// Moment is less than any wait.
	Moment = 300 * time.Millisecond
	// Long is more than all waits.
	Long = 30 * time.Second
)

// The range to the right ends at Edge, for the ids that do not share this gateway's first bit.
var (
	Near   = After(Own, true)
	Inside = After(Near, false)
	Edge   = After(Inside, false)
	Beyond = After(Edge, false)
)

// After returns the first id beyond another whose first bit is that of this gateway, or is not.
func After(id skipplus.ID, same bool) skipplus.ID {
	bit := func(id skipplus.ID) skipplus.Bits { return skipplus.BitsOf(skipplus.DefaultNetwork, id) >> 63 }
	for id += 5; (bit(id) == bit(Own)) != same; {
		id++
	}
	return id
}

// Above is a layer that follows the same events as tenure.
type Above interface {
	Added(*overlay.Neighbor)
	PresumedDead()
	Removed(*overlay.Neighbor, overlay.Removal)
	OnStanding(*overlay.Neighbor, *wire.Standing)
	// Looked follows a review that has looked at the place.
	Looked()
	Audit()
}

// Rig is one gateway, whose neighbors have their true bits.
type Rig struct {
	// Mute are the neighbors that send a joiner no Sync.
	Mute map[skipplus.ID]bool
	*repairtest.Rig
	Tenure tenure.Tenure
	Above  []Above
	// Says is each neighbor's standing, if it is not that of a calm one.
	Says map[skipplus.ID]wire.Standing
	t    *testing.T
}

// NewRig returns an acknowledged gateway that has just started.
func NewRig(t *testing.T) *Rig {
	r := &Rig{Rig: repairtest.NewRig(Own), t: t, Says: map[skipplus.ID]wire.Standing{}}
	r.Self.Joined = true
	r.Tenure = tenure.New(tenure.Parts{Self: &r.Self, Port: &r.Port, Pacer: &r.Pacer, Table: &r.Table, Detector: &r.Detector, Contacts: &r.Contacts})
	return r
}

// Meet makes neighbors of those that the rule wants.
func (r *Rig) Meet(ids ...skipplus.ID) {
	for _, id := range ids {
		if r.Neighbor(id) != nil || !r.Table.Rule().Wants(id, r.Self.BitsOf(id)) {
			continue
		}
		n := r.Table.Add(coretest.Peer(id), r.Self.BitsOf(id))
		n.Echoed(r.Self.Now, 0)
		r.Tenure.Added(n)
		r.tell(func(a Above) { a.Added(n) })
		r.Show(id)
	}
}

// Lose removes a neighbor, and passes that on as the gateway's hooks do.
func (r *Rig) Lose(id skipplus.ID, why overlay.Removal) {
	n := r.Neighbor(id)
	view := r.Table.ViewOf(n)
	if r.Table.Remove(n, why); n.PresumedDead() {
		r.Tenure.PresumedDead(n)
		r.tell(Above.PresumedDead)
	}
	r.Tenure.Forgot(n, view)
	r.Tenure.Removed(n, why)
	r.tell(func(a Above) { a.Removed(n, why) })
}

// Pass lets time go by, in which all neighbors are heard.
func (r *Rig) Pass(period time.Duration) {
	for range period / r.Self.Round {
		r.Self.Now += r.Self.Round
		for _, n := range r.Table.Neighbors {
			standing, special := r.Says[n.ID]
			if !special {
				standing.Roster = 1
			}
			if !r.Self.Joined && !r.Mute[n.ID] {
				n.Synced(r.Self.Now, &wire.Sync{})
			}
			r.Tenure.OnStanding(n, &standing)
			r.tell(func(a Above) { a.OnStanding(n, &standing) })
		}
		if r.Tenure.Review() {
			r.tell(Above.Looked)
		}
		r.tell(Above.Audit)
		r.Tenure.Audit()
	}
}

func (r *Rig) tell(event func(Above)) {
	for _, a := range r.Above {
		event(a)
	}
}

// MustJudge fails the test unless a Recent tenure says that of an id.
func (r *Rig) MustJudge(when string, id skipplus.ID, want tenure.Standing) {
	r.t.Helper()
	if got := r.Tenure.Judge(id, tenure.Recent); got != want {
		names := [...]string{tenure.Outside: "outside", tenure.Vetoed: "vetoed", tenure.Absent: "absent"}
		r.t.Errorf("%s, %d is %s, want %s", when, id, names[got], names[want])
	}
}
