package watch

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const centersBudget = 4096

// newCenter returns a rig with a control center's budget, whose roster has so many members at even ids.
func newCenter(t testing.TB, count int) *rig {
	var ids []skipplus.ID
	for i := range skipplus.ID(count) {
		ids = append(ids, 2*(ownID+i+1))
	}
	r := newRigWith(t, centersBudget, ids...)
	r.Expected = func(within skipplus.Range) iter.Seq[skipplus.ID] {
		from, _ := slices.BinarySearch(ids, within.From)
		to, _ := slices.BinarySearch(ids, min(within.To, ids[len(ids)-1])+1)
		return slices.Values(ids[from:to])
	}
	return r
}

// states returns the events that name no gateway, and forgets all.
func (r *rig) states() []string {
	states := slices.DeleteFunc(r.events, func(e string) bool { return e != "synced" && !strings.HasPrefix(e, "stale") })
	r.events = nil
	return states
}

// churn has a gateway join every quarter of a second, all over a center's list. Each answers only from a second later.
func (r *rig) churn(period time.Duration) {
	const every, stride = 250 * time.Millisecond, 2 * 7
	joiner := func(turn time.Duration) skipplus.ID { return 2*ownID + 3 + stride*skipplus.ID((turn-time.Hour)/every) }
	for end := r.Self.Now + period; r.Self.Now < end; r.run(every) {
		id := joiner(r.Self.Now)
		r.start(id)
		delete(r.running, id)
		r.news(id - 1)
		if r.Self.Now >= time.Hour+time.Second {
			r.running[joiner(r.Self.Now-time.Second)] = 1
		}
	}
}

func TestAWideListIsSyncedAndStaysSoWhileGatewaysKeepJoining(t *testing.T) {
	r := newCenter(t, 2000)
	r.churn(2 * time.Second)
	r.watchAll()
	r.churn(40 * time.Second)
	if states := r.states(); !slices.Equal(states, []string{"synced"}) {
		t.Errorf("got %q", states)
	}
}

func TestAWideListWaitsForEachGatewayThatWasThereAtItsStart(t *testing.T) {
	r := newCenter(t, 2000)
	late := r.listed[1900]
	delete(r.running, late)
	r.watchAll()
	r.churn(3 * time.Second)
	if states := r.states(); len(states) > 0 {
		t.Fatalf("got %q while one has not answered", states)
	}
	r.running[late] = 1
	r.churn(5 * time.Second)
	if !slices.Contains(r.events, fmt.Sprintf("up %d.1", late)) || !slices.Equal(r.states(), []string{"synced"}) {
		t.Error("it is not synced with that one")
	}
}

func TestAWideListGoesStaleOverOneGatewayThatStaysInDoubt(t *testing.T) {
	r := newCenter(t, 2000)
	r.watchAll()
	r.churn(5 * time.Second)
	mute := r.listed[1900] + 1
	r.start(mute)
	delete(r.running, mute)
	r.news(mute - 1)
	r.churn(overdueAfter + time.Second)
	if states := r.states(); !slices.Equal(states, []string{"synced", "stale " + ReasonMute}) {
		t.Errorf("got %q", states)
	}
}

// A page with a gateway on a slow machine takes seconds, and nothing else of its search is listed meanwhile.
func TestACenterGivesNoSearchMoreThanAPageWhileOthersAreSlow(t *testing.T) {
	r := newCenter(t, 30000)
	r.watchAll()
	r.stalls = func(request search.RangeRequest) bool {
		if count := len(slices.Collect(r.Expected(request.Range))); count > pageSize {
			t.Errorf("one search is for %d gateways", count)
		}
		return true
	}
	if r.run(5 * time.Second); len(r.watcher.searches.open) < 50 {
		t.Errorf("only %d pages are under way", len(r.watcher.searches.open))
	}
}

func TestThePagesOfADeadDistrictHoldUpNoOthers(t *testing.T) {
	const dead, living = 15000, 5000
	r := newCenter(t, dead+living)
	r.watchAll()
	r.stalls = func(request search.RangeRequest) bool { return request.Range.From < r.listed[dead] }
	if r.run(5 * time.Second); len(r.events) < living-pageSize {
		t.Errorf("%d of %d are up", len(r.events), living)
	}
}

func TestACenterSearchesADeadDistrictThoughNoFlankVouchesForIt(t *testing.T) {
	r := newCenter(t, 6000)
	r.watchAll()
	r.run(4 * time.Second)
	flank, dead := r.listed[999], slices.Clone(r.listed[1000:5000])
	var searched idSet
	r.stalls = func(request search.RangeRequest) bool { // Each waits for verdicts.
		searched.add(request.Range)
		return true
	}
	seen := r.surroundings(flank)
	seen.Sides[base.Right].Doubted = true
	r.frozen = map[skipplus.ID]wire.Surroundings{flank: seen}
	r.stop(dead...)
	r.news(flank)
	r.run(5 * time.Second)
	// A stretch that overlaps one of those searches waits for its end.
	if left := slices.DeleteFunc(dead, searched.contains); len(left) > pageSize {
		t.Errorf("no search is for %d of the dead", len(left))
	}
}

func TestACenterSparesItsNeighborsWhenThousandsAreSlowToAnswer(t *testing.T) {
	r := newCenter(t, 5000)
	clear(r.running)
	r.watchAll()
	relayed := 0
	for _, l := range r.run(5 * time.Second) {
		if _, is := l.message.(*wire.Relay); is {
			relayed++
		}
	}
	if most := int(6*time.Second/base.DefaultRound) * base.DefaultBudget; relayed == 0 || relayed > most {
		t.Errorf("%d questions were given to others", relayed)
	}
}

func TestACenterAsksNoMoreAtOnceThanItsSocketHoldsAndLessWhileItLags(t *testing.T) {
	for _, burden := range []int{1, 4} {
		r := newCenter(t, 10000)
		r.watchAll()
		r.run(5 * time.Second)
		r.Burden = func() int { return burden }
		r.watchAll() // All are asked again.
		const period = 400 * time.Millisecond
		total, most := 0, 0
		for range period / tick {
			sent := len(r.run(tick))
			total, most = total+sent, max(most, sent)
		}
		if share := int(centersBudget/2*period/r.Self.Round) / burden; most > 2*longestBurst || total < share*3/4 || total > share+2*longestBurst {
			t.Errorf("under a burden of %d it sent %d, and up to %d at once", burden, total, most)
		}
	}
}

func (r *rig) watchAll() {
	if err := r.watch(uint64(len(r.watcher.clients)), skipplus.WholeLine); err != nil {
		r.t.Fatal(err)
	}
}

func BenchmarkPassOverAWideList(b *testing.B) {
	r := newCenter(b, 30000)
	r.watchAll()
	r.run(10 * time.Second)
	for b.Loop() {
		r.watcher.passedAt, r.watcher.dueAt = 0, 0
		r.watcher.Advance()
	}
}
