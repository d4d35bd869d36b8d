package repairtest

import (
	"net/netip"
	"slices"
	"strconv"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Rig is a Stack for the tests of the layers above repair. The test puts its neighbors in place, and reads what it sends.
type Rig struct {
	*Stack
	sent []Sent[wire.Message]
}

// Sent is a message, and the id of the Peer at whose address it was aimed.
type Sent[M wire.Message] struct {
	To      skipplus.ID
	Message M
}

// NewRig returns an acknowledged gateway with neighbors that are in order.
func NewRig(own skipplus.ID, neighbors ...skipplus.ID) *Rig {
	r := new(Rig)
	r.Stack = New(coretest.Peer(own), 1, r.record)
	r.Self.Joined = true
	r.Befriend(neighbors...)
	return r
}

func (r *Rig) record(to netip.AddrPort, datagram []byte) {
	_, payload, err := wire.NewSealer(skipplus.DefaultNetwork, Keys).Open(nil, datagram)
	id, _ := strconv.Atoi(coretest.Place(to)[1:])
	for err == nil && len(payload) > 0 {
		var m wire.Message
		m, payload, err = new(wire.Decoder).Next(payload)
		r.sent = append(r.sent, Sent[wire.Message]{skipplus.ID(id), m})
	}
	if err != nil {
		panic(err)
	}
}

// Befriend adds neighbors. They get bits with which none displaces another, and every other id stays wanted.
func (r *Rig) Befriend(ids ...skipplus.ID) {
	for _, id := range ids {
		n := r.Table.Add(coretest.Peer(id), ^r.Self.Bits)
		n.Boot, n.Revision = 1, wire.Revision
		n.Echoed(r.Self.Now, 0)
		r.Show(id)
	}
}

// Neighbor returns the neighbor with an id, or nil.
func (r *Rig) Neighbor(id skipplus.ID) *overlay.Neighbor { return r.Table.Neighbors.Find(id) }

// Show has a neighbor answer, with a view of this gateway and some others.
func (r *Rig) Show(holder skipplus.ID, others ...skipplus.ID) {
	n, m := r.Neighbor(holder), wire.Sync{Neighbor: true, Wanted: true, Joined: true, Reset: true}
	m.Added = Peers(slices.Sorted(slices.Values(append(others, r.Self.ID)))...)
	for _, pointer := range m.Added {
		m.Digest += base.Fingerprint(pointer)
	}
	r.Table.ApplyView(n, &m)
	n.Synced(r.Self.Now, &m)
	n.Reschedule(base.Never)
}

// Doubt makes a neighbor a suspect.
func (r *Rig) Doubt(id skipplus.ID) { r.Neighbor(id).Apply(peer.Missed) }

// Probed reports whether a probe of a neighbor has been asked for since it last answered.
func (r *Rig) Probed(id skipplus.ID) bool { return r.Neighbor(id).ProbeAt() != base.Never }

// Clog fills the lane of the queries with receipts, until it sheds them.
func (r *Rig) Clog() {
	for id := skipplus.ID(1 << 20); r.Pacer.Post(pacer.Queries, coretest.Peer(id).Address, &wire.Receipt{Number: 1}); {
		id++
	}
}

// Take empties the lanes, with as many rounds as that needs, and returns all that has been sent since the last call.
func (r *Rig) Take() []Sent[wire.Message] {
	for _, lane := range [...]pacer.Lane{pacer.Chores, pacer.Notices, pacer.Queries} {
		for r.Pacer.Drain(lane, pacer.Lookups); r.Pacer.Waiting(lane) > 0; r.Pacer.Drain(lane, pacer.Lookups) {
			r.Self.Now += r.Self.Round
		}
	}
	sent := r.sent
	r.sent = nil
	return sent
}

// Only returns the messages of one kind.
func Only[M wire.Message](all []Sent[wire.Message]) (some []Sent[M]) {
	for _, s := range all {
		if m, ok := s.Message.(M); ok {
			some = append(some, Sent[M]{s.To, m})
		}
	}
	return some
}

// Receivers returns where messages went, in id order.
func Receivers[M wire.Message](sent []Sent[M]) (ids []skipplus.ID) {
	for _, s := range sent {
		ids = append(ids, s.To)
	}
	slices.Sort(ids)
	return ids
}

// From returns the header of a datagram from a Peer, in the run that Befriend knows.
func From(id skipplus.ID) *session.Sender {
	return &session.Sender{Pointer: coretest.Peer(id), Source: coretest.Peer(id).Address, Boot: 1}
}

// Peers returns the Peer of each id.
func Peers(ids ...skipplus.ID) (pointers []wire.Pointer) {
	for _, id := range ids {
		pointers = append(pointers, coretest.Peer(id))
	}
	return pointers
}

// Span returns the ids from one to another, a step apart.
func Span(from, to, step skipplus.ID) (ids []skipplus.ID) {
	for id := from; id <= to; id += step {
		ids = append(ids, id)
	}
	return ids
}
