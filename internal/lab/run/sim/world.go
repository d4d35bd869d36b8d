// Package sim runs fleets of production gateway cores on simulated time, links
// and disks. The datagrams are the real, sealed ones. A run depends only on its
// seed and the calls made, never on the number of workers.
//
// World and Node are the programmatic interface, for tests and searches. Run
// plays a scenario on top of them. Call all of it from one goroutine.
package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/base/luck"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

const (
	never = agenda.Never
	// nobody stands for the index of no node.
	nobody = -1
	// minTransit is what a datagram takes on a perfect link. It keeps windows from being empty.
	minTransit = 100 * time.Microsecond
	// shardsPerWorker lets a worker whose shards are quiet take over others.
	shardsPerWorker = 4
	// eventsPerWorker is the least work in a window that pays for a goroutine.
	eventsPerWorker = 32
	pollInterval    = 20 * time.Millisecond
	gatewayPort     = 7400
)

// FieldLink is one end of a field link: between two gateways it gives 40 ms,
// up to 10 ms of jitter and 1% loss, at 1 Mbit/s.
var FieldLink = scenario.FieldLink().Profile()

// FleetKey is the key that gateways hold unless their Config is changed.
var FleetKey = wire.Key{1}

// Settings fix a World for its lifetime.
type Settings struct {
	Seed uint64
	// Workers is the most goroutines used. Zero means one.
	Workers int
	IPv6    bool
	// Certificates gives each gateway one from World.Authority, in place of FleetKey.
	Certificates bool
	// Unsteady is the share of machines that forget their router's address with the carrier, as Linux does unless it is told not to.
	Unsteady float64
}

// World is a simulated network with its gateways. Its time starts at zero.
//
// Time advances in windows no longer than the shortest way across two links. Nothing sent
// in a window can arrive in it, so each gateway runs through it independently.
type World struct {
	// OnEvent, if set, is told of every gateway's events, in time order. It
	// runs between windows, so Now may be a little past at.
	OnEvent func(at time.Duration, node *Node, event base.Event)
	// Mischief may be changed at any time.
	Mischief Mischief
	// Authority is nil without Settings.Certificates.
	Authority *issuer.Authority

	settings Settings
	now      time.Duration
	// leastDelay is that of the quickest link.
	leastDelay time.Duration
	nodes      []*Node
	shards     []*shard
	// homes has each node's shard, where a sender finds it without touching the node.
	homes []uint16
	// dealt counts the turns in which shards have taken nodes.
	dealt int
	// phase picks the outboxes being filled. The others are being collected.
	phase        int
	recentEvents int
	reports      []report
	// onMetered is told of traffic and table sizes, with times that count from epoch.
	onMetered   func(record.Event)
	epoch       time.Duration
	afterWindow func()

	// routes has, by slot, the index of the node that last listened there.
	routes []int32
	// hasLeaves: some node is a leaf or a host.
	hasLeaves bool
	// expected is the target of Exact, or nil once the running gateways have changed.
	expected *Expectation
}

// NewWorld returns an empty world.
func NewWorld(settings Settings) *World {
	settings.Seed = luck.Shifted(settings.Seed)
	w := &World{settings: settings, leastDelay: time.Second}
	if settings.Certificates {
		w.Authority = issuer.New("fleet")
	}
	count := 1
	if settings.Workers > 1 {
		count = settings.Workers * shardsPerWorker
	}
	for index := range count {
		w.shards = append(w.shards, newShard(index, count))
	}
	return w
}

// Add returns a new gateway that is switched off. The k-th one added has the address of slot k.
func (w *World) Add(id skipplus.ID, profile link.Profile) *Node {
	return w.add(w.nextShard(), id, profile)
}

func (w *World) nextShard() *shard {
	w.dealt++
	return w.shards[w.dealt%len(w.shards)]
}

func (w *World) add(home *shard, id skipplus.ID, profile link.Profile) *Node {
	index := len(w.nodes)
	n := &Node{
		Config: gateway.Config{
			ID: id, Network: skipplus.DefaultNetwork, Keys: []wire.Key{FleetKey},
			Round: gateway.DefaultRound, Budget: gateway.DefaultBudget, Steady: w.steady(index),
		},
		world: w, index: index, address: w.Address(index), slot: int32(index),
		baseProfile: profile, link: link.Link{Profile: profile},
		source: *rand.NewPCG(w.settings.Seed, uint64(index+1)*0x9e3779b97f4a7c15),
		wakeAt: never, powerFailsAt: never, process: process{turnAt: never, waitingSince: never, timerAt: never},
	}
	if w.Authority != nil {
		n.Config.Keys, n.Config.Credentials = nil, w.Authority.Enroll(id)
	}
	n.random = rand.New(&n.source)
	home.add(n)
	w.nodes, w.homes = append(w.nodes, n), append(w.homes, uint16(home.index))
	w.leastDelay = min(w.leastDelay, time.Duration(profile.DelayMs*float64(time.Millisecond)))
	return n
}

