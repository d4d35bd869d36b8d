package contact

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A gateway that cannot finish its join calls for ever, and each call would set off a whole trial with relays and helpers.
// It denies nobody, and no denial waits for it. So after some minutes most of its calls get one bare try.

var (
	// triesSlowing leaves a join its bound, once the fault is mended.
	triesSlowing = base.Slowing{LongestGap: time.Minute, Rest: 2 * time.Minute}
	// callsSlowing outlasts the time for which an untrusted caller is shunned.
	callsSlowing = base.Slowing{LongestGap: time.Minute, Rest: 15 * time.Minute}
)

// rations spaces, for each pointer, the whole trials and the loans of this gateway's seeds. It also times the calls of joiners.
type rations struct{ trials, loans, calls base.Repeats[wire.Pointer] }

func (r *rations) audit(now base.Time) {
	r.trials.Audit(now, triesSlowing)
	r.loans.Audit(now, triesSlowing)
	r.calls.Audit(now, callsSlowing)
}

// forget has a peer start over, since it has answered or joined.
func (r *rations) forget(peer wire.Pointer) {
	r.trials.Forget(peer)
	r.loans.Forget(peer)
	r.calls.Forget(peer)
}

// rationsTrial reports whether a challenge that begins now gets only one bare try.
func (t *table) rationsTrial(c *candidate) bool {
	trials := &t.rations.trials
	outside := c.joining || !t.self.Joined || trials.Slows(c.Pointer)
	return outside && !trials.Allow(c.Pointer, t.self.Now, triesSlowing)
}

// clings reports whether a joiner has held this gateway for minutes, and is due a challenge though it is not wanted.
// If its certificate is not trusted, those who know that shun it, and it would use all others as relays to them for ever.
func (t *table) clings(caller wire.Pointer, m *wire.Sync) bool {
	calls := &t.rations.calls
	return m.Neighbor && !m.Joined && calls.Allow(caller, t.self.Now, callsSlowing) && calls.Slows(caller)
}

// lostLongAgo reports whether such a candidate is a lost peer already. To lose it again would start its knocks over.
func (t *table) lostLongAgo(c *candidate) bool {
	same := func(lost *candidate) bool { return lost.Pointer == c.Pointer }
	return t.rations.trials.Slows(c.Pointer) && slices.ContainsFunc(t.lost, same)
}
