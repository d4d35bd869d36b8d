package veto

import (
	"iter"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	maxFlanks = 64
	// On each side of a loss, a round tries flanksAtOnce that nobody is known to miss.
	flanksAtOnce = 2
)

// Flanks hold a loss that lies beside a hidden gateway, until one in between has answered directly.
// Among poor links, word of such a one comes after the verdicts. So there any gateway that may still run counts as hidden, until it has answered.
//
// Blocks follow districts, so the way to a lost gateway leads through others of the same stretch of ids. An answer from each side, given
// after it fell silent, shows where that stretch ends. So a lost message delays a denial, and a false sign costs one try.
// The line counts as a ring, since a district that is cut off misses all beyond both of its ends.
type Flanks struct {
	*Holds
	hidden []hidden
	// reached have when each last answered directly on this side, and tried when each was last sent a try from here.
	reached, tried base.Notices
	// fallen have the same for neighbors that have been lost since. Those bound only a loss that has a date of its own.
	fallen base.Notices
	// wanted are the losses that a search waits for.
	wanted base.Notices
	// unlisted have just left the last view, which is before their verdicts. Each has when word of it must have come.
	unlisted base.Notices
	// laggards were short of CPU when they were lost. Each has until when it may still be waiting for the turn in which to answer.
	laggards base.Notices
}

// away is how far one id lies from another, going round the ring to one side.
func away(from, to skipplus.ID, side base.Side) uint64 {
	if side == base.Left {
		return uint64(from - to)
	}
	return uint64(to - from)
}

// flank is how far from an id lies the nearest gateway on one side that has answered directly since a time.
func (v *Flanks) flank(id skipplus.ID, side base.Side, since base.Time) uint64 {
	nearest, dated := away(id, v.Self.ID, side), v.hasLost(id)
	for _, n := range v.Table.Neighbors {
		far := away(id, n.ID, side)
		if far < nearest && (n.DirectAt-n.RoundTrip() > since && v.answersDirectly(n) || dated && v.ranOnUntil(n) > since) {
			nearest = far
		}
	}
	for other, at := range v.reached.All() {
		if far := away(id, other, side); far < nearest && at > since {
			nearest = far
		}
	}
	for other := range v.fallen.After(since) {
		if dated {
			nearest = min(nearest, away(id, other, side))
		}
	}
	return nearest
}

// ranOnUntil is the last time at which a loss cannot be of one moment with a neighbor's own silence.
// So the later victims of a moving storm bound the earlier ones. A broken link may blink, and under lag even the way to a gateway may miss it.
func (v *Flanks) ranOnUntil(n *overlay.Neighbor) base.Time {
	if n.DirectAt < n.RelayedAt+safety.SameBlock || v.lags(n.ID) {
		return base.LongAgo
	}
	return n.DirectAt - n.RoundTrip() - sameMoment
}

// silentSince is when a loss was first missed, or last heard of. Older answers than a veto's longest are not kept.
// A slow neighbor's first tries lie seconds apart, and chance may have taken those before any block. So only the last that led to its loss count.
func (v *Flanks) silentSince(id skipplus.ID) base.Time {
	since := v.Self.Now - safety.LongestVeto
	if l := v.find(id); l != nil {
		since = max(since, l.missedAt, min(max(l.silentAt, l.heardUntil-safety.VetoLasts), v.Self.Now))
	}
	if n := v.Table.Neighbors.Find(id); n != nil && n.Probing() {
		since = max(since, n.Challenge().FirstAt)
	}
	for other, at := range v.reached.All() {
		if other == id {
			since = max(since, at)
		}
	}
	return since
}

// Shadows reports whether a lost gateway lies beside one that may run out of direct reach.
func (v *Flanks) Shadows(id skipplus.ID) bool {
	for laggard := range v.laggards.After(v.Self.Now) {
		if laggard == id {
			return true
		}
	}
	return v.unflanked(id)
}

// unflanked reports whether a side of a loss has had no answer from between it and such a gateway.
func (v *Flanks) unflanked(id skipplus.ID) bool {
	wary := v.wary(id)
	if len(v.hidden) == 0 && !wary {
		return false
	}
	since := v.silentSince(id)
	for _, side := range base.BothSides {
		if flank := v.flank(id, side, since); v.hiddenWithin(id, side, flank) != nil || wary && v.anyWithin(id, side, flank) {
			return true
		}
	}
	return false
}

