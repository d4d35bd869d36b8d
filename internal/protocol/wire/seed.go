package wire

import "net/netip"

// Reached answers a neighbor that has lent its seed: that seed has answered the sender.
type Reached struct{ Seed netip.AddrPort }

func (m *Reached) fields(c *codec) { c.address(&m.Seed) }
