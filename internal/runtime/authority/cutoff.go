package authority

import (
	"fmt"
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// roomForCutoffs leaves the other half of a fleet's register to revocations by number, which every release heeds.
const roomForCutoffs = register.MaxWritten / 2

func now() credential.Second {
	return credential.Second(min(max(time.Now().Unix(), 0), math.MaxUint32-1))
}

// Cutoffs end what any copy of this authority has issued for some ids so far.
type Cutoffs struct {
	Numbers []credential.Number
	// From is when a spare that any copy enrolls outlasts them.
	From time.Time
}

// NewCutoffs fails if a fleet with so many revocations has no room for them.
func NewCutoffs(ids []skipplus.ID, revocations int) (cutoffs Cutoffs, err error) {
	if revocations+len(ids)*len(credential.Cutoff{}.Numbers()) > roomForCutoffs {
		return Cutoffs{}, fmt.Errorf("a fleet takes no cutoffs beyond %d revocations", roomForCutoffs)
	}
	before := now() + 1
	for _, id := range ids {
		numbers := credential.Cutoff{ID: id, Before: before}.Numbers()
		cutoffs.Numbers = append(cutoffs.Numbers, numbers[:]...)
	}
	cutoffs.From = time.Unix(int64(before), 0)
	return cutoffs, nil
}
