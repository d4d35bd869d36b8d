package join_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/join"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure/tenuretest"
)

const (
	own, moment, long = tenuretest.Own, tenuretest.Moment, tenuretest.Long
	// spread is what the rosters are said to need.
	spread = 10 * time.Second
)

var near, inside, edge, beyond = tenuretest.Near, tenuretest.Inside, tenuretest.Edge, tenuretest.Beyond

type rig struct {
	*tenuretest.Rig
	join join.Join
	t    *testing.T
}

// uncounted is a fleet that has never been counted.
type uncounted struct{}

func (uncounted) Whole() bool { return false }

// reviewed is a join as the rig calls it.
type reviewed struct{ *join.Join }

func (j reviewed) Looked() { j.Review(spread) }

// newRig returns a gateway that has just started.
func newRig(t *testing.T, joined bool, neighbors ...skipplus.ID) *rig {
	r := &rig{Rig: tenuretest.NewRig(t), t: t}
	r.Self.Joined = joined
	r.join = join.New(join.Parts{Self: &r.Self, Table: &r.Table, Detector: &r.Detector, Contacts: &r.Contacts, Tenure: &r.Tenure, Fleet: uncounted{}})
	r.Above = append(r.Above, reviewed{&r.join})
	r.Meet(neighbors...)
	return r
}

func tenured(t *testing.T, neighbors ...skipplus.ID) *rig {
	r := newRig(t, true, neighbors...)
	r.Pass(long)
	return r
}
