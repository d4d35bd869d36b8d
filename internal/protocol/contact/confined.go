package contact

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Screen is shown each message first, and reports whether its sender is heard.
func (c *Contacts) Screen(from *session.Sender, message wire.Message) bool {
	c.port.Compare(from, message, func(to netip.AddrPort, m wire.Message) { c.pacer.Post(pacer.Chores, to, m) })
	if m, calls := message.(*wire.Sync); calls && !m.Joined {
		c.candidates.lastStart.Set(c.self.Now)
	}
	if !c.port.Confined(from) {
		return !c.ignoresTry(message)
	}
	c.TurnAway(from, message)
	return false
}

// TurnAway takes the first message from a sender that is confined to a side link, in place of all else.
//
// The answer states this gateway's own address, and a caller that has a wider one will send from that when it tries there.
// One that has none is told so. Its link may be routed after all, so that is tested.
func (c *Contacts) TurnAway(from *session.Sender, message wire.Message) {
	m, ok := message.(*wire.Sync)
	if !ok || m.Nonce == 0 || from.Via.IsValid() {
		return
	}
	// Any other echo would let it keep a neighbor that does not hold it.
	if c.port.CalledOnSideLink(m) || m.Neighbor && from.Address.Addr().IsLoopback() {
		reply := c.NewSync(m.Nonce)
		c.pacer.Post(pacer.Chores, from.Address, &reply)
	} else if c.port.Translated() {
		// A port forward may have put it on the link. It states its own address once it sees that.
		reply := c.NewSync(0)
		reply.At = from.Address
		c.pacer.Post(pacer.Chores, from.Address, &reply)
	}
	c.pacer.Post(pacer.Chores, from.Source, &wire.Heard{Confined: true})
	if n := c.table.Draw(); n != nil && c.port.Beyond(n.Address) {
		if test := c.port.TestOf(from); test != nil {
			c.pacer.Post(pacer.Chores, n.Address, test)
		}
	}
}
