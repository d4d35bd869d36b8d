package pacer

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// tick is the unit of an offset. A wire.Tally's stamp is the top byte of a count of ticks.
	ticksPerMilli = 16
	tick          = time.Millisecond / ticksPerMilli
	// queueLag is the usual lag behind a queue, and lagBlur its spread, in milliseconds.
	queueLag, lagBlur = 160, 30
	// unsureLag, in units of lagMillis, lies halfway to it, and so says nothing.
	lagMillis = float64(wire.LagUnit / time.Millisecond)
	unsureLag = 2
	// Over fewestMoves of the neighbors' paths that change together, within movesMemory times a rate's, point to this gateway's.
	fewestMoves, movesMemory = 3, 16
	// maxLateness keeps any one reading from deciding.
	maxLateness = 3
	// outageTries in a row are seldom lost to a full link, so they show a fade or a block.
	outageTries = 6
	// A link that loses more than calmLoss may have had a queue all along, which then shows no lag.
	calmLoss = 0.3
)

// Edge turns the tallies exchanged with one neighbor into readings of this gateway's link. Its zero value is ready.
type Edge struct {
	// number is that of the last numbered Sync sent, and judged the last that is known to have come. unheard counts those since.
	number, judged, unheard uint8
	// got, missed and lag are what the neighbor is told of its last one.
	got, missed, lag uint8
	// started: one has come, and offset is the usual difference between the two clocks, while paths held.
	// calibrated: the offset was taken with both links quiet, so it hides no queue.
	started, calibrated bool
	paths               uint8
	offset              uint16
	// loads are those of the uplink when the last few were sent.
	loads      [wire.MaxMissed + 1]float32
	numberedAt base.Time
}

// Restart forgets the neighbor's clock and numbers, since it has started anew.
func (e *Edge) Restart() { e.started = false }

// Recent reports whether the neighbor has been sent a Sync within a period.
func (e *Edge) Recent(now, period base.Time) bool { return (now - e.numberedAt).Abs() < period }

// Tally returns what a Sync that is about to go to a neighbor carries.
func (p *Pacer) Tally(e *Edge) wire.Tally {
	now := p.self.Now
	out, in := load(&p.sent, now), load(&p.received, now)
	p.unanswered = min(p.unanswered, fadeSyncs) + 1
	t := wire.Tally{Got: e.got, Missed: e.missed, Lag: e.lag, Path: p.path % wire.TallyPaths}
	// Numbered Syncs lie far enough apart that jitter seldom swaps them, which would read as a loss.
	if e.numberedAt == 0 || (now-e.numberedAt).Abs() >= p.RoundTrip()*3/4 {
		e.number, e.numberedAt = (e.number+1)%wire.TallyNumbers, now
		e.unheard = min(e.unheard, wire.TallyNumbers) + 1
		*e.loadOf(e.number) = float32(out)
		t.Number, t.Stamp = e.number, max(1, uint8(now/tick>>8))
	}
	if max(out, in) > quietLoad {
		t.Strain = 1 + uint8(math.Round(math.Sqrt(min(p.strain(out, in), 1))*(wire.MaxStrain-1)))
	}
	return t
}

func (e *Edge) loadOf(number uint8) *float32 { return &e.loads[int(number)%len(e.loads)] }

// ReadSync learns from a neighbor's newest Sync.
func (p *Pacer) ReadSync(e *Edge, m *wire.Sync, relayed bool) {
	if !m.Neighbor {
		e.Restart()
		return
	}
	t := m.Tally
	// A fade or a block says nothing of the link's rate.
	telling := !relayed && !p.justFaded(p.self.Now) && max(m.Nonce&base.TryMask, m.Echo&base.TryMask) < outageTries
	strain := float32(max(t.Strain, 1)-1) / (wire.MaxStrain - 1)
	excuse := 0.8 * strain * strain
	if t.Stamp != 0 {
		if e.count(t.Number); telling {
			p.readInbound(p.self.Now, e, t, excuse)
		}
	}
	if t.Got != e.judged {
		if e.judged, e.unheard = t.Got, (e.number-t.Got)%wire.TallyNumbers; telling {
			p.readOutbound(p.self.Now, e, t, excuse)
		}
	}
}

