package proof_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

const feeders, feederSize = 8, 5

// machine has one address. A gateway with no machine would sign for its twin's too.
type machine struct {
	*coretest.Machine
	address netip.AddrPort
}

func (m machine) Owns(address netip.AddrPort) bool { return address == m.address }

// newFleet returns a calm fleet whose certificates are so long, or are the built-in authority's for zero.
func newFleet(t *testing.T, chainBytes int) (*sim.World, []*sim.Node) {
	t.Parallel()
	world := sim.NewWorld(sim.Settings{Seed: 1, Certificates: true})
	world.Authority.ChainBytes = chainBytes
	for i := range skipplus.ID(feeders * feederSize) {
		n := world.Add((1+i/feederSize)<<48+i, sim.FieldLink)
		n.Config.Machine = machine{coretest.NewMachine(n.Address().Addr().String() + "/8"), n.Address()}
	}
	if err := world.Converge(world.Nodes()); err != nil {
		t.Fatal(err)
	}
	world.RunFor(time.Minute)
	return world, world.Nodes()
}

func ask(world *sim.World, origin *sim.Node, call *sim.Call, timeout time.Duration) search.Answer {
	call.Timeout = timeout
	origin.Ask(0, call)
	world.Await(call)
	return call.Answer
}

func TestAGatewayWithALongChainIsFoundAcrossABlockedPair(t *testing.T) {
	world, nodes := newFleet(t, 1000)
	for i, origin := range nodes[:10] {
		pair := []*sim.Node{origin, nodes[len(nodes)-1-i]}
		world.Block(pair, pair)
	}
	world.RunFor(35 * time.Second)
	for i, origin := range nodes[:10] {
		if answer := ask(world, origin, sim.LookupCall(nodes[len(nodes)-1-i].ID()), 3*time.Second); answer.Outcome != search.Found {
			t.Errorf("pair %d: %v, %s", i, answer.Outcome, answer.Reason)
		}
	}
}

func TestATwinThatIsGoneHoldsUpNoAnswerAboutTheSurvivor(t *testing.T) {
	for name, revoked := range map[string]bool{"unplugged": false, "revoked": true} {
		t.Run(name, func(t *testing.T) {
			world, nodes := newFleet(t, 0)
			twin := world.Add(nodes[12].ID(), sim.FieldLink)
			twin.Start(nodes[12].Address())
			if world.RunFor(5 * time.Second); revoked {
				nodes[0].Revoke(world.Authority.Revocation(twin.Config.Credentials.Number))
				world.RunFor(2 * time.Second)
			}
			twin.PowerCut()
			for _, origin := range nodes[30:33] {
				answer := ask(world, origin, sim.RangeCall(skipplus.Prefix(twin.ID(), 16)), 10*time.Second)
				if answer.Outcome != search.Complete || len(answer.Members) != feederSize || !revoked && len(answer.Conflict) == 0 {
					t.Errorf("%v got %+v", origin.ID(), answer)
				}
			}
		})
	}
}

func TestACenterWhoseSignaturesAreCheckedLateJoinsListsAndWatches(t *testing.T) {
	const late = 60 * time.Millisecond
	world, nodes := newFleet(t, 0)
	center, queue := nodes[7], new(proof.Queue)
	center.Config.Budget, center.Config.Checker = 4096, queue
	center.Start(nodes[0].Address())
	up, synced := 0, false
	center.Watch(sim.Watch{Ranges: []skipplus.Range{skipplus.WholeLine}, Told: func(_ time.Duration, event watch.Event) {
		if synced = synced || event.Kind == watch.Synced; event.Kind == watch.Up {
			up++
		}
	}})
	list := sim.RangeCall(skipplus.WholeLine)
	center.Ask(world.Now()+2*time.Second, list)
	for range 5 * time.Second / late {
		checks := queue.Run()
		world.RunFor(late)
		center.Drive(func(now base.Time, g *gateway.Gateway) { g.Conclude(now, checks) })
	}
	if len(list.Answer.Members) != len(nodes) || !synced || up != len(nodes) || queue.Taken < len(nodes)-1 || queue.Taken > 4*len(nodes) {
		t.Errorf("%d are listed and %d up, after %d checks. Synced: %t", len(list.Answer.Members), up, queue.Taken, synced)
	}
}
