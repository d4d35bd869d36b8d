package roster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestSetsThatShareAWorkspaceGrowAsEachWouldAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var work Workspace
	var sets [4]Set
	shared := 0
	for round := range skipplus.ID(400) {
		for i, s := range sets {
			ids := []skipplus.ID{round, round + 1, round + 2}[:1+min(random.IntN(8), 2)]
			want, wantAdded := s.With(ids...)
			got, added := work.with(s, ids)
			if !got.same(want) || !slices.Equal(added, wantAdded) {
				t.Fatalf("%v added %v and gave %d ids, want %v and %d", ids, added, got.Len(), wantAdded, want.Len())
			}
			clear(ids)
			clear(added)
			if sets[i] = got; i > 0 && &got.pieces[0] == &sets[0].pieces[0] {
				shared++
			}
		}
	}
	if shared < 400 {
		t.Errorf("only %d of 1,200 results were shared", shared)
	}
}
