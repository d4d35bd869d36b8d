package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

// Relayed probes filled the pair's budget, so word of some members crossed only after their verdicts.
func TestALoadedDistrictThatKeepsOneHealthyPairIsNotDeniedAsItsBlockBegins(t *testing.T) {
	const size, members, period = 120, 14, 4 * time.Second
	t.Parallel()
	for seed := uint64(17); seed <= 22; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, nodes := newFleet(t, Settings{Seed: seed}, size)
			f.must(f.Converge(nodes))
			district := nodes[3*seed:][:members]
			rest, inner := except(nodes, district...), district[0]
			far := neighborsOf(inner, rest)
			f.cut(district[1:], rest)
			f.cut(district[:1], except(rest, far[len(far)-1]))
			var calls []*Call
			for i, member := range district {
				calls = append(calls, f.schedule(period, 20, rest[5*i:], *LookupCall(member.ID()))...)
			}
			f.scan(period, rest, district, members)
			if i := slices.IndexFunc(f.finish(calls), func(c *Call) bool { return c.Answer.Outcome == search.NotFound }); i >= 0 {
				t.Errorf("%v was denied", calls[i].Range.From)
			}
		})
	}
}
