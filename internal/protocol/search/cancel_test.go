package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

func TestCanceledRequestsGetNoAnswerAndFreeTheirPlaces(t *testing.T) {
	const canceled, kept = 1, 2
	f := newFleet(t)
	g, id := f.farPair()
	// Together these are far more than may be under way.
	for range 100 {
		g.lookUpMany(id, burst, canceled)
		g.searches.Cancel(search.ByClient, func(tag uint64) bool { return tag == canceled })
	}
	g.lookUpMany(id, burst, canceled)
	g.lookUpMany(id, burst, kept)
	g.searches.Cancel(search.ByClient, func(tag uint64) bool { return tag == canceled })
	f.run(timeout + time.Second)
	if found := g.count(kept, search.Found); found != burst || len(g.answers) != burst {
		t.Errorf("%d of the %d that were kept were found, among %d answers", found, burst, len(g.answers))
	}
}
