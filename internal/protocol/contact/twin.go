package contact

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// twinEvery is how often a gateway that has yielded checks that its twin still runs.
const twinEvery = time.Second

// Twin settles which of two gateways with one id keeps it.
type Twin struct {
	parts
	contacts *Contacts
	yielding
}

// yielding is the state of a gateway that has given its id up to another that uses it.
// It then speaks only to that twin, and starts afresh if the twin goes silent.
type yielding struct {
	yielded   bool
	address   netip.AddrPort
	challenge base.Challenge
	dueAt     base.Time
}

// introduce tells two gateways that both just echoed for one id about each other.
func (tw *Twin) introduce(n *overlay.Neighbor, other *candidate) {
	tw.pacer.Post(pacer.Chores, n.Address, &wire.Twin{Address: other.Address})
	tw.pacer.Post(pacer.Chores, other.Address, &wire.Twin{Address: n.Address})
	tw.candidates.giveUp(other)
}

// OnTwin takes in word of another gateway with this id.
func (tw *Twin) OnTwin(m *wire.Twin) {
	tw.candidates.add(wire.Pointer{ID: tw.self.ID, Address: m.Address}, hearsay)
}

// OnOwnID takes in a Sync that bears this gateway's id: its own come back, or a twin's.
func (tw *Twin) OnOwnID(from *session.Sender, m *wire.Sync) {
	if from.Boot == tw.port.Boot() {
		if m.Nonce != 0 {
			tw.contacts.withdrawChallenge(from, m.Nonce)
		}
		return
	}
	if m.Nonce != 0 {
		reply := tw.NewSync(m.Nonce)
		reply.Wanted = !tw.yielded
		tw.pacer.Post(pacer.Chores, from.Address, &reply)
	}
	switch {
	case tw.yielded:
		if tw.challenge.Matches(m.Echo) && m.Wanted {
			tw.challenge = base.Challenge{}
			tw.self.Warn(base.WarnDuplicateID, from.Address)
		}
	case m.Echo != 0:
		if _, _, ok := tw.contacts.withdrawChallenge(from, m.Echo); ok {
			tw.meetTwin(from, m)
		}
	case !tw.self.Warned(base.WarnDuplicateID, twinEvery*5):
		tw.candidates.add(from.Pointer, hearsay)
	}
}

// meetTwin decides against a proved twin: the joined one stays, and between equals the lower boot number.
func (tw *Twin) meetTwin(from *session.Sender, m *wire.Sync) {
	tw.self.Warn(base.WarnDuplicateID, from.Address)
	stays := tw.port.Boot() < from.Boot
	if tw.self.Joined != m.Joined {
		stays = tw.self.Joined
	}
	if stays || !m.Wanted {
		return
	}
	tw.yielding = yielding{yielded: true, address: from.Address, dueAt: tw.self.Now}
	for _, n := range slices.Clone(tw.table.Neighbors) {
		tw.table.Remove(n, overlay.Yielded)
	}
	tw.hooks.Yielded() // the boot number stays, since the twins were ranked by it
	if tw.self.Joined {
		tw.self.Joined = false
		tw.self.Notice(base.Event{Kind: base.EventUnjoined})
	}
}

// Await is all the repair that a gateway does once it has yielded. With each
// probe it passes some of its pointers on, as they may be the twin's only way to their part.
func (tw *Twin) Await(share pacer.Share) {
	tw.pacer.Drain(pacer.Chores, share)
	if !tw.pacer.MaySend(tw.dueAt, share) {
		return
	}
	if tw.challenge.Tries >= hearsayTries {
		tw.yielding = yielding{}
		tw.self.RepairSoon()
		return
	}
	m, pass := tw.NewSync(0), &wire.Handoff{To: tw.self.ID}
	m.Nonce, tw.dueAt = tw.self.Try(&tw.challenge), tw.self.Now+twinEvery
	if count := len(tw.candidates.active); count > 0 {
		pass.Pointers = append(pass.Pointers, tw.candidates.active[tw.self.Random.IntN(count)].Pointer)
	}
	tw.port.Begin()
	tw.port.Put(&m)
	tw.port.Put(pass)
	tw.pacer.Send(tw.address, share)
	tw.self.RepairBy(tw.dueAt)
}

// Yielded reports whether this gateway has given its id up.
func (tw *Twin) Yielded() bool { return tw.yielded }

func (tw *Twin) audit() { tw.dueAt = min(tw.dueAt, tw.self.Now+base.Soon) }
