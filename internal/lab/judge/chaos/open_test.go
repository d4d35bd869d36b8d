package chaos

import (
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

func TestRepairAndWatchesKeepTheirBounds(t *testing.T) {
	for name, c := range map[string]struct {
		bug   string
		kind  Kind
		borne []Kind
	}{
		"watched-fleet-at-rest":    {"n-watched-fleet-is-not-idle", BrokenRepair, nil},
		"garbage-on-small-budgets": {"r061-repair-misses-its-bound", BrokenRepair, nil},
		"watch-stays-stale":        {"r068-watch-stays-stale", StaleWatch, []Kind{Refusal}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Sometimes(t, c.bug, only(t, readScript(t, "testdata/open/"+name+".txt").Run(Log{}), c.kind, c.borne...))
		})
	}
}
