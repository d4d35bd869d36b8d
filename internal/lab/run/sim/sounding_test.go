package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestAfterALongCalmOnlyThoseOnASharedChannelHaveACeiling(t *testing.T) {
	const members, others, ceiling = 30, 45, 16_000
	t.Parallel()
	f, channel := fleet{NewWorld(Settings{Seed: 1}), t}, new(Channel)
	for i := range members + others {
		if id := skipplus.ID((i + 1) * idSpacing); i < members {
			f.AddOn(channel, id, FieldLink)
		} else {
			f.Add(id, FieldLink)
		}
	}
	nodes := slices.Clone(f.Nodes())
	f.must(f.Converge(nodes))
	f.RunFor(70 * time.Minute)
	held := func(nodes []*Node) int {
		return len(slices.DeleteFunc(nodes, func(n *Node) bool { return n.Status().Link.Rate > ceiling }))
	}
	if sharing, alone := held(nodes[:members]), held(nodes[members:]); sharing < members*3/4 || alone > 0 {
		t.Errorf("%d of %d on the channel have one, and %d others", sharing, members, alone)
	}
}
