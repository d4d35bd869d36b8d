package detector

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Gateways that are missed within missedTogether have likely failed together.
const missedTogether = 400 * time.Millisecond

// weighRumors takes in whom a neighbor misses, and its alarm. One failure's alarms go round for seconds, so a second must name somebody new.
func (d *Detector) weighRumors(m *wire.Suspect) {
	isNew := func(id skipplus.ID) bool { return !d.missed(id) }
	if m.Reach > 0 && d.self.Now >= d.lastAlarm+d.alarmGap() && (!d.justAlarmed() || slices.ContainsFunc(slices.Concat(m.IDs, m.Unsure), isNew)) {
		d.alarmBy(d.self.Now)
		d.spreadAlarm(min(m.Reach, maxReach)-1, 2*d.pacer.Timeout(0)) // it rides on the probes
	}
	unsure := m.Unsure
	if len(unsure) == 2 && m.Reach == 0 {
		unsure = unsure[1:] // one range often loses two calls
	}
	for _, id := range slices.Concat(m.IDs, unsure) {
		d.Rumor(id)
	}
}

// Rumor notes a sign that a gateway is missed. Signs of two raise the alarm, without waiting for a second suspect here.
func (d *Detector) Rumor(id skipplus.ID) {
	now := d.self.Now
	if now < d.lastAlarm+d.alarmGap() || d.falseAlarms > 1 || d.pacer.Lossy() || d.pacer.Slowed() || d.self.Lag > 0 {
		return
	}
	if !d.missed(id) && d.rumored.add(id, now, missedTogether) && len(d.rumored) > 1 {
		d.alarmBy(now)
	}
}

// missed reports whether a gateway is known to be missed, so that a further sign is no news.
func (d *Detector) missed(id skipplus.ID) bool {
	if n := d.table.Neighbors.Find(id); n != nil {
		return n.Doubted()
	}
	hints := d.table.Hints.WithID(id)
	return len(hints) > 0 && hints[0].Shunned(overlay.TickOf(d.self.Now)) || len(hints) == 0 && d.justAlarmed()
}

func (d *Detector) justAlarmed() bool { return d.self.Now-d.lastAlarm < 2*alarmEvery }
