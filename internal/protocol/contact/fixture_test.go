package contact_test

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// own is the id of the gateway under test. Its bits begin 0000.
const own = 10

// fixture is one gateway's contacts on the real layers below. Its neighbors are never probed, and so never fail.
type fixture struct {
	*repairtest.Stack
	*contact.Contacts

	sealer *wire.Sealer
	// sent is called for each message that leaves.
	sent func(to netip.AddrPort, m wire.Message)
	// asked and offered hold the last nonce of a Sync and of a Handoff to each address.
	asked, offered map[netip.AddrPort]uint32
	counter        uint32
	// relayed counts the datagrams that left through a relay.
	relayed int
}

func newFixture() *fixture {
	f := &fixture{
		sealer: wire.NewSealer(skipplus.DefaultNetwork, repairtest.Keys), sent: func(netip.AddrPort, wire.Message) {},
		asked: map[netip.AddrPort]uint32{}, offered: map[netip.AddrPort]uint32{},
	}
	f.Stack = repairtest.New(coretest.Peer(own), 1, f.transmit)
	f.Contacts = &f.Stack.Contacts
	return f
}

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
			f.relayed++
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
	for end := f.Self.Now + period; f.Self.Now < end; f.Self.Now += 5 * time.Millisecond {
		if f.Self.Now < f.Self.RepairAt {
			continue // a try by another way, which is the detector's choice
		}
		f.Self.RepairAt = base.Never
		if f.Twin.Yielded() {
			f.Twin.Await(pacer.SpareRepair)
			continue // a try by another way, which is the detector's choice
		}
		f.Review()
		if f.Pacer.Drain(pacer.Chores, pacer.SpareRepair); f.Pacer.Waiting(pacer.Chores) > 0 {
			f.Self.RepairSoon()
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
	f.Self.RepairSoon()
	return &session.Sender{Pointer: from, Source: from.Address, Boot: uint64(base.Fingerprint(from)), Counter: f.counter}
}

func (f *fixture) hear(from wire.Pointer, m wire.Sync) { f.Exchange.OnSync(f.sender(from), &m) }

// befriend makes neighbors that have proved themselves.
func (f *fixture) befriend(pointers ...wire.Pointer) {
	for _, pointer := range pointers {
		n := f.Table.Add(pointer, f.Self.BitsOf(pointer.ID))
		n.Boot = f.sender(pointer).Boot
		n.Echoed(f.Self.Now, 0)
		n.Synced(f.Self.Now, &wire.Sync{})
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
