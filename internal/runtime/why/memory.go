// Package why tells an operator what the fleet knows of a gateway's absence.
//
// Each gateway keeps a [Memory] of the neighbors that it has lost and the callers that it has refused. The one that is asked
// picks [Witnesses], gathers their recollections, and has [Explain] weigh them. Nothing here has a lock, clock or socket.
package why

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxLost is all the neighbors of a gateway, several times over.
	maxLost = 192
	// maxCallers are kept of each kind, or at least half as many.
	maxCallers = 256
	// maxSilences are recalled.
	maxSilences = 16
	// together is how far apart two losses may be, and still count as one event.
	together = time.Minute
	// A series of signs ends after seriesGap. A gateway that nobody answers calls more often.
	seriesGap = 5 * time.Minute
)

// Memory is a [gateway.Memory]. Its zero value is empty.
type Memory struct {
	// lost has the last word of each, the latest loss last.
	lost []loss
	// Each kind has its own room, so that a flood of claims displaces nothing that was proved.
	calls, troubles, claims proof.Cache[skipplus.ID, series]
}

type loss struct {
	gateway.Seen
	lostAt base.Time
}

// series is the last of some signs that were alike.
type series struct {
	wire.Sign
	firstAt, lastAt base.Time
}

// Note takes in a sign.
func (m *Memory) Note(now base.Time, seen gateway.Seen) {
	switch {
	case seen.Kind.Claim():
		extend(&m.claims, seen)
	case seen.Kind == wire.SignTroubles:
		extend(&m.troubles, seen)
	case seen.Kind == wire.SignCall:
		// Gateways in good health call strangers all day.
		if !seen.Joined || m.find(seen.ID) >= 0 {
			extend(&m.calls, seen)
		}
	default:
		m.noteWord(now, seen)
	}
}

func (m *Memory) find(id skipplus.ID) int {
	return slices.IndexFunc(m.lost, func(l loss) bool { return l.ID == id })
}

func (m *Memory) noteWord(now base.Time, seen gateway.Seen) {
	if i := m.find(seen.ID); i >= 0 {
		m.lost = slices.Delete(m.lost, i, i+1)
	}
	if !seen.Lost {
		return
	}
	if len(m.lost) == maxLost {
		m.lost = slices.Delete(m.lost, 0, 1)
	}
	m.lost = append(m.lost, loss{seen, now})
}

func extend(all *proof.Cache[skipplus.ID, series], seen gateway.Seen) {
	next := series{seen.Sign, seen.At, seen.At}
	last, found := all.Get(seen.ID, maxCallers)
	alike := last.Kind == seen.Kind && last.Boot == seen.Boot && slices.Equal(last.Warnings, seen.Warnings)
	if found && alike && seen.At-last.lastAt < seriesGap {
		next.firstAt = last.firstAt
	}
	all.Put(seen.ID, next, maxCallers)
}

// Recall returns the signs of an id, those of a range that were lost with it or in silence, and the certificate that it had.
func (m *Memory) Recall(now base.Time, id skipplus.ID, with skipplus.Range) (r wire.Recollection, holder credential.Holder) {
	if i := m.find(id); i >= 0 {
		lost := m.lost[i]
		r.Signs, holder = append(r.Signs, series{lost.Sign, lost.At, lost.At}.asOf(now)), lost.Holder
		for _, other := range m.lost {
			stoppedApart := other.Kind == wire.SignGoodbye && lost.Kind != wire.SignGoodbye
			if other.ID != id && with.Contains(other.ID) && !stoppedApart && (other.lostAt-lost.lostAt).Abs() <= together {
				r.LostWith = append(r.LostWith, other.ID)
			}
		}
	}
	for _, other := range slices.Backward(m.lost) {
		if other.ID != id && with.Contains(other.ID) && other.Kind == wire.SignHeard && len(r.Silences) < maxSilences {
			r.Silences = append(r.Silences, wire.Silence{ID: other.ID, HeardMs: ageMs(now, other.At), LostMs: ageMs(now, other.lostAt)})
		}
	}
	for _, all := range [...]*proof.Cache[skipplus.ID, series]{&m.calls, &m.troubles, &m.claims} {
		if last, found := all.Get(id, maxCallers); found {
			r.Signs = append(r.Signs, last.asOf(now))
		}
	}
	return r, holder
}

func (s series) asOf(now base.Time) wire.Sign {
	s.AgeMs, s.ForMs = ageMs(now, s.lastAt), ageMs(s.lastAt, s.firstAt)
	return s.Sign
}

func ageMs(now, then base.Time) uint64 { return uint64(max(now-then, 0).Milliseconds()) }
