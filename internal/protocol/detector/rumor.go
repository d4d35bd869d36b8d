package detector

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Gateways that are missed within missedTogether have likely failed together.
const missedTogether = 400 * time.Millisecond

// weighRumors takes in whom a neighbor misses.
func (d *Detector) weighRumors(m *wire.Suspect) {
	for _, id := range slices.Concat(m.IDs, m.Unsure) {
		d.Rumor(id)
	}
}

// Rumor notes a sign that a gateway is missed. Signs of two raise the alarm, without waiting for a second suspect here.
func (d *Detector) Rumor(id skipplus.ID) {
	now := d.self.Now
	if now < d.lastAlarm+d.alarmGap() || d.falseAlarms > 1 || d.pacer.Lossy() || d.pacer.Slowed() || d.self.Lag > 0 {
		return
	}
	if d.rumored.add(id, now, missedTogether) && len(d.rumored) > 1 {
		d.alarmBy(now)
	}
}
