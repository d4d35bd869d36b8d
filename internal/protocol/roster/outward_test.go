package roster_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Its puller would take it for whole, and trust a roster that had stopped growing.
func TestARosterThatIsBeingBuiltAnswersNoPull(t *testing.T) {
	m := &member{Rig: repairtest.NewRig(3, 1, 2, 4, 5)}
	m.restart(roster.Saved{})
	m.sentWithin(time.Second)
	m.OnCompare(repairtest.From(2), &wire.Compare{Ends: []skipplus.ID{skipplus.MaxID}, Sums: []uint32{0}})
	if pages := repairtest.Only[*wire.Page](m.Take()); len(pages) > 0 {
		t.Errorf("it hands out %+v", pages[0].Message)
	}
}

func TestStretchesThatNeverMeetArePulledTogether(t *testing.T) {
	const size = 12
	f := newFleet(t, make([]roster.Saved, size)...)
	for _, m := range f.members {
		for _, id := range []skipplus.ID{m.Self.ID - 2, m.Self.ID + 2} {
			if id >= 1 && id <= size {
				m.Befriend(id)
			}
		}
	}
	f.lost = func(m wire.Message) bool { _, is := m.(*wire.Stretch); return is }
	f.run(2 * soon)
	f.mustAllTrust(repairtest.Span(1, size, 1))
}

func TestAStarvedFleetBuildsItsFirstRoster(t *testing.T) {
	const size = 12
	f := newFleet(t, make([]roster.Saved, size)...)
	for _, m := range f.members {
		m.Self.Lag = base.LongPause
	}
	f.run(4 * soon)
	f.mustAllTrust(repairtest.Span(1, size, 1))
}

func TestAColdStartSendsEachIDToEachGatewayAboutOnce(t *testing.T) {
	t.Parallel()
	const size = 400
	world, random := sim.NewWorld(sim.Settings{Seed: 1}), rand.New(rand.NewPCG(1, 1))
	var decoder wire.Decoder
	sent := 0
	count := func(trace base.Trace) {
		for rest := trace.Messages; trace.Kind == base.TraceSending && len(rest) > 0; {
			var message wire.Message
			message, rest, _ = decoder.Next(rest)
			switch m := message.(type) {
			case *wire.Stretch:
				sent += len(m.IDs)
			case *wire.Page:
				sent += len(m.IDs)
			case *wire.Enlist:
				sent += len(m.IDs)
			}
		}
	}
	var seeds []netip.AddrPort
	for i := range size {
		n := world.Add(skipplus.ID(random.Uint64()), sim.FieldLink)
		n.Config.Trace, seeds = count, append(seeds, n.Address())
		n.Start(seeds[i/2])
	}
	world.RunFor(soon)
	for _, n := range world.Nodes() {
		if saved, trusted := n.TrustedRoster(); !trusted || saved.Known.Len() != size {
			t.Fatalf("%v has %d ids, and trusts them: %v", n.ID(), saved.Known.Len(), trusted)
		}
	}
	// The nearest few hundred may come twice.
	if times := float64(sent) / size / size; times > 2 {
		t.Errorf("each was sent %.1f times", times)
	}
}