// Address returns the address of a slot, from 0 to 2^24-2.
func (w *World) Address(slot int) netip.AddrPort {
	if w.settings.IPv6 {
		ip := [16]byte{0xfd}
		binary.BigEndian.PutUint32(ip[12:], uint32(slot+1))
		return netip.AddrPortFrom(netip.AddrFrom16(ip), gatewayPort)
	}
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], 10<<24|uint32(slot+1))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), gatewayPort)
}

// Slot is the inverse of Address. It returns -1 for an address of no slot.
func (w *World) Slot(address netip.AddrPort) int {
	ip := address.Addr().As16()
	if slot := int(binary.BigEndian.Uint32(ip[12:])&0xffffff) - 1; slot >= 0 && w.Address(slot) == address {
		return slot
	}
	return -1
}

// Now returns the world's time.
func (w *World) Now() time.Duration { return w.now }

// Nodes returns all gateways in the order added. The caller must not change the slice.
func (w *World) Nodes() []*Node { return w.nodes }

// Up returns the members that are running or paused.
func (w *World) Up() []*Node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *Node) bool { return !n.Up() || n.IsLeaf() })
}

// At returns the gateway that listens at an address, or nil.
func (w *World) At(address netip.AddrPort) *Node {
	if i := w.lastAt(w.Slot(address)); i != nobody && w.nodes[i].core != nil && w.nodes[i].address == address {
		return w.nodes[i]
	}
	return nil
}

func (w *World) lastAt(slot int) (index int) {
	if slot < 0 || slot >= len(w.routes) {
		return nobody
	}
	return int(w.routes[slot])
}

// RunFor advances time by d.
func (w *World) RunFor(d time.Duration) { w.RunTo(w.now + d) }

// RunTo does all that is due before the given time.
func (w *World) RunTo(end time.Duration) {
	w.report()
	for start := w.nextDue(); start < end; start = w.nextDue() {
		w.runWindow(min(start+max(minTransit, 2*w.leastDelay), end))
		w.report()
		if w.afterWindow != nil {
			w.afterWindow()
		}
	}
	w.now = max(w.now, end)
}

// RunUntil advances time until done, asked every 20 ms, is true. It gives up after limit.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	for deadline := w.now + limit; !done(); w.RunFor(pollInterval) {
		if w.now >= deadline {
			return false
		}
	}
	return true
}

func (w *World) nextDue() time.Duration {
	due := never
	for _, s := range w.shards {
		due = min(due, s.earliestDue, s.earliestSent)
	}
	return due
}

func (w *World) runWindow(end time.Duration) {
	w.phase ^= 1
	if len(w.shards) == 1 {
		w.shards[0].run(w, end) // Most windows of a small fleet hold one event, which costs less than sharing it out.
	} else {
		w.eachShard(w.recentEvents, func(s *shard) { s.run(w, end) })
	}
	w.now, w.recentEvents = end, 0
	for _, s := range w.shards {
		w.recentEvents += s.events
	}
}

// eachShard shares work on about so many events among the workers.
func (w *World) eachShard(events int, do func(*shard)) {
	var claimed atomic.Int32
	work := func() {
		for i := int(claimed.Add(1)) - 1; i < len(w.shards); i = int(claimed.Add(1)) - 1 {
			do(w.shards[i])
		}
	}
	var helpers sync.WaitGroup
	for range min(w.settings.Workers, events/eventsPerWorker) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}

// eachOf calls do with the place of each node in the list, on the workers. It may change only that node and its shard.
func (w *World) eachOf(nodes []*Node, do func(i int)) {
	places := make([][]int, len(w.shards))
	for i, n := range nodes {
		places[n.shard.index] = append(places[n.shard.index], i)
	}
	w.eachShard(len(nodes), func(s *shard) {
		for _, i := range places[s.index] {
			do(i)
		}
	})
}

// startPlanted starts gateways that have no seeds, and plants in each what planted returns for its place in the list.
func (w *World) startPlanted(nodes []*Node, planted func(i int) []contact.Planted) {
	for _, n := range nodes {
		n.PowerCut()
		n.listen()
	}
	w.eachOf(nodes, func(i int) {
		nodes[i].boot(nil)
		nodes[i].Plant(planted(i), false)
	})
}
