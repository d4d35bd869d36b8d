package contact

import (
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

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
	}
	c.pacer.Post(pacer.Chores, from.Source, &wire.Heard{Confined: true})
	if n := c.table.Draw(); n != nil && c.port.Beyond(n.Address) {
		if test := c.port.TestOf(from); test != nil {
			c.pacer.Post(pacer.Chores, n.Address, test)
		}
	}
}