// wary reports whether word of others that fell silent with a gateway may yet come. It ends, since a flank may be blocked from this gateway alone.
// A storm that is under way has all neighbors watched, and its front would leave no flank alive to answer.
func (v *Flanks) wary(id skipplus.ID) bool {
	if v.amongFew() || !v.wordIsSlow(id) {
		return false
	}
	if n := v.Table.Neighbors.Find(id); n != nil && !n.PresumedDead() {
		return n.Doubted()
	}
	if !v.hasLost(id) {
		return false
	}
	since := v.silentSince(id)
	switch silence := v.Self.Now - since; {
	case silence >= safety.LongestVeto:
		return false
	case silence < safety.VetoLasts:
		return true
	default:
		return !v.inStorm(since) && silence < safety.HoldDeadline+safety.Stretch(safety.HoldDeadline, v.meanTrip())
	}
}

// wordIsSlow reports whether poor links or lag may keep word of a silent gateway, and of those beside it, for seconds.
func (v *Flanks) wordIsSlow(id skipplus.ID) bool {
	if v.amongPoorLinks() {
		return true
	}
	if n := v.Table.Neighbors.Find(id); n != nil && !n.PresumedDead() {
		return n.Slowed || v.lagsAlone(n) || n.Slowest() >= slowEnd
	}
	l := v.find(id)
	return l != nil && (l.narrow || l.poorWitness || v.laggards.Has(id))
}

// anyWithin reports whether any gateway may still run on one side of an id, and nearer than a distance.
func (v *Flanks) anyWithin(id skipplus.ID, side base.Side, within uint64) bool {
	for range v.known(id, side, within) {
		return true
	}
	for other := range v.unlisted.After(v.Self.Now) {
		if far := away(id, other, side); far > 0 && far < within {
			return true
		}
	}
	return false
}

// OnUnlisted follows an id that has left the last view. Its holder has only presumed it dead, and word of it may be one call away.
func (v *Flanks) OnUnlisted(id skipplus.ID) {
	if len(v.leases) > 0 && v.Table.Neighbors.Find(id) == nil && !v.hasLost(id) {
		v.unlisted.Renew(id, v.Self.Now+safety.Call(min(v.Pacer.RoundTrip(), safety.UsualRoundTrip)), maxFlanks)
	}
}

// hiddenWithin returns a hidden gateway on one side of an id, and nearer than a distance, or nil.
func (v *Flanks) hiddenWithin(id skipplus.ID, side base.Side, within uint64) *hidden {
	for i := range v.hidden {
		h := &v.hidden[i]
		if h.basis == hidesNobody || v.Self.Now >= h.until || away(id, h.ID, side) >= within {
			continue
		}
		if h.basis == onHearing || v.laggardMayTell(id) {
			return h
		}
	}
	return nil
}

// laggardMayTell reports whether a silence is so young that a laggard's word of it may still come. One that only views have shown goes by the others here.
func (v *Flanks) laggardMayTell(id skipplus.ID) bool {
	if !v.hasLost(id) {
		return v.missedLately()
	}
	return v.Self.Now < v.silentSince(id)+safety.LongestLaggingWay
}

// lossesAreYoung reports whether there are losses, and all are that young. Suspects do not count, since a starved machine always has some.
func (v *Flanks) lossesAreYoung() bool {
	losses, first := v.lossesSince(v.Self.Now - safety.LongestVeto)
	return losses > 0 && first > v.Self.Now-safety.LongestLaggingWay
}

// missedLately reports whether any neighbor's silence is that young. Laggards are missed all the time.
func (v *Flanks) missedLately() bool {
	since := v.Self.Now - safety.LongestLaggingWay
	losses, _ := v.lossesSince(since)
	missed := func(n *overlay.Neighbor) bool { return n.Doubted() && !n.Lagging() && n.Challenge().FirstAt > since }
	return losses > 0 || v.count(missed) > 0
}

// known yields the neighbors and hints on one side of an id, nearest first and up to a distance, and whether anybody misses each.
func (v *Flanks) known(id skipplus.ID, side base.Side, within uint64) iter.Seq2[wire.Pointer, bool] {
	return func(yield func(wire.Pointer, bool) bool) {
		hints, all, step := &v.Table.Hints, v.Table.Neighbors, side.Step()
		next, found := all.Search(id)
		if side == base.Left || found {
			next += step
		}
		hint, passed := hints.Beside(id, side), uint64(0)
		for hintsLeft, left := len(hints.Entries), len(all); hintsLeft+left > 0; {
			toHint, toNeighbor := within, within
			if hintsLeft > 0 {
				hint = (hint + len(hints.Entries)) % len(hints.Entries)
				toHint = away(id, hints.Entries[hint].ID, side)
			}
			if left > 0 {
				next = (next + len(all)) % len(all)
				toNeighbor = away(id, all[next].ID, side)
			}
			switch far := min(toHint, toNeighbor); {
			case far >= within:
				return
			case toNeighbor == far:
				if far > passed && !yield(all[next].Pointer, all[next].Doubted()) {
					return
				}
				next, left, passed = next+step, left-1, max(passed, far)
			default:
				if p := hints.Pointer(hints.Entries[hint]); far > passed && !yield(p, v.Table.IsShunned(p)) {
					return
				}
				hint, hintsLeft, passed = hint+step, hintsLeft-1, max(passed, far)
			}
		}
	}
}

