package peer

import (
	"math"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Watch is what failure detection knows of one neighbor. Only the detector and the Sync exchange write it.
type Watch struct {
	State State
	// Confirmed: it has echoed since this gateway last stalled.
	Confirmed bool
	// Reported: another gateway suspects it, and it has not echoed since.
	Reported bool
	// Deaf: its newest Sync said that it receives nothing.
	Deaf bool
	// Fragile: it last said that its link may jam without warning. Flooded: that it is full.
	Fragile, Flooded bool
	// linked: this gateway's own link was seen to work when the challenge began.
	linked bool
	// Laggard is the most slack that any other neighbor of its own has stated, in units of wire.SlackUnit.
	Laggard uint8
	// Unrest counts the probes since the edge was last in order, for backoff.
	Unrest uint8
	// HeardCounter is that of its newest datagram of any kind, while it is doubted.
	HeardCounter uint32

	Challenge base.Challenge
	ProbeAt   base.Time
	// HeardAt is when it last sent a Sync, and EchoedAt when one last showed that it hears this gateway too.
	HeardAt, EchoedAt base.Time
	// ShunnedUntil keeps queries from it while a probe is out, after a sign that it may be gone.
	ShunnedUntil base.Time
	// SwampedAt is when the other neighbors were last asked to spare it.
	SwampedAt base.Time
	// RoundTrip is zero until it has been measured. Slack is how long it says that its echoes may take.
	RoundTrip, Slack base.Time

	// secondedAt is when another witness told of its verdict, since the last echo.
	secondedAt base.Time
	// excusedUntil is when its silence begins to count, if that is after the first try.
	excusedUntil base.Time
	// evidence is nil while it answers, which saves each gateway some kilobytes.
	evidence *evidence
}

// FewWitnesses are told of a suspect that others tell of too, and of its verdict.
const FewWitnesses = 4

// evidence is what has been gathered against a suspect.
type evidence struct {
	// closing holds the times of the first closed of the closing tries.
	closing [closingTries]base.Time
	closed  uint8
	// owed counts down the tries that it is due for having been heard.
	owed uint8
	// covered: this gateway's own link is known to have worked while they were sent.
	covered bool
	// outlived: it was still being heard when patience ran out.
	outlived bool
	// calls counts the times that other gateways were asked to try it, from firstCallAt to calledAt.
	calls                 uint8
	firstCallAt, calledAt base.Time
	// helperTakes is the round trip to the slowest of them that is waited for.
	helperTakes base.Time
	witnesses   []wire.Pointer
	// helper is a gateway that has lately heard it, if there is one.
	helper netip.AddrPort
}

// NewWatch returns the watch on a new neighbor, whose first probe is due.
func NewWatch(now base.Time) Watch {
	return Watch{ProbeAt: now, EchoedAt: base.LongAgo, SwampedAt: base.LongAgo, secondedAt: base.LongAgo, excusedUntil: now}
}

// Doubted reports whether it is a suspect, or worse.
func (w *Watch) Doubted() bool { return w.State != Alive }

// PresumedDead reports whether its place is being filled.
func (w *Watch) PresumedDead() bool { return w.State >= Presumed }

// EchoTakes is how long an echo of its own may take.
func (w *Watch) EchoTakes() base.Time { return max(w.RoundTrip, w.Slack) }

// Measured takes in a round trip. A short one counts at once, and one that a passing queue may explain, by degrees.
func (w *Watch) Measured(roundTrip base.Time) {
	if w.RoundTrip > 0 && roundTrip > w.RoundTrip && roundTrip < longestGap {
		roundTrip = w.RoundTrip + (roundTrip-w.RoundTrip)/4
	}
	w.RoundTrip = roundTrip
}

// Apply changes the state.
func (w *Watch) Apply(event Event) {
	if w.State = w.State.After(event); w.State == Alive {
		w.evidence = nil
	}
	if event == Answered {
		w.Challenge, w.Reported, w.linked, w.secondedAt = base.Challenge{}, false, false, base.LongAgo
	}
}

func (w *Watch) gathered() *evidence {
	if w.evidence == nil {
		w.evidence = new(evidence)
	}
	return w.evidence
}

// Heard starts its silence anew, from a time that may lie ahead. That proves less than an echo, since a gateway
// may send and not receive, so it is kept only until limit after the first try. It is then let go without a verdict.
func (w *Watch) Heard(until, limit base.Time) {
	if last := w.Challenge.FirstAt + limit; w.Challenge.Open() && until > last {
		until, w.gathered().outlived = last, true
	}
	if until <= w.excusedUntil {
		return
	}
	if w.excusedUntil = until; w.Doubted() || w.Challenge.Tries > 1 {
		q := w.gathered()
		q.closed, q.covered, q.owed = 0, false, heardTries
	}
}

// Retry begins a suspect's trial anew, with new calls to others. It reports false if patience has run out.
func (w *Watch) Retry(now base.Time) bool {
	if now >= w.Challenge.FirstAt+base.MaxPatience {
		return false
	}
	w.excusedUntil, w.evidence = max(w.excusedUntil, now), &evidence{owed: heardTries}
	return true
}

// Unexcuse has its next silence count from the first try.
func (w *Watch) Unexcuse(now base.Time) { w.excusedUntil = min(w.excusedUntil, now) }

// Helper returns the gateway through which it was last heard of as a suspect. That is not valid if there is none.
func (w *Watch) Helper() netip.AddrPort {
	if w.evidence == nil {
		return netip.AddrPort{}
	}
	return w.evidence.helper
}

// FoundBy notes a gateway that hears this suspect.
func (w *Watch) FoundBy(helper netip.AddrPort) { w.gathered().helper = helper }

// Calls returns how often other gateways have been asked to try this suspect, and when last.
func (w *Watch) Calls() (count uint8, lastAt base.Time) {
	return w.gathered().calls, w.gathered().calledAt
}

// Seconded notes that another witness has just found it dead.
func (w *Watch) Seconded(now base.Time) { w.Reported, w.secondedAt = true, now }

// KeepWitnesses notes some of this suspect's other neighbors, to be told of its verdict.
func (w *Watch) KeepWitnesses(some []wire.Pointer) { w.gathered().witnesses = some }

// Witnesses returns those to tell. On a slow path few witnesses reach a verdict of their own, and each step of
// passing it on takes long. So with room to spare, one that has not been told of another's verdict tells all that it kept.
func (w *Watch) Witnesses(room bool) []wire.Pointer {
	kept := w.gathered().witnesses
	if room && w.secondedAt < w.Challenge.FirstAt && w.EchoTakes() > base.SlowRoundTrip {
		return kept
	}
	return kept[:min(len(kept), FewWitnesses)]
}

// HasLaggard reports whether one of its other neighbors is so slow that word through it cannot be left to chance.
func (w *Watch) HasLaggard() bool { return w.laggard() > callTakes }

func (w *Watch) laggard() base.Time {
	return min(base.Time(w.Laggard)*wire.SlackUnit, promisedRoundTrip)
}

// Accused reports whether others have been asked to try it.
func (w *Watch) Accused() bool { return w.evidence != nil && w.evidence.calls > 0 }

// Called notes that other gateways have been asked to try this suspect, some of them with this round trip.
func (w *Watch) Called(c *Conditions, helperTakes base.Time) {
	q := w.gathered()
	if q.calls == 0 && !w.linked {
		// Tries that were sent before this link was seen to work may have met its own fade.
		w.excusedUntil = max(w.excusedUntil, min(c.Link.since, c.Now)-2*closingGap)
	}
	if q.calls == 0 {
		q.firstCallAt, q.helperTakes, q.closed, q.covered = c.Now, helperTakes, 0, false
	}
	q.calls, q.calledAt = min(q.calls, math.MaxUint8-1)+1, c.Now
}

// Audit pulls every time back into its range, given the period of routine probes.
func (w *Watch) Audit(now, sweep base.Time) {
	w.Challenge.Audit(now)
	if w.RoundTrip < 0 || w.RoundTrip > longestRoundTrip {
		w.RoundTrip = 0
	}
	if w.Slack < 0 || w.Slack > math.MaxUint8*wire.SlackUnit {
		w.Slack = 0
	}
	if w.excusedUntil > now+base.MaxPatience {
		w.excusedUntil = now
	}
	w.HeardAt, w.ShunnedUntil = min(w.HeardAt, now), min(w.ShunnedUntil, now+base.ShunFor)
	if w.SwampedAt > now {
		w.SwampedAt = base.LongAgo
	}
	w.EchoedAt, w.ProbeAt = min(w.EchoedAt, now), min(w.ProbeAt, w.HeardAt+sweep*5/4)
	if q := w.evidence; !w.Doubted() && !w.Challenge.Open() {
		w.evidence = nil
	} else if q != nil && max(q.firstCallAt, q.calledAt, q.closing[0], q.closing[closingTries-1]) > now {
		w.evidence = nil
	}
}

// Scramble sets the state to junk. The last two states are left out, as a neighbor leaves the table on entering them.
func (w *Watch) Scramble(s base.Scrambler) {
	*w = Watch{
		State: State(s.IntN(int(Dead))), Confirmed: s.Flag(), Reported: s.Flag(), Fragile: s.Flag(), Flooded: s.Flag(), Unrest: uint8(s.Uint32()), Laggard: uint8(s.Either(0)), HeardCounter: s.Uint32(),
		Challenge: s.Challenge(), ProbeAt: s.Time(), HeardAt: s.Time(), EchoedAt: s.Time(), ShunnedUntil: s.Time(), SwampedAt: s.Time(), RoundTrip: s.Time(), Slack: s.Time(),
		Deaf: s.Flag(), linked: s.Flag(), secondedAt: s.Time(), excusedUntil: s.Time(),
		evidence: &evidence{
			closing: [...]base.Time{s.Time(), s.Time(), s.Time()}, closed: uint8(s.Either(1)), owed: uint8(s.Uint32()), covered: s.Flag(), outlived: s.Flag(),
			calls: uint8(s.Either(0)), witnesses: []wire.Pointer{s.Pointer()}, helperTakes: s.Time(), firstCallAt: s.Time(), calledAt: s.Time(), helper: s.Pointer().Address,
		},
	}
}
