package peer

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// The one timeout: a neighbor is dead once it has been silent for longer than a fade, and has then missed the
// closing tries, sent while this gateway's own link worked and each given the neighbor's own round trip.
const (
	// fade is the longest silence that a living gateway may keep, and a little for a try on its way.
	fade         = 1550 * time.Millisecond
	closingTries = 3
	// closingGap is the time between closing tries, and the least between any two tries of a suspect.
	closingGap = 150 * time.Millisecond
	// longestGap is the most time between two tries, unless a round trip or the link calls for more.
	longestGap = 400 * time.Millisecond
	// floodedGap is the time between tries of one that says that its link is full. The tries of all its neighbors could keep it so.
	floodedGap = time.Second
	// Tries through a helper lie at least the time since the first try apart, divided by relayBackoff.
	relayBackoff = 16
	// callTakes is how long other gateways get to try a suspect, or else the round trips to them and on from there.
	callTakes = 950 * time.Millisecond
	// secondedFor is how long another witness's verdict is taken over, by one that has become suspicious itself.
	secondedFor = 600 * time.Millisecond
	// fieldTakes is the longest round trip at which the closing tries outlast a fade that began with the third try.
	fieldTakes = 220 * time.Millisecond
	// fewestTries are needed for a verdict on a link with little loss.
	fewestTries = 9
	// heardTries more are needed after a suspect was heard, since its link must be losing many.
	heardTries = 13
	// longestTrial is how long a suspect whose Syncs keep coming is kept, if there is no verdict.
	longestTrial = 40 * time.Second
	// promisedRoundTrip is the longest on which the promises hold.
	promisedRoundTrip = 3 * time.Second
	longestRoundTrip  = 5 * time.Second
)

// The odds, as natural logarithms, against a living peer failing the tries that lead to doubt, to a verdict,
// and to being presumed dead. Alone it is presumed only after many, but those come quickly.
const (
	doubtOdds, verdictOdds, stormOdds, loneOdds = -8.0, -16.0, -12.0, -28.0
	// leastLoss is assumed however little has been seen.
	leastLoss = 0.04
)

// A link that may be jammed is taken to lose fragileLoss of the tries, and to keep the rest for jammedTakes. They lie
// jammedGap apart, so that they add little to a jam. While one is known to be on, a verdict allows for jammedLoss.
const (
	fragileLoss, jammedLoss = 0.33, 0.6
	jammedTakes, jammedGap  = 500 * time.Millisecond, 300 * time.Millisecond
)

// Conditions are what the observer knows of itself.
type Conditions struct {
	Now  base.Time
	Link *OwnLink
	// Loss is the share of its tries that living peers leave unanswered.
	Loss float64
	// Typical is the mean round trip of late, and Usual how long it waits for an echo from a peer that it knows nothing of.
	Typical, Usual base.Time
	// Suspects is how many it has. The more there are, the fewer spare tries each gets.
	Suspects int
	// Flooded: its link is full. Storm: many have failed together.
	Flooded, Storm bool
	// Narrow: its own link has been jammed. Jams counts those that are so now, of its own and its neighbors'.
	Narrow bool
	Jams   int
}

// triesFor returns how many tries a living peer fails with these odds, as a natural logarithm, if each is lost with this chance.
func triesFor(odds, loss float64) uint8 {
	return uint8(min(math.Ceil(odds/math.Log(min(max(loss, leastLoss), 0.9))), base.TryMask))
}

// VerdictTries returns how many tries must go unanswered, if each is lost with this chance.
func VerdictTries(loss float64) uint8 {
	if loss < 1.0/6 {
		return fewestTries
	}
	return triesFor(verdictOdds, loss)
}

// DoubtTries is how many unanswered tries make a suspect.
func (w *Watch) DoubtTries(c *Conditions) uint8 {
	if w.seconded(c) {
		return base.BriefTries
	}
	return triesFor(doubtOdds, w.loss(c))
}

// seconded reports whether another's verdict has just come. That has outlasted a fade and called the helpers, so it is enough unless
// something here speaks against it. A narrow link takes long over even a few tries.
func (w *Watch) seconded(c *Conditions) bool {
	lasts := secondedFor + 2*w.wait(c)
	if c.Narrow && c.Jams < 2 {
		lasts = base.MaxPatience / 2
	}
	return (c.Now-w.secondedAt).Abs() < lasts && w.HeardAt < w.secondedAt-fade && w.excusedUntil < c.Now
}

// mayBeJammed takes several jams for shared channels, on which a neighbor may be too jammed to say so.
func (w *Watch) mayBeJammed(c *Conditions) bool { return w.Fragile || c.Narrow || c.Jams > 1 }

