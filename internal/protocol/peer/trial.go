package peer

import (
	"math"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Trial applies the rules to one neighbor. It is dead once it has been silent for longer than a fade,
// has then missed the closing tries while this gateway's own link worked, and others have had time to try it.
type Trial struct {
	w *Watch
	c *Conditions
}

// Trial returns the rules as they apply to a neighbor under these conditions.
func (c *Conditions) Trial(w *Watch) Trial { return Trial{w, c} }

// evidence is what has been gathered against a neighbor that does not answer.
type evidence struct {
	// So many of the closing tries were sent, from closingFrom to closedAt. covered: the link is known to have worked then.
	closed                uint8
	closingFrom, closedAt base.Time
	covered               bool
	// owed counts down the tries that it is due for having been heard.
	owed uint8
	// outlived: it was still being heard when patience ran out.
	outlived bool
	// calls counts the times that other gateways were asked to try it, from firstCallAt to calledAt.
	calls                 uint8
	firstCallAt, calledAt base.Time
	// helperTakes is the round trip to the slowest of them that is waited for.
	helperTakes base.Time
	ways
	// reprieved: a witness has come back from a fade. Others have yet to be told to wait for reprieve.
	reprieved bool
	reprieve  base.Time
	// witnesses are its other neighbors.
	witnesses []wire.Pointer
	// helper is a gateway that has lately heard it, if there is one.
	helper netip.AddrPort
}

// triesFor returns how many tries a living peer fails with these odds, as a natural logarithm, if each is lost with this chance.
func triesFor(odds, loss float64) uint8 {
	each := leastLossOdds
	if loss > leastLoss {
		each = math.Log(min(loss, 0.9))
	}
	return uint8(min(math.Ceil(odds/each), base.TryMask))
}

var leastLossOdds = math.Log(leastLoss)

// VerdictTries returns how many tries must go unanswered, if each is lost with this chance.
func VerdictTries(loss float64) uint8 { return max(triesFor(verdictOdds, loss), fewestTries) }

// DoubtTries is how many unanswered tries make a suspect.
func (t Trial) DoubtTries() uint8 {
	tries := triesFor(doubtOdds, max(t.seenLoss(), worseEdge*t.c.UsualLoss))
	if (t.c.Narrow || t.c.Jams > 0) && !t.w.reported {
		tries = max(tries, triesFor(doubtOdds, t.loss())) // a false alarm could start a jam, or keep one up
	}
	switch {
	case t.w.condemned:
		return base.BriefTries
	case tries == base.BriefTries && (t.shunned() || t.c.Storm):
		tries-- // that sign counts for one
	}
	if t.w.reported {
		return tries
	}
	return tries + min(t.w.outlasted, base.BriefTries)
}

func (t Trial) shunned() bool { return t.w.challenge.FirstAt < t.w.shunnedUntil }

// mayBeJammed takes several jams for shared channels, on which a neighbor may be too jammed to say so.
func (t Trial) mayBeJammed() bool { return t.w.said.fragile || t.c.Narrow || t.c.Jams > 1 }

// loss is the chance that a try goes unanswered although the neighbor lives.
func (t Trial) loss() float64 {
	if t.mayBeJammed() {
		return max(t.seenLoss(), fragileLoss)
	}
	return t.seenLoss()
}

// seenLoss is the worse end's, since a mean over all neighbors hides a few that are in bad weather.
func (t Trial) seenLoss() float64 { return max(t.c.Loss, min(float64(t.w.said.loss)/100, jammedLoss)) }

// wait is how long an echo is waited for. If all round trips have grown, the neighbor's own last one is out of date.
func (t Trial) wait() base.Time {
	takes := max(t.w.EchoTakes(), t.c.Link.Delay(), t.c.Typical*3/4)
	if t.mayBeJammed() {
		takes = max(takes, jammedTakes)
	}
	return max(takes*5/4+base.DefaultRound/4, base.DefaultRound) + t.lag()
}

// lastWait is how long the echo of the last closing try is waited for.
func (t Trial) lastWait() base.Time {
	if t.w.roundTrip == 0 {
		return max(t.wait(), safety.LongestRoundTrip-t.w.Fade())
	}
	return t.wait()
}

// seen returns the evidence, without making room for any.
func (t Trial) seen() evidence {
	if t.w.evidence == nil {
		return evidence{}
	}
	return *t.w.evidence
}

// silentSince is when its silence begins to count.
func (t Trial) silentSince() base.Time {
	return max(t.w.challenge.FirstAt+t.stall(), t.w.excusedUntil)
}

// ClosesAt is the earliest time for the closing tries. The last comes a whole fade after the first call, since
// the tries before that call may have been lost by chance, to a block or to this gateway's own link, and a fade begun only then.
func (t Trial) ClosesAt() base.Time {
	calledAt := t.c.Now
	if t.w.Accused() {
		calledAt = t.w.evidence.firstCallAt
	}
	return max(t.silentSince()+t.w.unresolved(), calledAt-(closingTries-1)*TryGap) + t.w.Fade()
}

// Covered reports whether the link is known to have worked during the closing tries.
func (t Trial) Covered() bool { return t.seen().covered }

// triesLeft is how many more tries a verdict needs.
func (t Trial) triesLeft() int {
	loss := t.loss()
	alone := !t.w.sought || t.c.Narrow // or another's tries make up the odds, since one echo is passed on to all
	if t.mayBeJammed() && (t.c.Jams > 0 && alone || t.c.Loss >= fragileLoss/2) {
		loss = max(loss, jammedLoss)
	}
	return max(int(VerdictTries(loss))-int(t.w.challenge.Tries), int(min(t.seen().owed, heardTries)))
}

// Try counts one more try and returns its nonce. The next follows after linkGap at least.
func (t Trial) Try(self *base.Self, linkGap base.Time) uint32 {
	w, now := t.w, t.c.Now
	nonce := self.Try(&w.challenge)
	gap := max(linkGap, t.lag()/2, t.sparingGap())
	switch {
	case w.excusedUntil > now:
		gap = max(gap, t.wait(), min(floodedGap, w.excusedUntil-now)) // silence that counts must not go untried
	case w.Doubted():
		gap = max(gap, t.suspectGap())
	case t.eager():
		gap = max(gap, min(t.openingGap(), t.eagerGap())) // a fade must not leave the accusers waiting for the next
	default:
		gap = max(gap, t.openingGap())
	}
	if t.mayBeJammed() {
		gap = max(gap, min(w.Slack()/4, floodedGap), jammedGap)
	}
	if w.Helper().IsValid() {
		// It lives, and if the echo is long in coming, the tries may be what fills the relay.
		gap = max(gap, min((now-w.challenge.FirstAt)/16, floodedGap))
	}
	w.probeAt = now + gap
	return nonce
}

// eager reports whether accusers wait for this gateway's word, and its slow link leaves no time for long gaps.
func (t Trial) eager() bool { return t.w.sought && t.c.Typical >= longestGap }

func (t Trial) eagerGap() base.Time { return min(max(CallGap, t.wait()/4), longestGap) }

// openingGap gives the first try its round trip, since nearly all are answered. The rest follow closely, as any one's echo will do.
func (t Trial) openingGap() base.Time {
	tries, wait := t.w.challenge.Tries, max(t.wait(), t.c.Typical*5/4)
	switch {
	case tries >= t.DoubtTries():
		return max(wait, min(t.c.Usual, wait+3*TryGap/2))
	case t.w.condemned || t.shunned() && !t.w.reported && t.DoubtTries() < base.BriefTries:
		return max(TryGap/2, wait/4)
	case t.w.reported:
		return max(TryGap, wait/base.Time(t.DoubtTries()+2))
	case tries == 1:
		return wait - wait/8
	}
	return max(TryGap, wait/base.Time(t.DoubtTries()))
}

// suspectGap spreads the tries that a verdict needs over the fade, and then counts off the closing ones.
func (t Trial) suspectGap() base.Time {
	q, left := t.w.gathered(), t.ClosesAt()-t.c.Now
	q.owed = min(max(q.owed, 1), heardTries) - 1
	wanted := t.triesLeft() - closingTries
	switch {
	case left > 0:
		gap := min(longestGap, left/base.Time(max(wanted, 0)+1))
		if !t.w.PresumedDead() && t.w.said.loss == 0 && (t.c.Storm || !t.w.reported || !t.w.Accused()) {
			gap = min(gap, 3*TryGap/2) // repair is waiting, nobody else may be trying it, or this link may be in a fade
		}
		gap = max(gap, TryGap, t.w.Slack()/8, t.stalledGap(left-t.w.Fade()-t.w.unresolved()))
		if outlasts := t.silentSince() + t.w.unresolved() + t.w.Fade() - t.c.Now; outlasts > 0 && outlasts < left {
			left = outlasts // the verdict of whoever reported it waits for this try
		}
		if gap+TryGap/2 > left {
			return left
		}
		return gap
	case wanted >= 0:
		return TryGap
	case q.closed >= closingTries:
		return longestGap
	case q.closed == 0:
		q.closingFrom = t.c.Now
	}
	q.closed, q.closedAt = q.closed+1, t.c.Now
	if q.closed < closingTries {
		return TryGap
	}
	return longestGap
}

// Doubt makes it a suspect, given the counter of its newest Sync and its other neighbors.
func (t Trial) Doubt(counter uint32, witnesses []wire.Pointer) {
	t.w.Apply(Missed)
	q := t.w.gathered()
	t.w.counter, q.witnesses, q.detour = counter, witnesses, max(q.detour, t.c.Detour)
}

// Retry begins a suspect's trial anew, with new calls to others. It reports false if patience has run out.
func (t Trial) Retry() bool {
	w, now := t.w, t.c.Now
	if now >= w.challenge.FirstAt+safety.Patience {
		return false
	}
	w.excusedUntil, w.condemned = max(w.excusedUntil, now), false
	w.evidence = &evidence{owed: heardTries, witnesses: t.Witnesses(), ways: t.seen().ways}
	return true
}
