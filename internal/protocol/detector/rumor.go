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
func (a *Alarm) weighRumors(m *wire.Suspect) {
	isNew := func(id skipplus.ID) bool { return !a.missed(id) }
	if m.Reach > 0 && a.self.Now >= a.soundedAt+a.gap() && (!a.justAlarmed() || slices.ContainsFunc(slices.Concat(m.IDs, m.Unsure), isNew)) {
		a.soundBy(a.self.Now)
		a.spread(min(m.Reach, maxReach)-1, 2*a.pacer.Timeout(0)) // it rides on the probes
	}
	// Under loss, mere signs are too common to count. But a second accusation would come only seconds after the first.
	if len(m.IDs) > 0 && a.pacer.Lossy() && !a.pacer.Slowed() && a.self.Lag == 0 && !a.justAlarmed() && !a.oftenFalse() {
		a.Raise()
	}
	unsure := m.Unsure
	if len(unsure) == 2 && m.Reach == 0 {
		unsure = unsure[1:] // one range often loses two calls
	}
	for _, id := range slices.Concat(m.IDs, unsure) {
		a.Rumor(id)
	}
}

// Rumor notes a sign that a gateway is missed. Signs of two raise the alarm, without waiting for a second suspect here.
func (a *Alarm) Rumor(id skipplus.ID) {
	now := a.self.Now
	if now < a.soundedAt+a.gap() || a.falseAlarms > 1 || a.pacer.Lossy() || a.pacer.Slowed() || a.self.Lag > 0 {
		return
	}
	if !a.missed(id) && a.note(&a.rumored, id, missedTogether) && len(a.rumored) > 1 {
		a.soundBy(now)
	}
}

// missed reports whether a gateway is known to be missed, so that a further sign is no news.
func (a *Alarm) missed(id skipplus.ID) bool {
	if n := a.table.Neighbors.Find(id); n != nil {
		return n.Doubted()
	}
	hints := a.table.Hints.WithID(id)
	return len(hints) > 0 && hints[0].Shunned(overlay.TickOf(a.self.Now)) || len(hints) == 0 && a.justAlarmed()
}

func (a *Alarm) justAlarmed() bool { return a.self.Now-a.soundedAt < 2*alarmEvery }