// loss is the chance that a try of this neighbor goes unanswered although it lives.
func (w *Watch) loss(c *Conditions) float64 {
	if w.mayBeJammed(c) {
		return max(c.Loss, fragileLoss)
	}
	return c.Loss
}

// leastGap is the least time between two tries. The tries of all its neighbors could keep a slow one from answering any.
func (w *Watch) leastGap(c *Conditions) base.Time {
	if w.mayBeJammed(c) {
		return max(w.Slack/4, jammedGap)
	}
	return 0
}

// wait is how long an echo is waited for. If all round trips have grown, its own last one is out of date.
func (w *Watch) wait(c *Conditions) base.Time {
	var queued base.Time
	if w.mayBeJammed(c) {
		queued = jammedTakes
	}
	return max(max(w.EchoTakes(), queued, c.Link.Delay(), c.Typical*3/4)*5/4+base.DefaultRound/4, base.DefaultRound)
}

// lastWait is how long the echo of the last closing try is waited for.
func (w *Watch) lastWait(c *Conditions) base.Time {
	if w.RoundTrip == 0 {
		return max(w.wait(c), promisedRoundTrip-fade)
	}
	return w.wait(c)
}

func (w *Watch) silentSince() base.Time { return max(w.Challenge.FirstAt, w.excusedUntil) }

// triesLeft is how many more tries a verdict needs.
func (w *Watch) triesLeft(c *Conditions) int {
	loss := w.loss(c)
	if w.mayBeJammed(c) && (c.Jams > 0 || c.Loss >= fragileLoss/2) {
		loss = max(loss, jammedLoss)
	}
	left := int(VerdictTries(loss)) - int(w.Challenge.Tries)
	if w.evidence != nil {
		left = max(left, int(min(w.evidence.owed, heardTries)))
	}
	return left
}

// CallableAt is when others may first be asked about a suspect: once it has missed a try while this gateway's link worked.
func (w *Watch) CallableAt(c *Conditions) base.Time {
	switch wait := w.wait(c); {
	case !c.Link.WorkedAfter(w.Challenge.FirstAt):
		return base.Never
	case c.Link.since > w.Challenge.FirstAt+2*wait+longestGap:
		return c.Link.since + longestGap + wait
	}
	return base.LongAgo
}

// ClosesAt is the earliest time for the closing tries. On a slow path the first tries lie far apart, and
// may have been lost by chance before a fade began.
func (w *Watch) ClosesAt() base.Time {
	return w.silentSince() + fade + min(2*max(w.EchoTakes()-fieldTakes, 0), fade)
}

// Tried notes the try that has just been sent, and returns how long to wait before the next.
func (w *Watch) Tried(c *Conditions) base.Time {
	gap := max(w.tried(c), w.leastGap(c))
	if w.Helper().IsValid() {
		// It lives, and if the echo is long in coming, the tries may be what fills the relay.
		gap = max(gap, min((c.Now-w.Challenge.FirstAt)/relayBackoff, floodedGap))
	}
	return gap
}

func (w *Watch) tried(c *Conditions) base.Time {
	tries, wait := w.Challenge.Tries, w.wait(c)
	if w.excusedUntil > c.Now {
		return max(wait, min(floodedGap, w.excusedUntil-c.Now)) // silence that counts must not go untried
	}
	if !w.Doubted() {
		switch wait = max(wait, c.Typical*5/4); {
		case tries >= w.DoubtTries(c):
			return max(wait, min(c.Usual, wait+closingGap))
		case w.Reported:
			return max(base.DefaultRound, wait/base.Time(w.DoubtTries(c)+2)) // any try's echo will do
		case tries == 1:
			return wait - wait/8
		}
		return max(base.DefaultRound, wait/base.Time(w.DoubtTries(c)))
	}
	q, left := w.gathered(), w.ClosesAt()-c.Now
	q.owed = min(max(q.owed, 1), heardTries) - 1
	wanted := w.triesLeft(c) - closingTries
	switch {
	case left > 0:
		gap := min(longestGap, left/base.Time(max(wanted, 0)+1))
		if !w.Reported {
			gap = min(gap, base.Time(c.Suspects)*closingGap/3) // nobody else may be trying it
		}
		if gap = max(gap, closingGap, w.Slack/8, left-fade); gap+closingGap/2 > left {
			return left
		}
		return gap
	case wanted >= 0:
		return closingGap
	case q.closed < closingTries:
		q.closing[q.closed] = c.Now
		if q.closed++; q.closed < closingTries {
			return closingGap
		}
	}
	return longestGap
}

