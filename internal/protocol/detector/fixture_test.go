package detector_test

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
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	ms = time.Millisecond
	// Ids up to ownID/2 are strangers, and the neighbors lie around ownID.
	ownID = 2000
)

// sent is one message that left the gateway.
type sent struct {
	to      netip.AddrPort
	message string
}

// observer is one gateway whose neighbors are puppets: each echoes after roundTrip, unless it is silent.
type observer struct {
	*repairtest.Stack
	t         *testing.T
	roundTrip base.Time
	silent    map[skipplus.ID]bool
	// lag, stall, slack and slowest are what each says of itself in every Sync.
	lag, stall, slack, slowest map[skipplus.ID]uint8
	// steady is what all say of themselves and their ways.
	steady  bool
	sent    []sent
	header  wire.Header
	counter uint32
}

// newObserver returns a gateway whose neighbors have all been heard, each with six strangers in its view.
func newObserver(t *testing.T) *observer {
	o := &observer{t: t, roundTrip: 90 * ms, silent: map[skipplus.ID]bool{}, lag: map[skipplus.ID]uint8{}, stall: map[skipplus.ID]uint8{}, slack: map[skipplus.ID]uint8{}}
	o.slowest = map[skipplus.ID]uint8{}
	o.Stack = repairtest.New(coretest.Peer(ownID), 1, o.record)
	for distance := skipplus.ID(1); distance < ownID/2; distance++ {
		for _, id := range []skipplus.ID{ownID - distance, ownID + distance} {
			if bits := o.Self.BitsOf(id); o.Table.Rule().Wants(id, bits) {
				o.Table.Add(coretest.Peer(id), bits)
			}
		}
	}
	o.run(5 * time.Second)
	o.sent = nil
	return o
}

// newSteadyObserver is newObserver among steady gateways.
func newSteadyObserver(t *testing.T) *observer {
	o := newObserver(t)
	o.steady = true
	for _, n := range o.Table.Neighbors {
		o.Detector.Probe(n)
	}
	o.run(5 * time.Second)
	o.sent = nil
	return o
}

func (o *observer) record(to netip.AddrPort, datagram []byte) {
	var payload []byte
	var err error
	if sealer := wire.NewSealer(skipplus.DefaultNetwork, repairtest.Keys); wire.IsBrief(datagram) {
		o.header, payload, err = sealer.OpenBrief(nil, datagram, o.header)
	} else {
		o.header, payload, err = sealer.Open(nil, datagram)
	}
	for err == nil && len(payload) > 0 {
		var m wire.Message
		if m, payload, err = new(wire.Decoder).Next(payload); err == nil {
			o.sent = append(o.sent, sent{to, coretest.Describe(m)})
		}
	}
	if err != nil {
		o.t.Fatal(err)
	}
}

func (o *observer) sender(pointer wire.Pointer) *session.Sender {
	o.counter++
	return &session.Sender{Pointer: pointer, Boot: 1, Counter: o.counter, Source: pointer.Address}
}

// sync has a neighbor send a Sync with its whole view.
func (o *observer) sync(n *overlay.Neighbor, m wire.Sync) {
	m.Neighbor, m.Wanted, m.Joined, m.Reset = true, true, true, true
	m.Steady, m.SteadyWays = o.steady, o.steady
	for i := range skipplus.ID(6) {
		m.Added = append(m.Added, coretest.Peer(n.ID%100*6+i+1))
	}
	m.Added = append(m.Added, coretest.Peer(ownID))
	for _, pointer := range m.Added {
		m.Digest += base.Fingerprint(pointer)
	}
	o.Exchange.OnSync(o.sender(n.Pointer), &m)
}

func (o *observer) step() {
	o.Self.SetClock(o.Self.Now + 10*ms)
	o.Detector.TellLag()
	for _, n := range slices.Clone(o.Table.Neighbors) {
		if c := n.Challenge(); c.Open() && !o.silent[n.ID] && o.Self.Now >= c.FirstAt+o.roundTrip {
			o.sync(n, wire.Sync{Echo: c.Nonce, Lag: o.lag[n.ID], Stall: o.stall[n.ID], Slack: o.slack[n.ID], Slowest: o.slowest[n.ID]})
		}
	}
	o.Detector.Judge()
	o.Detector.Helpers.Refute(pacer.SpareRepair)
	o.Exchange.SendEchoes(pacer.SpareRepair)
	o.Pacer.Drain(pacer.Chores, pacer.SpareRepair)
	o.Exchange.SendUrgentProbes(pacer.SpareRepair)
	o.Exchange.SendProbes(pacer.SpareRepair)
	o.Exchange.SendNews(pacer.SpareRepair)
	o.Detector.Helpers.TestPaths(pacer.SpareRepair, false)
}

func (o *observer) run(period base.Time) {
	for end := o.Self.Now + period; o.Self.Now < end; {
		o.step()
	}
}

// silence makes neighbors stop answering, and has them probed.
func (o *observer) silence(neighbors ...*overlay.Neighbor) []*overlay.Neighbor {
	for _, n := range neighbors {
		o.silent[n.ID] = true
		o.Detector.Shun(n)
	}
	return slices.Clone(neighbors)
}

// receivers returns where the messages went that a test accepts, each place once.
func (o *observer) receivers(accepts func(message string) bool) (places []netip.AddrPort) {
	for _, s := range o.sent {
		if accepts(s.message) && !slices.Contains(places, s.to) {
			places = append(places, s.to)
		}
	}
	return places
}

func (o *observer) warns(code base.WarningCode) bool { return o.Self.Warned(code, time.Minute) }
