package leafwatch

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leafsearch"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

const (
	// A check has up to checkSize leaves, and up to mostChecked are being checked at once.
	// As many may be called besides, since those that no call reaches must hold up no news of others.
	checkSize, mostChecked = 128, 1024
	// A leaf whose check has run out of time rests for recheckAfter.
	recheckAfter = 5 * time.Second
)

// startChecks checks the leaves that are in doubt, and calls those of which some client needs more than a lease.
func (f *Follower) startChecks() {
	ls, now := &f.leaves, f.Self.Now
	var checks, calls []leafsearch.Doubt
	for _, l := range ls.all {
		if len(l.withheld) > 0 && l.suspect {
			f.releaseDowns(l, true) // It has a lease, and hosts that have restarted may be unable to call it.
		}
		dueAt := min(l.checkAt, l.nextCall())
		switch {
		case l.checking:
		case dueAt > now:
			f.dueAt = min(f.dueAt, dueAt)
		case f.Pacer.Busy():
		case l.checkAt > now || len(l.withheld) > 0:
			if ls.calling >= mostChecked && len(l.withheld) == 0 {
				continue
			}
			if call, needed := f.callOf(l); needed {
				calls, l.checking = append(calls, call), true
				ls.calling++
			}
		case ls.checking < mostChecked:
			checks = append(checks, leafsearch.Doubt{ID: l.id, Tellers: l.tellers, Since: l.since})
			l.checking, l.checkAt, l.tellers = true, base.Never, nil
			ls.checking++
		}
	}
	for doubts := range slices.Chunk(checks, checkSize) {
		f.Searches.Check(doubts, func(found leafsearch.Finding) { f.takeCheck(found, now) })
	}
	for doubts := range slices.Chunk(calls, checkSize) {
		f.Searches.Call(doubts, func(found leafsearch.Finding) { f.takeCall(found, now) })
	}
}

// nextCall returns when a leaf is to be called, or never.
func (l *leaf) nextCall() base.Time {
	switch {
	case len(l.withheld) > 0:
		return base.LongAgo
	case l.suspect || !l.unproved():
		return base.Never
	}
	return l.callAt
}

// callOf returns the call of a leaf, unless the clients that needed one have gone.
func (f *Follower) callOf(l *leaf) (call leafsearch.Doubt, needed bool) {
	if len(l.withheld) > 0 {
		return leafsearch.Doubt{ID: l.id, Since: l.since}, true
	}
	l.neededAt = base.LongAgo
	for _, c := range f.clients.all {
		if l.neededBy(c) > l.neededAt && c.ranges.Contains(l.id) {
			l.neededAt = l.neededBy(c)
		}
	}
	return leafsearch.Doubt{ID: l.id, Since: l.neededAt}, l.unproved()
}

// finish returns the leaf of a finding, or nil if that is of no use any more.
func (f *Follower) finish(found *leafsearch.Finding) *leaf {
	f.wake()
	l := f.leaves.find(found.ID)
	if l == nil || !l.checking {
		return nil
	}
	l.checking = false
	if !found.Up { // A lease that a goodbye has canceled must not bring it up at the next check.
		l.noteTellers(found.Tellers...)
	}
	if found.Since < l.since { // A member with its id has gone meanwhile.
		l.checkAt = min(l.checkAt, f.Self.Now)
		return nil
	}
	return l
}

// takeCheck takes in the finding of one that began at a time.
func (f *Follower) takeCheck(found leafsearch.Finding, began base.Time) {
	f.leaves.checking--
	l, now := f.finish(&found), f.Self.Now
	if l == nil {
		return
	}
	// Hosts also seem silent to a gateway that hears nobody.
	inTouch := f.outAt < began && f.InTouch()
	believed := !found.Marked || inTouch
	switch {
	case found.Up && found.Since == base.LongAgo && runOf(&found.Lease) != l.told.Run && f.isOlder(l, &found):
		// A host that the leaf has left may still have the lease of an earlier run. That counts only if it answers, as a twin.
		l.since, l.checkAt = l.heardAt-safety.LongestRoundTrip, now
		return
	case found.Up:
		f.tellUp(l, &found, began)
		l.callAt = now
	case found.Down && believed:
		f.tellDown(l, &found, began)
	case found.Held:
		l.noteSilence(began)
		rest := l.rest(now)
		if l.up {
			f.tellSuspect(l)
			rest = recheckAfter
		}
		l.checkAt, l.doubtedAt = min(l.checkAt, now+rest), base.Never
		return
	default:
		l.checkAt = min(l.checkAt, now+recheckAfter)
		return
	}
	// News that came meanwhile stands.
	l.doubtedAt, l.silent = l.checkAt, false
	// A host that has missed the check may have a lease. Only if its feed breaks too does anything else bring that up.
	if slices.ContainsFunc(found.Unheard, f.feeds.goesOn) {
		l.checkAt = min(l.checkAt, now+recheckAfter)
	}
	f.leaves.forgetIfWithdrawn(l)
}

// forgetIfWithdrawn is for a leaf that news has brought back after it left the list. No host would ever lift its mark.
func (ls *leaves) forgetIfWithdrawn(l *leaf) {
	i, found := ls.search(l.id)
	if found && !l.up && l.checkAt == base.Never && ls.listed.Withdrawn(l.id) {
		ls.all = slices.Delete(ls.all, i, i+1)
	}
}

// takeCall does the same for a call. Silence is no suspicion, since a NAT may have forgotten the leaf.
func (f *Follower) takeCall(found leafsearch.Finding, began base.Time) {
	f.leaves.calling--
	l, now := f.finish(&found), f.Self.Now
	switch {
	case l == nil:
	case found.Up:
		f.tellUp(l, &found, began)
		l.silent = false
	case len(l.withheld) > 0:
		f.releaseDowns(l, !found.Down || found.Marked)
		l.doubt(now)
	case found.Down:
		l.doubt(now)
	default:
		l.noteSilence(began)
		l.callAt = now + l.rest(now)
	}
}

func (l *leaf) noteSilence(began base.Time) {
	if !l.silent {
		l.silent, l.silentAt = true, began
	}
}

// rest grows with a silence, which may last an hour. The hosts send news as soon as that ends.
func (l *leaf) rest(now base.Time) base.Time { return max(recheckAfter, (now-l.silentAt)/2) }
