package detector_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestANeighborOnAJammedChannelIsTriedSeldomUntilItHasLongBeenSilent(t *testing.T) {
	for name, c := range map[string]struct {
		said   wire.Sync
		seldom bool
	}{
		"fragile and lossy": {wire.Sync{Fragile: true, Loss: 30}, true},
		"only fragile":      {wire.Sync{Fragile: true}, false},
		"only lossy":        {wire.Sync{Loss: 30}, false},
	} {
		o := newObserver(t)
		n := o.Table.Neighbors[3]
		o.sync(n, c.said)
		o.silence(n)
		if o.run(5 * time.Second); (n.Challenge().Tries <= 2) != c.seldom {
			t.Errorf("%s: %d tries", name, n.Challenge().Tries)
		}
		if o.run(25 * time.Second); o.Table.Neighbors.Find(n.ID) != nil {
			t.Errorf("%s: no verdict after %d tries", name, n.Challenge().Tries)
		}
	}
}
