package pacer

import "fernmoor.example/fernmoor/internal/protocol/base"

// Timeout is how long to wait for an echo from a peer whose last round trip is given, or zero.
// Round trips leave out lag. If this did too, a gateway that is short of CPU would send everything twice.
func (p *Pacer) Timeout(peer base.Time) base.Time { return p.timing.Timeout(peer) + p.self.SteadyLag() }
