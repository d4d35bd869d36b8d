package gateway

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The layers have their own tests. These show that each event which a denial depends on reaches its layer.

const (
	wireTakes = 20 * time.Millisecond
	// The tests are about one gateway. absentID lies beside it, and so within its tenure.
	wiredID, absentID = 50, 51
)

// wired is whole gateways in step, on wires that lose nothing.
type wired struct {
	t        *testing.T
	now      base.Time
	running  []*Gateway
	inFlight []flight
	answers  []search.Answer
	// own is the gateway that the test is about.
	own *Gateway
}

type flight struct {
	from, to netip.AddrPort
	datagram []byte
}

// plug is one gateway's driver.
type plug struct {
	*wired
	address netip.AddrPort
}

func (p plug) Send(to netip.AddrPort, datagram []byte) {
	p.inFlight = append(p.inFlight, flight{p.address, to, slices.Clone(datagram)})
}

func (p plug) Answer(a search.Answer) { p.answers = append(p.answers, a) }
func (plug) Notice(base.Event)        {}

// newWired returns a fleet that has long been calm.
func newWired(t *testing.T) *wired {
	w := &wired{t: t}
	w.found(repairtest.Span(10, 80, 10))
	w.own = w.running[wiredID/10-1]
	w.mustJudge("in a calm fleet", absentID, tenure.Absent)
	return w
}

// found starts a fleet whose members have one another as seeds, and waits until their tenure is settled.
func (w *wired) found(ids []skipplus.ID) {
	for i, id := range ids {
		w.start(id, coretest.Peer(id).Address, coretest.Peer(ids[(i+1)%len(ids)]).Address)
	}
	w.run(time.Minute)
}

func (w *wired) start(id skipplus.ID, address, seed netip.AddrPort) {
	w.running = append(w.running, New(w.now, Config{
		ID: id, Network: skipplus.DefaultNetwork, Address: address, Keys: repairtest.Keys, Round: DefaultRound, Budget: DefaultBudget,
		Seeds: []netip.AddrPort{seed}, Entropy: [32]byte{byte(id)},
	}, plug{w, address}))
}

func (w *wired) run(period time.Duration) {
	for range period / wireTakes {
		w.now += wireTakes
		arrived := w.inFlight
		w.inFlight = nil
		for _, g := range w.running {
			for _, f := range arrived {
				if f.to == g.config.Address {
					g.Receive(w.now, f.from, f.datagram)
				}
			}
			g.Advance(w.now)
		}
	}
}

func (w *wired) mustJudge(when string, id skipplus.ID, want tenure.Standing) {
	w.t.Helper()
	if got := w.own.tenure.Judge(id, tenure.Recent); got != want {
		w.t.Errorf("%s, the standing of %d is %d, want %d", when, id, got, want)
	}
}

// show replaces a neighbor's view by this gateway and some others.
func (w *wired) show(n *overlay.Neighbor, others ...skipplus.ID) {
	m := wire.Sync{Neighbor: true, Wanted: true, Joined: true, Reset: true, Added: repairtest.Peers(append([]skipplus.ID{wiredID}, others...)...)}
	for _, pointer := range m.Added {
		m.Digest += base.Fingerprint(pointer)
	}
	w.own.table.ApplyView(n, &m)
}

func TestAStallEndsTenureAndEveryProofOfLife(t *testing.T) {
	for late, stalled := range map[base.Time]bool{safety.LongestFade: false, safety.Stall: true} {
		w := newWired(t)
		w.own.wakeAt = w.now - late // its neighbors were heard a moment ago, so that only the stall can matter
		w.own.Advance(w.now)
		holds, confirmed := w.own.tenure.Holds(tenure.Recent), slices.ContainsFunc(w.own.table.Neighbors, (*overlay.Neighbor).Confirmed)
		if holds == stalled || confirmed == stalled {
			t.Errorf("woken %v late, it has tenure: %v, and a confirmed neighbor: %v", late, holds, confirmed)
		}
	}
}

