package authority

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Without them, an old copy of the folder misses the certificates that were issued since.
func TestARevocationOfADistrictHasCutoffsWhileThereIsRoom(t *testing.T) {
	district := make([]skipplus.ID, 6400)
	if cutoffs, err := NewCutoffs(district, 0); err != nil || len(cutoffs.Numbers) != 2*len(district) {
		t.Errorf("got %d numbers, %v", len(cutoffs.Numbers), err)
	}
	if _, err := NewCutoffs(district, roomForCutoffs-len(district)); err == nil {
		t.Error("they take the room of revocations by number")
	}
}
