package detector

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// shortage counts a single pause for half, and for no more than covers one more like it. It may be the first of many.
// One that has outlasted a fade counts in full.
func (p parts) shortage() peer.Shortage {
	lag := p.self.Lag
	if lag <= safety.LongestFade {
		lag = max(p.self.SteadyLag(), min(lag/2, base.LongPause))
	}
	return peer.Shortage{Lag: lag, Stall: safety.NextStall(lag, p.self.Processor.Share())}
}

// busy reports whether this gateway is missed because its process has much to do.
func (p parts) busy() bool {
	s := p.shortage()
	return p.self.Lagging() && s.Lag < safety.LongestFade && !s.Kept()
}

// waitsForEcho returns a test for the neighbors that will get this gateway's echo in time, though its lag has it missed.
// Word through others would only be more work for cores that may be as full.
func (p parts) waitsForEcho() func(*overlay.Neighbor) bool {
	owed := 0
	for _, n := range p.table.Neighbors {
		if n.Echo != 0 {
			owed++
		}
	}
	copes, busy := p.self.Lagging() && owed <= p.self.Budget/2, p.busy()
	return func(n *overlay.Neighbor) bool { return copes && (busy || n.Lagging() || n.ToldCaveats&lagWord != 0) }
}

// TimeToWork is how much of its timeout a request may use. A busy process that is far behind may be late even for a deadline.
// Any other gives it all, since shorter attempts mean more of them, which would keep a crowded machine full.
func (o *Own) TimeToWork(timeout base.Time) base.Time {
	if over := o.self.SteadyLag() - base.LongPause; over > 0 && !o.shortage().Kept() {
		return timeout - min(over, timeout/3)
	}
	return timeout
}

// describeLag goes on saying that this gateway starves until its lag has gone altogether, or one that hovered would be told again and again.
func (o *Own) describeLag(m *wire.Sync) {
	s := o.shortage()
	if o.toldLag.Starves() {
		s = s.Starving()
	}
	if m.Lag, m.Stall = inUnits(s.Lag), 0; m.Lag > 0 {
		m.Stall = uint8(s.Stall/wire.StallUnit) + 1
	}
	m.Overrun = o.overrun()
}

// TellLag tells all neighbors of a grave shortage, while it still can, again if that gets far worse or its process is overrun, and when it is over.
// News of a lesser one would only be more work for all. It reports whether there is news that cannot wait its turn.
func (d *Detector) TellLag() (urgent bool) {
	o, s := &d.Own, d.shortage()
	told := o.toldLag.Lag
	worse := s.Lag >= 3*told || s.Lag >= 2*base.LongPause && told < 3*base.LongPause/2 || s.Starves() && !o.toldLag.Starves()
	again := o.overrun() && (o.self.Now-o.toldOverrunAt).Abs() >= safety.OverrunLasts/2
	switch {
	case worse && s.Grave() || again:
		if again {
			o.toldOverrunAt = o.self.Now
		}
		if s.Starves() && !o.toldLag.Starves() {
			d.noteOnset(d.port.Address())
		}
		o.toldLag = s
		o.tell(o.self.Now, func(n *overlay.Neighbor) bool { return !n.Lagging() }) // those allow for lag already
		if again {
			return !d.Helpers.announceOverrun(s.Lag)
		}
		return o.self.Starved() && !o.busy()
	case s.Lag == 0 && told != 0 && o.self.Calm():
		o.toldLag = peer.Shortage{}
		o.tellLagIsOver()
	}
	return false
}

// noteOnset notes that the gateway at an address has begun to starve. Others on its machine may get no turn in which to say so.
func (d *Detector) noteOnset(starved netip.AddrPort) {
	d.Alarm.onsets.Note(d.self.Now)
	for _, n := range d.table.Neighbors {
		if ip := n.Address.Addr(); ip == starved.Addr() || ip.IsLoopback() && starved.Addr().IsLoopback() {
			n.NoteHousemate()
		}
	}
}

// Foretold reports whether a stall was one that all neighbors had been told to allow for.
// Its proofs and trials outlast such a one, or a gateway that keeps stalling would do nothing but begin them anew.
func (d *Detector) Foretold(stall base.Time) bool {
	return stall < safety.Stall+min(d.Own.toldLag.Stall, safety.LoneStall)
}

// tellLagIsOver takes its time with neighbors that have lagged too. They may share this core, and all their news at once would fill it again.
func (p parts) tellLagIsOver() {
	at := p.self.Now + p.self.Jitter(lagOverToldIn)
	p.tell(at, func(n *overlay.Neighbor) bool { return !n.Lagging() })
	for _, n := range p.table.Neighbors {
		if n.Lagging() {
			n.TellAt, at = min(n.TellAt, at), at+laggardsToldEvery
		}
	}
}
