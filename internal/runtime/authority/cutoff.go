package authority

import (
	"fmt"
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// MostCutoffs are made at once, since each triples what a gateway with an empty disk must fetch and check for an id.
	// See journal/authority-list.md.
	MostCutoffs = 100
	// roomForCutoffs leaves the other half of a fleet's register to revocations by number, which every release heeds.
	roomForCutoffs = register.MaxWritten / 2
)

func now() credential.Second {
	return credential.Second(min(max(time.Now().Unix(), 0), math.MaxUint32-1))
}

// Cutoffs end what any copy of this authority has issued for some ids so far.
type Cutoffs struct {
	Numbers []credential.Number
	// From is when a spare that any copy enrolls outlasts them.
	From time.Time
}

// NewCutoffs returns none, and says why, if they are too many for a fleet with so many revocations.
func NewCutoffs(ids []skipplus.ID, revocations int) (cutoffs Cutoffs, err error) {
	switch {
	case len(ids) > MostCutoffs:
		return Cutoffs{}, fmt.Errorf("one command has cutoffs for up to %d ids", MostCutoffs)
	case revocations >= roomForCutoffs:
		return Cutoffs{}, fmt.Errorf("a fleet with %d revocations takes no more cutoffs", roomForCutoffs)
	}
	before := now() + 1
	for _, id := range ids {
		numbers := credential.Cutoff{ID: id, Before: before}.Numbers()
		cutoffs.Numbers = append(cutoffs.Numbers, numbers[:]...)
	}
	cutoffs.From = time.Unix(int64(before), 0)
	return cutoffs, nil
}
