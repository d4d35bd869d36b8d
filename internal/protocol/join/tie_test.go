package join_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/veto"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// behindEnd returns a joiner whose only member lists a gateway that never answers.
func behindEnd(t *testing.T, blocked bool) *rig {
	r := newRig(t, false, near)
	r.Show(near, inside)
	r.Says[near] = wire.Standing{Roster: 1, Blocked: blocked}
	return r
}

func (r *rig) hearTie(lasts time.Duration) {
	word := wire.Tie{Hops: 1, Lasts: wire.SpanOf(lasts)}
	r.Tenure.Vetoes.OnTie(repairtest.From(near), &word, func(func(veto.Loss) bool) bool { return false })
}

func TestAJoinerThatHangsOnTheEndOfAPairWaitsForATie(t *testing.T) {
	const usualWaits = 20 * time.Second
	sound := behindEnd(t, false)
	sound.Pass(usualWaits)
	sound.mustBeJoined("beside a member that needs no relay", true)

	lapsed := behindEnd(t, false)
	lapsed.hearTie(time.Second)
	for name, r := range map[string]*rig{"its member needs a relay": behindEnd(t, true), "a tie has lapsed": lapsed} {
		r.Pass(usualWaits)
		r.mustBeJoined(name, false)
		r.hearTie(safety.VetoLasts)
		r.Pass(safety.VetoEvery + time.Second)
		r.mustBeJoined(name+", and a tie has come", false)
		receipt := wire.Veto{Arrived: true, Awaited: true, Named: []wire.Named{{ID: r.Self.ID}}}
		r.Tenure.OnVeto(repairtest.From(near), &receipt)
		r.Pass(time.Second)
		r.mustBeJoined(name+", and its veto has crossed", true)
	}

	untold := behindEnd(t, true)
	untold.Pass(usualWaits + safety.Patience)
	untold.mustBeJoined("once a proof has had its time", true)
}

func TestWordOfAJoinerThatReachesAcrossABlockIsPassedOnAndLapses(t *testing.T) {
	r := newRig(t, false, near, edge)
	unanswered := func() time.Duration {
		var m wire.Standing
		r.Neighbor(edge).Joining = true
		r.join.Describe(r.Neighbor(edge), &m)
		return m.Unanswered.Duration()
	}
	r.join.OnStanding(r.Neighbor(near), &wire.Standing{Unanswered: wire.SpanOf(safety.Patience)})
	if told := unanswered(); told < safety.Patience/2 || told >= safety.Patience {
		t.Errorf("it asks the next to wait for %v", told)
	}
	if r.Self.Now += safety.Patience; unanswered() > r.Tenure.Repair()+moment {
		t.Errorf("after its time, it asks the next to wait for %v", unanswered())
	}
}
