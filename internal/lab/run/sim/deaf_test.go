package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// listPatiently has the others list the ids around the original's for a while, with all of a client's patience.
func (s twinStory) listPatiently(period time.Duration) []*Call {
	id := s.original.ID()
	model := RangeCall(skipplus.Range{From: id - 1, To: id + 1})
	model.Timeout = longestRefusal
	return s.schedule(period, 2, s.others, *model)
}

// A copy of a gateway's disk and settings is answered at the original's address, so it hears nobody.
func TestACloneThatHearsNobodyDoesNotHoldUpTheOriginalsVerdict(t *testing.T) {
	eachTwinStory(t, func(s twinStory) {
		s.twin.Config.Advertise, s.twin.disk = s.original.Address(), s.original.disk
		s.twin.Start(s.others[0].Address(), neighborsOf(s.original, s.others)[0].Address())
		s.RunFor(40 * time.Second)
		s.original.PowerCut()
		s.must(s.refusals(s.listPatiently(30 * time.Second)))
	})
}

func TestAGatewayThatRestartsDeafDoesNotHoldUpItsFeeder(t *testing.T) {
	eachTwinStory(t, func(s twinStory) {
		s.Block(s.others, []*Node{s.original})
		s.original.Start(s.others[0].Address(), neighborsOf(s.original, s.others)[0].Address())
		s.must(s.refusals(s.listPatiently(60 * time.Second)))
	})
}

// One that is left out of a rotation is heard by all, and hears fewer and fewer.
func TestAGatewayThatARotationShutsOutDoesNotHoldUpItsFeeder(t *testing.T) {
	t.Parallel()
	const between = 2 * time.Second
	f, nodes := newFleet(t, Settings{Seed: 1}, 24)
	f.must(f.Converge(nodes))
	s, fresh := twinStory{fleet: f, original: nodes[6], others: except(nodes, nodes[6])}, wire.Key{77}
	for _, n := range s.others {
		n.SetKeys(FleetKey, fresh)
	}
	calls := s.listPatiently(time.Duration(len(s.others))*between + time.Minute)
	for _, i := range rand.New(rand.NewPCG(1, 0)).Perm(len(s.others)) {
		s.others[i].SetKeys(fresh, FleetKey)
		s.RunFor(between)
	}
	f.must(f.refusals(calls))
}
