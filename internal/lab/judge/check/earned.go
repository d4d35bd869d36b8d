package check

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The sides of an id on the line.
const (
	below = iota
	above
)

// recentWitnesses is how many are tried before the whole fleet is searched. Each side of a partition needs its own.
const recentWitnesses = 8

// unearned is P8's first sentence: it says why a gateway had no right to answer not-found, whatever
// became of the target. Like the rest of the checker, it asks only what may have been so.
func (j *requestJudge) unearned(origin int32, target skipplus.ID, during span, stretch scenario.Stretch) (reason string) {
	l := &j.lives[origin]
	switch {
	case !l.awake.cover(during):
		return ""
	case !l.acknowledged.touch(during):
		return "by a gateway that had not joined"
	case !l.neighbored[below].touch(during) && !l.neighbored[above].touch(during):
		return "by a gateway with no neighbor"
	case j.hasWitness(below, origin, target, during) && j.hasWitness(above, origin, target, during):
		return ""
	case j.surelyAlone(origin, during, stretch) && !j.inUpheaval(origin, during, stretch):
		return "by a gateway that could not tell the others' outage from its own"
	case j.heardLately(origin, target, during, stretch):
		return "with nobody left on one side of it to vouch, and too soon for a verdict on the silence"
	}
	return ""
}

// surelyAlone reports whether an origin can have heard nobody, not even by a datagram that was already on its way.
func (c *checker) surelyAlone(origin int32, during span, stretch scenario.Stretch) bool {
	longest := func(gateway int32) time.Duration {
		link := c.links.PathAt(int(gateway), during.from).Own
		return link.Delay + link.Jitter
	}
	for other := range int32(len(c.ids)) {
		sent := span{during.from - max(stretch.Of(scenario.AssumedRoundTrip)/2, longest(origin)+longest(other)), during.to}
		if other != origin && c.lives[other].mayHaveRun(sent) && !c.surelyParted(origin, other, sent) {
			return false
		}
	}
	return true
}

// beforeFade is a request's time up to a fade's length before its answer. Silence that began
// later may yet turn out to be a fade, so no verdict can rest on it.
func beforeFade(during span) span {
	return span{min(during.from, during.to-longestFade), during.to - longestFade}
}

// heardLately reports whether a target had been silent for less than a fade, and had said no goodbye.
// One that might have been denied even before its silence does not count.
func (c *checker) heardLately(origin int32, id skipplus.ID, during span, stretch scenario.Stretch) bool {
	target, inFleet := c.places[id]
	l, before := &c.lives[target], beforeFade(during)
	silence := span{before.to, during.to}
	return inFleet && l.findable(before) && c.reachable(origin, target, before) && !l.goodbyes.touch(silence) && !l.fadedOut(silence) &&
		c.excuseDenial(origin, target, before, stretch) == "" && !c.inUpheaval(origin, during, stretch)
}

// deniedTooSoon reports whether a target that lives on, paused or across a partition, was denied before that could be told from a fade.
func (c *checker) deniedTooSoon(origin, target int32, during span, stretch scenario.Stretch) bool {
	l, before := &c.lives[target], beforeFade(during)
	since := span{before.from, during.to}
	if !l.findable(before) || !l.acknowledged.cover(since) || !l.watched.cover(since) || c.partitioned(origin, target, before) || l.fadedOut(span{before.to, during.to}) {
		return false
	}
	// A block may have begun its silence toward a witness, and the pause or partition then have taken its last way there.
	blocked := slices.ContainsFunc(l.blocks, func(k *cut) bool { return k.covers(instant(before.to)) }) && c.outlastsFade(origin, target, during)
	return !blocked && !l.shaken.touch(since) && c.excuseDenial(origin, target, before, stretch) == "" && !c.inUpheaval(origin, since, stretch)
}

// outlastsFade reports whether the pause or partition that a request met lasted longer than a fade in the end.
func (c *checker) outlastsFade(origin, target int32, during span) bool {
	awake := c.lives[target].awake
	if pausedAt := awake.lastFrom(during.to).to; pausedAt <= during.to && !awake.touch(span{pausedAt + 1, pausedAt + longestFade}) {
		return true
	}
	return slices.ContainsFunc(c.partitions, func(k *cut) bool {
		return k.touches(during) && k.parts(origin, target) && k.to-k.from > longestFade
	})
}

// fadedOut reports whether a gateway was silent throughout, since a fade ran into its pause or crash.
func (l *life) fadedOut(during span) bool {
	return slices.ContainsFunc(l.fades, func(fade span) bool {
		return fade.from <= during.from && fade.to > during.from && !l.awake.touch(span{min(fade.to, during.to), during.to})
	})
}

// hasWitness reports whether anyone could have given the origin fresh word of one side of the
// target: a gateway on that side, or one that knew of none there and so stood at the end of the line.
func (j *requestJudge) hasWitness(side int, origin int32, target skipplus.ID, during span) bool {
	vouches := func(witness int32) bool {
		id, l := j.ids[witness], &j.lives[witness]
		placed := id != target && (id > target) == (side == above) || !l.neighbored[side].cover(during) || !l.watched.cover(during)
		return placed && l.mayHaveRun(during) && !j.surelyParted(origin, witness, during)
	}
	recent := &j.witnesses[side]
	if slices.ContainsFunc(*recent, vouches) {
		return true
	}
	// From the end of the line inward, since the outermost witness serves for every target.
	for step := range int32(len(j.ids)) {
		witness := [...]int32{below: step, above: int32(len(j.ids)) - 1 - step}[side]
		if vouches(witness) {
			*recent = slices.Insert((*recent)[:min(len(*recent), recentWitnesses-1)], 0, witness)
			return true
		}
	}
	return false
}