// VerdictAt returns when a neighbor that is being tried will be found dead, if it stays silent and others answer.
func (w *Watch) VerdictAt(c *Conditions) base.Time {
	q := w.evidence
	if q == nil {
		q = &evidence{}
	}
	last := q.closing[closingTries-1]
	if q.closed < closingTries {
		left := max(closingTries-int(q.closed), w.triesLeft(c))
		last = max(w.ClosesAt()+(closingTries-1)*closingGap, max(w.ProbeAt, c.Now)+base.Time(left-1)*closingGap)
	}
	firstCallAt := q.firstCallAt
	if q.calls == 0 {
		firstCallAt = c.Now
	}
	// A call goes to a helper and back, and from there to the suspect and back, which this gateway's own link has no part in.
	helper := min(max(q.helperTakes, c.Link.Delay()), promisedRoundTrip)
	// The calls lie as close together on slow paths, but fewer are answered in that time, and each waits in longer queues.
	helper += max(helper-callTakes, 0) / 2
	// Word through its slowest neighbor crosses that one's link four times.
	return max(last+w.lastWait(c), firstCallAt+max(callTakes, 2*helper+w.wait(c)-c.Link.Delay(), 5*w.laggard()/2+w.wait(c)))
}

// Judge returns what has happened to a neighbor that is being tried, and if nothing, when to ask again.
func (w *Watch) Judge(c *Conditions) (event Event, next base.Time) {
	w.linked = w.linked || c.Link.since <= w.Challenge.FirstAt+2*closingGap && c.Link.until >= w.Challenge.FirstAt
	if !w.Doubted() {
		if w.Challenge.Tries >= w.DoubtTries(c) && w.ProbeAt <= c.Now {
			return Missed, c.Now
		}
		return Nothing, base.Never
	}
	verdictAt, presumeAt, expiresAt := w.condemnAt(c), w.presumeAt(c), w.expiresAt(c)
	switch {
	case verdictAt <= c.Now && !w.evidence.outlived:
		return Condemned, c.Now
	case min(verdictAt, expiresAt) <= c.Now:
		return Expired, c.Now
	case presumeAt <= c.Now:
		return Lingered, c.Now
	}
	return Nothing, min(verdictAt, presumeAt, expiresAt)
}

// condemnAt is never, until all the evidence but the last wait is in.
func (w *Watch) condemnAt(c *Conditions) base.Time {
	q := w.gathered()
	if !c.Link.WorkedAfter(c.Now - base.MinSilence - 2*w.wait(c)) {
		return base.Never // whatever has been gathered, it may be this link that is out now
	}
	if q.calls > 0 && q.owed == 0 && w.seconded(c) {
		return c.Now
	}
	if q.closed == 0 {
		return base.Never
	}
	provedFrom := q.closing[0]
	if c.Flooded {
		provedFrom -= fade * 2 / 3 // a few echoes get through a link that drops most
	}
	switch {
	case q.covered:
	case max(c.Link.since, c.Link.droppedAt) > provedFrom:
		q.closed = 0
	case q.closed >= closingTries-1 && c.Link.until >= q.closing[closingTries-2]:
		q.covered = true
	}
	if !q.covered || q.closed < closingTries || q.calls == 0 {
		return base.Never
	}
	return w.VerdictAt(c)
}

// presumeAt asks more of a lone suspect than of one in a storm, so that loss never disturbs a calm fleet.
func (w *Watch) presumeAt(c *Conditions) base.Time {
	odds := loneOdds
	if c.Storm && w.excusedUntil <= w.Challenge.FirstAt+longestGap {
		odds = stormOdds
	}
	if w.PresumedDead() || !w.Accused() || w.Challenge.Tries < triesFor(odds, w.loss(c)) {
		return base.Never
	}
	silence := 2 * max(w.lastWait(c), c.Usual)
	if c.Link.droppedAt > w.Challenge.FirstAt {
		silence += base.MinSilence
	}
	return max(w.silentSince()+silence, w.evidence.firstCallAt+w.wait(c))
}

// expiresAt comes early if nobody else answers either, since repair must then look beyond the neighbors.
func (w *Watch) expiresAt(c *Conditions) base.Time {
	if w.Challenge.Tries < VerdictTries(w.loss(c)) {
		return base.Never
	}
	if heardUntil := min(w.HeardAt+2*base.MinSilence, w.Challenge.FirstAt+longestTrial); !w.Deaf && c.Now < heardUntil {
		return heardUntil // it lives, and the claims that would follow its removal could deny it
	}
	latest := w.silentSince() + base.MaxPatience + 2*w.wait(c)
	if c.Flooded {
		return latest
	}
	return min(latest, max(w.silentSince(), c.Link.until)+2*(base.MinSilence+w.lastWait(c)+w.laggard()))
}
