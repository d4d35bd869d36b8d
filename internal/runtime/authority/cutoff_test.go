package authority

import (
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Without them, an old copy of the folder misses the certificates that were issued since.
func TestARevocationOfADistrictHasCutoffs(t *testing.T) {
	_, err := NewCutoffs(make([]skipplus.ID, MostCutoffs+1), 0)
	knownbug.Always(t, "n-old-copy-without-cutoffs", err)
}
