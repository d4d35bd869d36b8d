package contact

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// AnswerCallers replies to the strangers that have called, starting anywhere.
func (c *Contacts) AnswerCallers(share pacer.Share) {
	active := c.candidates.active
	start := c.self.Random.IntN(max(len(active), 1))
	for i := range active {
		if k := active[(start+i)%len(active)]; k.owed && c.pacer.MaySend(c.self.Now, share) {
			c.contact(k, share)
		}
	}
}

func (c *Contacts) busy() bool {
	return c.pacer.Waiting(pacer.Chores) > 0 || c.Len() > maxAnsweredCallers
}

// Thronged reports whether this gateway is busy, in a fleet so large that a crowd of callers may be why.
func (c *Contacts) Thronged() bool { return c.self.Listed > smallFleet && c.busy() }

// OnCaller takes in a Sync from a gateway that is not a neighbor.
func (c *Contacts) OnCaller(from *session.Sender, m *wire.Sync) {
	c.hearOf(m.Added, hearsay)
	if m.Nonce == 0 {
		return
	}
	if m.Knock && !m.Joined {
		c.Knocks.rise(host)
	}
	if m.Knock && m.Joined && !c.table.Rule().Wants(from.ID, c.self.BitsOf(from.ID)) {
		// A seed is knocked on for ever, and keeps nothing of it. If the two are apart, the echo lets the caller join them.
		// A busy one stays silent, and is knocked on again.
		if !c.busy() {
			reply := c.NewSync(m.Nonce)
			reply.At, reply.Knock = from.Address, true
			c.pacer.Post(pacer.Chores, from.Address, &reply)
		}
		return
	}
	if m.Neighbor && m.Nonce&base.TryMask >= base.BriefTries {
		// It is on its way to a verdict, and cannot wait its turn among the callers.
		reply := c.NewSync(m.Nonce)
		reply.At, reply.Wanted = from.Address, c.table.Rule().Wants(from.ID, c.self.BitsOf(from.ID))
		lane := pacer.Chores
		if c.pacer.Shared() {
			lane = pacer.Notices // the ceiling does not hold those
		}
		c.pacer.Post(lane, from.Address, &reply)
	}
	if m.Joined && c.self.Joined {
		c.candidates.rations.forget(from.Pointer)
	}
	owed := caller
	if m.Joined && !c.table.Anchored() && c.table.Rule().Wants(from.ID, c.self.BitsOf(from.ID)) {
		owed = held // it shows that there is a fleet, so none may be founded, even if no answer reaches it
	}
	if k := (glut{c}).admit(from.Pointer, owed); k != nil {
		k.echo, k.owed, k.member, k.joining = m.Nonce, true, owed == held, !m.Joined
		if c.forsakenByAll() || c.candidates.clings(from.Pointer, m) {
			k.on(unvouched)
		}
	}
	if from.Source != from.Address && !m.Joined && m.Echo == 0 && !c.pacer.Flooded() {
		c.pacer.Post(pacer.Chores, from.Source, &wire.Heard{})
	}
}

// forsakenByAll reports whether every neighbor has left its tries unanswered, and nothing has shown since that this link works.
// A caller's echo shows that, so they are replaced before others gain tenure for the gateways that only this one can find.
func (c *Contacts) forsakenByAll() bool {
	heard := func(n *overlay.Neighbor) bool {
		return !n.Missing(c.self.Now) || c.detector.Own.LinkWorkedSince(n.Challenge().FirstAt)
	}
	return c.detector.Doubting() && len(c.table.Neighbors) > 0 && !slices.ContainsFunc(c.table.Neighbors, heard)
}

// SpareHub stops trying an address that is known to have heard this gateway and passed it on.
// Thousands may hold it as their only pointer, and all their tries would fill its link for ever.
func (c *Contacts) SpareHub(address netip.AddrPort) {
	// Callers are passed on unconfirmed, and a host may be too busy to take the call that follows. It needs the seed's own answer.
	if c.Knocks.rise(inCrowd); !c.Knocks.insists() {
		c.Knocks.ease()
		c.Knocks.hear(address)
	}
	if i := slices.IndexFunc(c.candidates.active, func(k *candidate) bool { return k.Address == address && k.duty == held && k.overdue() }); i >= 0 {
		c.candidates.giveUp(c.candidates.active[i])
	}
	for _, k := range c.candidates.lost {
		if k.Address == address {
			k.on(heardByHub)
			k.wait = base.Never
		}
	}
}
