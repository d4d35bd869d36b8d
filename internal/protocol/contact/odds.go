package contact

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// odds order the challenges.
type odds uint8

const (
	likely odds = iota
	doubtful
	rumored
)

func (c *Contacts) oddsOf(k *candidate) odds {
	switch {
	case !c.unlikely(k):
		return likely
	case k.duty == rumor:
		return rumored
	}
	return doubtful
}

// unlikely candidates wait for all other repair. After a storm there are hundreds, and nearly all are dead.
func (c *Contacts) unlikely(k *candidate) bool {
	return c.detector.Doubting() && !k.member && (k.duty == rumor || k.duty == hearsay && k.challenge.Open())
}

// promising candidates may yet change the stable set.
func (c *Contacts) promising(k *candidate) bool {
	return !k.leaving() && (k.duty == held || k.duty == hearsay && k.challenge.Tries <= base.BriefTries && !c.forsaken(k))
}

// Wanting reports whether a candidate may yet become a neighbor here, and is not just being screened for another.
func (c *Contacts) Wanting() bool {
	return slices.ContainsFunc(c.candidates.active, func(k *candidate) bool { return c.promising(k) && c.table.Rule().Wants(k.ID, k.bits) })
}

// Despairing reports whether a gateway that was referred, and belongs among the neighbors, has been silent for so long that it is no longer waited for.
func Despairing(c *Contacts) bool {
	return slices.ContainsFunc(c.candidates.active, func(k *candidate) bool {
		return k.duty == hearsay && k.challenged() && !c.promising(k) && c.table.Rule().Wants(k.ID, k.bits)
	})
}

// forsaken candidates are unlikely, and in no neighbor's view.
func (c *Contacts) forsaken(k *candidate) bool {
	return c.unlikely(k) && len(c.table.Hints.WithID(k.ID)) == 0
}