// WantFlanks has those of a loss tried. It may be called as often as the answer is wanted.
// One that is known to run waits anyway, and its nearest flank is often the bridge, which has no room for tries.
func (v *Flanks) WantFlanks(id skipplus.ID) {
	if v.Names(id) {
		return
	}
	if !v.wanted.Has(id) {
		v.Self.RepairSoon()
	}
	v.wanted.Renew(id, v.Self.Now, maxFlanks)
}

// onFlankAnswer follows the answer to a direct try, which left about a round trip ago.
func (v *Flanks) onFlankAnswer(id skipplus.ID) {
	if v.tried.Has(id) {
		v.reached.Renew(id, v.Self.Now-v.Pacer.RoundTrip(), maxFlanks)
	}
}

// reviewFlanks sends the tries that are due.
func (v *Flanks) reviewFlanks() {
	now := v.Self.Now
	v.wanted.Keep(now-reviewEvery, now)
	v.reached.Keep(now-safety.LongestVeto, now)
	v.fallen.Keep(now-safety.LongestVeto, now)
	v.tried.Keep(now-safety.VetoLasts, now)
	v.unlisted.Keep(now, now+safety.Verdict)
	v.reviewLaggards()
	for id := range v.wanted.All() {
		v.Self.RepairBy(now + reviewEvery/2)
		for _, side := range base.BothSides {
			v.trySide(id, side)
		}
	}
}

// lagsAlone reports whether a neighbor is short of CPU, and this gateway has not lately been. Where both are, the trials allow for it.
func (v *Flanks) lagsAlone(n *overlay.Neighbor) bool {
	return n.Lagging() && v.Self.Calm() && !v.Self.Lagging()
}

// keepFlank follows a loss, which goes on bounding earlier ones.
func (v *Flanks) keepFlank(n *overlay.Neighbor) {
	if at := v.ranOnUntil(n); at > v.Self.Now-safety.LongestVeto {
		v.fallen.Renew(n.ID, at, maxFlanks)
	}
}

// noteLaggard follows a loss.
func (v *Flanks) noteLaggard(n *overlay.Neighbor) {
	if v.lagsAlone(n) {
		v.laggards.Renew(n.ID, v.Self.Now, maxFlanks)
	}
}

// heardLaggard dates its silence anew. It may have been presumed dead for its lag alone, before any block.
func (v *Flanks) heardLaggard(id skipplus.ID) {
	if !v.laggards.Has(id) {
		return
	}
	if l := v.find(id); l != nil {
		l.silentAt = v.Self.Now
	}
}

// reviewLaggards gives each a turn beyond its shadow. When a block ends, its flanks may answer while it is stalled.
func (v *Flanks) reviewLaggards() {
	now, turn := v.Self.Now, safety.LongestFade+leastGrace
	v.laggards.Keep(now-safety.LongestVeto, now+turn)
	for id, until := range v.laggards.All() {
		if len(v.hidden) > 0 && until <= now+turn-reviewEvery && v.unflanked(id) {
			v.laggards.Renew(id, now+turn, maxFlanks)
		}
	}
}

func (v *Flanks) trySide(id skipplus.ID, side base.Side) {
	flank, gap := v.flank(id, side, v.silentSince(id)), max(reviewEvery, v.Pacer.RoundTrip()/2)
	if h := v.hiddenWithin(id, side, flank); h != nil {
		v.tryFlank(h.Pointer, max(gap, leastGrace))
	} else if !v.wary(id) {
		return
	}
	left, nearest := flanksAtOnce, true
	for other, missed := range v.known(id, side, flank) {
		if nearest || !missed {
			v.tryFlank(other, gap)
		}
		if nearest = false; !missed {
			left--
		}
		if left == 0 {
			return
		}
	}
}

func (v *Flanks) tryFlank(other wire.Pointer, gap base.Time) {
	if n := v.Table.Neighbors.At(other); n != nil && !v.Port.Relays(n.Address) {
		v.Detector.Probe(n)
		return
	}
	if v.Pacer.Slowed() || v.Table.Spares(other.ID) {
		gap = max(gap, roundGap)
	}
	for id := range v.tried.After(v.Self.Now - gap) {
		if id == other.ID {
			return
		}
	}
	if v.Pacer.MaySend(v.Self.Now, pacer.Echoes) {
		v.tried.Renew(other.ID, v.Self.Now, maxFlanks)
		v.sendDirectly(other.Address, &wire.Plea{})
	}
}
