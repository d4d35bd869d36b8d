package check

import (
	"slices"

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
func (j *requestJudge) unearned(origin int32, target skipplus.ID, during span) (reason string) {
	l := &j.lives[origin]
	switch {
	case !l.awake.cover(during):
		return ""
	case !l.acknowledged.touch(during):
		return "by a gateway that had not joined"
	case !l.neighbored[below].touch(during) && !l.neighbored[above].touch(during):
		return "by a gateway with no neighbor"
	case !j.hasWitness(below, origin, target, during):
		return "with no gateway below it to vouch for the gap"
	case !j.hasWitness(above, origin, target, during):
		return "with no gateway above it to vouch for the gap"
	}
	return ""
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
