package contact_test

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/exchange"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// own is the id of the gateway under test. Its bits begin 0000.
const own = 10

// fixture is one gateway's contacts on the real layers below. Its neighbors are never probed, and so never fail.
type fixture struct {
	self     base.Self
	port     session.Port
	pacer    pacer.Pacer
	table    overlay.Table
	detector detector.Detector
	contact.Contacts
	exchange exchange.Exchange

	sealer *wire.Sealer
	// sent is called for each message that leaves.
	sent func(to netip.AddrPort, m wire.Message)
	// asked and offered hold the last nonce of a Sync and of a Handoff to each address.
	asked, offered map[netip.AddrPort]uint32
	counter        uint32
}

func newFixture() *fixture {
	keys := []wire.Key{{1}}
	f := &fixture{
		sealer: wire.NewSealer(skipplus.DefaultNetwork, keys), sent: func(netip.AddrPort, wire.Message) {},
		asked: map[netip.AddrPort]uint32{}, offered: map[netip.AddrPort]uint32{},
	}
	f.self = base.NewSelf(time.Hour, own, skipplus.DefaultNetwork, base.DefaultRound, base.DefaultBudget, rand.NewPCG(1, 2), func(base.Event) {})
	f.port = session.New(&f.self, coretest.Peer(own).Address, netip.AddrPort{}, keys, f.transmit)
	f.pacer = pacer.New(&f.self, &f.port)
	f.table = overlay.New(&f.self, hooks{f})
	f.detector = detector.New(&f.self, &f.port, &f.pacer, &f.table)
	f.Init(&f.self, &f.port, &f.pacer, &f.table, &f.detector, hooks{f})
	f.exchange = exchange.New(&f.self, &f.port, &f.pacer, &f.table, &f.detector, &f.Contacts, hooks{f})
	f.port.Use(new(session.Workspace))
	f.table.Use(new(overlay.Workspace))
	f.self.Now += time.Second // a gateway sends nothing in its first round
	return f
}

type hooks struct{ *fixture }

func (h hooks) Added(*overlay.Neighbor)                               { h.StableSetChanged() }
func (h hooks) Reinstated(*overlay.Neighbor)                          { h.StableSetChanged() }
func (h hooks) Removed(n *overlay.Neighbor, why overlay.Removal)      { h.KeepLink(n, why) }
func (h hooks) PresumedDead(_ *overlay.Neighbor, last []wire.Pointer) { h.Inherit(last) }
func (hooks) Settled() bool                                           { return false }
func (hooks) Yielded()                                                {}
func (hooks) Accompany(*overlay.Neighbor)                             {}
func (hooks) PeerSettled(*overlay.Neighbor)                           {}

func (f *fixture) transmit(to netip.AddrPort, datagram []byte) {
	_, payload, err := f.sealer.Open(make([]byte, wire.MaxDatagramBytes), datagram)
	if err != nil {
		panic(err)
	}
	f.deliver(to, payload)
}

func (f *fixture) deliver(to netip.AddrPort, payload []byte) {
	for decoder := new(wire.Decoder); len(payload) > 0; {
		message, rest, err := decoder.Next(payload)
		if payload = rest; err != nil {
			panic(err)
		}
		switch m := message.(type) {
		case *wire.Relay:
			f.deliver(m.To, m.Messages)
			continue
		case *wire.Sync:
			if m.Nonce != 0 {
				f.asked[to] = m.Nonce
			}
		case *wire.Handoff:
			f.offered[to] = m.Nonce
		}
		f.sent(to, message)
	}
}

// run lets time pass, and does this package's part of repair whenever that is due.
func (f *fixture) run(period base.Time) {
	for end := f.self.Now + period; f.self.Now < end; f.self.Now += 5 * time.Millisecond {
		if f.self.Now < f.self.RepairAt {
			continue // a try by another way, which is the detector's choice
		}
		f.self.RepairAt = base.Never
		if f.Twin.Yielded() {
			f.Twin.Await(pacer.SpareRepair)
			continue // a try by another way, which is the detector's choice
		}
		f.Review()
		if f.pacer.Drain(pacer.Chores, pacer.SpareRepair); f.pacer.Waiting(pacer.Chores) > 0 {
			f.self.RepairSoon()
		}
		f.Courier.PassOnCallers(pacer.SpareRepair)
		f.Contact(pacer.SpareRepair)
		f.Courier.HandOff(pacer.SpareRepair)
		f.ChallengeUnlikely(pacer.SpareRepair)
		f.Knocks.Knock(pacer.SpareRepair)
	}
}

// sender returns the header of the next datagram from a gateway. Each address has a boot number of its own.
func (f *fixture) sender(from wire.Pointer) *session.Sender {
	f.counter++
	f.self.RepairSoon()
	return &session.Sender{Pointer: from, Source: from.Address, Boot: uint64(base.Fingerprint(from)), Counter: f.counter}
}

func (f *fixture) hear(from wire.Pointer, m wire.Sync) { f.exchange.OnSync(f.sender(from), &m) }

// befriend makes neighbors that have proved themselves.
func (f *fixture) befriend(pointers ...wire.Pointer) {
	for _, pointer := range pointers {
		n := f.table.Add(pointer, f.self.BitsOf(pointer.ID))
		n.Confirmed, n.Boot, n.HeardAt = true, f.sender(pointer).Boot, f.self.Now
	}
}

// showView has a neighbor send its whole view.
func (f *fixture) showView(from wire.Pointer, view []wire.Pointer) {
	m := wire.Sync{Neighbor: true, Wanted: true, Joined: true, Reset: true, Added: view}
	for _, pointer := range view {
		m.Digest += base.Fingerprint(pointer)
	}
	f.hear(from, m)
}

func peers(from, to skipplus.ID) (pointers []wire.Pointer) {
	for id := from; id <= to; id++ {
		pointers = append(pointers, coretest.Peer(id))
	}
	return pointers
}