func TestTenureFollowsTheTable(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*wired, *overlay.Neighbor)
		want   tenure.Standing
	}{
		"an id leaves a view": {func(w *wired, n *overlay.Neighbor) {
			w.show(n, absentID)
			digest := base.Fingerprint(coretest.Peer(wiredID))
			w.own.table.ApplyView(n, &wire.Sync{Neighbor: true, Wanted: true, Joined: true, Removed: []skipplus.ID{absentID}, Digest: digest})
		}, tenure.Vetoed},
		"a view is dropped": {func(w *wired, n *overlay.Neighbor) {
			w.show(n, absentID)
			w.own.table.Remove(n, overlay.Displaced)
		}, tenure.Vetoed},
		"a neighbor is erased": {func(w *wired, n *overlay.Neighbor) { w.own.table.Remove(n, overlay.Erased) }, tenure.Outside},
		"another's word that it hears it": {func(w *wired, n *overlay.Neighbor) {
			w.own.dispatchRepair(repairtest.From(n.ID), nil, &wire.Sought{By: coretest.Peer(absentID), Answering: true})
		}, tenure.Vetoed},
		"its poll": {func(w *wired, n *overlay.Neighbor) {
			w.own.dispatchRepair(repairtest.From(n.ID), nil, &wire.Sought{By: coretest.Peer(absentID), Poll: true})
		}, tenure.Absent},
		"an acknowledged gateway calls": {func(w *wired, _ *overlay.Neighbor) {
			w.own.dispatchRepair(repairtest.From(absentID), nil, &wire.Sync{Wanted: true, Joined: true, Nonce: 1 << 8})
		}, tenure.Vetoed},
	} {
		w := newWired(t)
		c.change(w, w.own.table.Neighbors[0])
		w.mustJudge("after "+name, absentID, c.want)
	}
}

func TestAPresumedDeathStartsTheClock(t *testing.T) {
	w := newWired(t)
	before := w.own.tenure.Bereaved()
	if w.own.table.PresumeDead(w.own.table.Neighbors[0]); before || !w.own.tenure.Bereaved() {
		t.Errorf("bereaved is %v before, and %v after", before, w.own.tenure.Bereaved())
	}
}

func TestANeighborFromAnotherFleetEndsTenure(t *testing.T) {
	const stranger = 55
	w := newWired(t)
	w.found([]skipplus.ID{stranger, 65})
	w.mustJudge("beside another fleet", absentID, tenure.Absent)
	n := w.own.table.Add(coretest.Peer(stranger), w.own.self.BitsOf(stranger))
	w.own.tenure.OnStanding(n, &wire.Standing{})
	w.mustJudge("after meeting it", absentID, tenure.Outside)
}

func TestAGoodbyeOfAnotherRunDropsNobody(t *testing.T) {
	w := newWired(t)
	n := w.own.table.Neighbors[0]
	for _, boot := range []uint64{n.Boot + 1, n.Boot} {
		w.own.dispatchRepair(repairtest.From(n.ID), nil, &wire.Goodbye{ID: n.ID, Boot: boot})
		if gone := w.own.table.Neighbors.Find(n.ID) == nil; gone != (boot == n.Boot) {
			t.Errorf("a goodbye of run %d to a holder of run %d: gone is %v", boot, n.Boot, gone)
		}
	}
}

func TestANeighborThatSendsAndNeverEchoesIsKeptLongAndGetsNoVerdict(t *testing.T) {
	w := newWired(t)
	mute := w.running[wiredID/10]
	w.running = slices.DeleteFunc(w.running, func(g *Gateway) bool { return g == mute })
	began := w.now
	for w.own.table.Neighbors.Find(mute.self.ID) != nil && w.now-began < 2*time.Minute {
		mute.self.Now = w.now
		mute.port.Begin()
		mute.port.Put(&wire.Receipt{Number: 1})
		mute.pacer.Send(w.own.config.Address, pacer.Lookups)
		w.run(10 * wireTakes)
	}
	if kept := w.now - began; kept < safety.Patience || kept > time.Minute {
		t.Errorf("it was kept for %v", kept)
	}
	w.own.detector.Strangers.Found(mute.config.Address) // being looked for is a veto too, and would hide this one
	w.mustJudge("as it is let go", mute.self.ID, tenure.Vetoed)
}

func TestADenialIsMarkedIfItsRequestBeganInACut(t *testing.T) {
	w := newWired(t)
	all := w.running
	w.running = []*Gateway{w.own}
	w.run(15 * time.Second)
	inCut := w.now
	w.running = all
	w.run(time.Minute)
	for began, want := range map[base.Time]bool{inCut: true, w.now: false} {
		w.answers = nil
		if w.own.deliver(search.Answer{Outcome: search.NotFound, Began: began}); w.answers[0].Partitioned != want {
			t.Errorf("a request that began %v ago has the mark: %v", w.now-began, !want)
		}
	}
}

func TestInASmallFleetACandidateThatDoesNotAnswerIsVetoedWhileOthersLookForIt(t *testing.T) {
	w := newWired(t)
	w.own.contacts.Introduce(repairtest.Peers(absentID))
	w.run(safety.LongestFade)
	w.mustJudge("a fade later", absentID, tenure.Vetoed)
	w.run(time.Minute)
	w.mustJudge("in the end", absentID, tenure.Absent)
}
