package sim

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

func TestAGatewayGoesOnSavingItsPeers(t *testing.T) {
	f, nodes := newFleet(t, Settings{Seed: 1}, 3)
	f.must(f.Converge(nodes[:2]))
	nodes[2].Start(nodes[0].Address())
	f.RunFor(2 * recorder.LastSavePause)
	if saved := nodes[0].Disk(); !slices.Contains(saved, nodes[2].Pointer()) {
		t.Errorf("its disk has %v, and lacks the neighbor that came after the first save", saved)
	}
}
