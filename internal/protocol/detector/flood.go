package detector

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
)

// NoteFlood notes that the link is full, in either direction, and has the neighbors told if that lasts.
func (d *Detector) NoteFlood() {
	if !d.pacer.Flooded() {
		d.excuseAt = d.self.Now + d.pacer.Timeout(0) // a burst is over by then
	}
	d.pacer.NoteFlood()
	if d.self.Now < d.excuseAt {
		return
	}
	// Their probes may not be getting through, so they are told why, with a small part of the uplink.
	every := min(max(time.Second/2, d.pacer.AirTime(4*pacer.SmallPacket*len(d.table.Neighbors))), base.MinSilence)
	d.excuseAt = d.self.Now + every
	for _, n := range d.table.Neighbors {
		n.TellAt = min(n.TellAt, d.self.Now+base.Time(d.self.Random.Int64N(int64(every))))
	}
	d.self.RepairSoon()
}

// HeardFrom notes any fresh datagram from a suspect. It proves less than an echo, so it only earns patience.
func (d *Detector) HeardFrom(from *session.Sender) {
	if !d.Doubting() {
		return
	}
	if n := d.table.Neighbors.At(from.Pointer); n != nil && n.Doubted && from.Boot == n.Boot && from.Counter > n.HeardCounter {
		n.FloodedAt, n.HeardCounter = d.self.Now, from.Counter
	}
}
