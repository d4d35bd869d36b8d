package overlay

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestNewsOfAJoinerGathersAndIsConfirmedButNewsOfAMemberGoesAtOnce(t *testing.T) {
	const own = 10_000
	for _, joining := range [...]bool{false, true} {
		f := newFixture(own)
		f.self.Listed = 1000
		for id := skipplus.ID(own + 10); id < 2*own; id += 10 {
			f.add(id)
		}
		for _, n := range f.Neighbors {
			n.edge = current
			f.syncTo(n.ID, 1000)
			n.TellAt = base.Never
		}
		next := f.Adjacent(base.Right)
		f.add(own + 5)
		f.Adjacent(base.Right).Joining = joining
		f.PublishView()
		if waits := next.TellAt - f.self.Now; waits > 0 != joining || waits > f.UntoldFor() || !f.HasNews(next) {
			t.Errorf("joining: %v, and the news waits %v of %v, confirmed: %v", joining, waits, f.UntoldFor(), f.HasNews(next))
		}
	}
}
