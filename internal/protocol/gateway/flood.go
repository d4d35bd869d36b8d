package gateway

import "time"

// meterInbound notices when the link is so full that it must be dropping datagrams.
func (g *Gateway) meterInbound(bytes int) {
	if g.gate.link.Received(g.now, bytes+packetOverhead); g.gate.link.Pressure(g.now) > 0.5 {
		g.noteFlood()
	}
}

// noteFlood notes that the link is full, in either direction.
func (g *Gateway) noteFlood() {
	l := &g.liveness
	if !g.flooded() {
		l.excuseAt = g.now + g.timing.timeout(0) // a burst is over by then
	}
	l.floodedUntil = g.now + time.Second
	if g.now < l.excuseAt {
		return
	}
	// Their probes may not be getting through, so they are told why, with a small part of the uplink.
	every := min(max(time.Second/2, g.gate.airTime(4*smallPacket*len(g.neighbors))), minSilence)
	l.excuseAt = g.now + every
	for _, n := range g.neighbors {
		n.tellAt = min(n.tellAt, g.now+Time(g.random.Int64N(int64(every))))
	}
	g.repairSoon()
}

// heardFrom notes any fresh datagram from a suspect. It proves less than an echo, so it only earns patience.
func (g *Gateway) heardFrom(from *sender) {
	if g.now >= g.liveness.doubtingUntil {
		return
	}
	if n := g.neighbors.at(from.Pointer); n != nil && n.doubted && from.boot == n.boot && from.counter > n.heardCounter {
		n.floodedAt, n.heardCounter = g.now, from.counter
	}
}

func (g *Gateway) flooded() bool { return g.now < g.liveness.floodedUntil }