func (e *Edge) count(number uint8) {
	if e.missed = 0; e.started && number != e.got {
		e.missed = min((number-e.got-1)%wire.TallyNumbers, wire.MaxMissed)
	}
	e.got, e.lag = number, unsureLag
}

func (g *gauge) readInbound(now base.Time, e *Edge, t wire.Tally, excuse float32) {
	in := load(&g.received, now)
	e.lag = g.readLag(now, e, t, in)
	for range e.missed {
		g.down.observe(now, reading{load: float32(in), inbound: true, lost: true, excuse: excuse})
	}
	g.down.observe(now, reading{load: float32(in), inbound: true, lateness: g.lateness(e.lag), excuse: excuse})
}

func (g *gauge) readOutbound(now base.Time, e *Edge, t wire.Tally, excuse float32) {
	if e.unheard > wire.MaxMissed {
		return
	}
	for back := range min(t.Missed, wire.MaxMissed-e.unheard) + 1 {
		r := reading{load: *e.loadOf(t.Got - back), lost: back > 0, lateness: g.lateness(t.Lag), excuse: excuse}
		if float64(r.load) > testedShare*g.up.usable() {
			g.test(!r.lost && t.Lag <= unsureLag)
		}
		g.up.observe(now, r)
	}
}

// lateness compares two bell curves as wide as this link's jitter, around no lag and around that of a queue.
func (g *gauge) lateness(lag uint8) float64 {
	if g.loss >= calmLoss {
		lag = max(lag, unsureLag)
	}
	return min(max((float64(lag)-unsureLag)*lagMillis*queueLag/(g.variance+lagBlur*lagBlur), -maxLateness), maxLateness)
}

// readLag returns how much longer than usual a Sync took, as a wire.Tally states it. That is jitter, or time
// in the neighbor's uplink queue and this gateway's downlink queue. The two clocks need not agree.
func (g *gauge) readLag(now base.Time, e *Edge, t wire.Tally, in float64) uint8 {
	offset, paths := uint16(now/tick)-uint16(t.Stamp)<<8, g.path*wire.TallyPaths+t.Path
	quiet := t.Strain == 0 && in <= quietLoad
	if e.started && e.paths%wire.TallyPaths != t.Path && in > quietLoad {
		// A busy gateway cannot see for itself that its lags are no queue, but its quiet neighbors can.
		if g.moves.Add(now/movesMemory, 1); g.moves.Level > fewestMoves && (now-g.movedAt).Abs() > movesMemory*time.Second {
			g.changePath(now)
			return unsureLag
		}
	}
	if !e.started || e.paths != paths {
		e.started, e.calibrated, e.paths, e.offset = true, quiet, paths, offset
		return unsureLag
	}
	lag, variance := float64(int16(offset-e.offset))/ticksPerMilli, g.variance
	if e.calibrated && (quiet || lag < 0) {
		// No queue explains it.
		g.variance += (min(lag*lag, 9*variance+lagBlur*lagBlur) - variance) / 16
		if quiet && math.Abs(lag) > queueLag/2+3*math.Sqrt(variance) {
			g.changePath(now)
			return unsureLag
		}
	}
	e.follow(lag, variance, quiet)
	stated := uint8(min(max(math.Round(lag/lagMillis), 0), wire.MaxLag))
	if e.calibrated = e.calibrated || quiet; !e.calibrated && g.Lossy() {
		return max(stated, unsureLag)
	}
	return stated
}

// changePath has every edge take its offset anew, at both ends.
func (g *gauge) changePath(now base.Time) {
	g.path, g.movedAt = g.path+1, now
	g.up.excuseLags()
	g.down.excuseLags()
}

// follow moves the offset toward a lag: fast if that can be no queue, and otherwise just enough for the clocks' drift.
func (e *Edge) follow(lag, variance float64, quiet bool) {
	switch {
	case !e.calibrated && (quiet || lag < 0):
	case quiet || lag < 0 && lag*lag > 4*variance:
		lag /= 2
	default:
		lag /= 32
	}
	e.offset += uint16(int16(lag * ticksPerMilli))
}
