package census_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// exile is a part of a fleet that keeps asking about the rest.
type exile struct {
	*sim.World
	inside, rest []*sim.Node
	random       *rand.Rand
	calls        []*sim.Call
}

const askedTogether = 4

func (e *exile) ask(period time.Duration) {
	for end := e.Now() + period; e.Now() < end; e.RunFor(25 * time.Millisecond) {
		first := e.random.IntN(len(e.rest) - askedTogether)
		call := sim.LookupCall(e.rest[first].ID())
		if len(e.calls)%2 == 0 {
			call = sim.RangeCall(skipplus.Range{From: e.rest[first].ID(), To: e.rest[first+askedTogether-1].ID()})
		}
		call.Timeout, e.calls = 10*time.Second, append(e.calls, call)
		e.inside[e.random.IntN(len(e.inside))].Ask(0, call)
	}
}

func (e *exile) cutFor(period time.Duration) {
	heal := e.Partition(e.inside)
	e.ask(period)
	heal()
}

func denies(call *sim.Call) bool {
	answer := call.Answer
	return answer.Outcome == search.NotFound || answer.Outcome == search.Complete && len(answer.Members) < askedTogether
}

func TestTheMarkOutlastsAllEvidenceFromACutAndThenClears(t *testing.T) {
	for name, c := range map[string]struct {
		size int
		play func(*exile)
	}{
		"a control center": {2, func(e *exile) { e.cutFor(15 * time.Second) }},
		"a district":       {20, func(e *exile) { e.cutFor(25 * time.Second) }},
		"a cut that flaps": {3, func(e *exile) {
			for up := time.Second; up < 6*time.Second; up += time.Second {
				e.cutFor(9 * time.Second)
				e.ask(up)
			}
		}},
		"a restart during the cut": {4, func(e *exile) {
			heal := e.Partition(e.inside)
			e.ask(10 * time.Second)
			e.inside[0].Start(e.inside[1].Address())
			e.cutFor(10 * time.Second)
			heal()
		}},
		"one that is healed later": {6, func(e *exile) {
			heal := e.Block(e.inside[:1], e.rest)
			e.cutFor(15 * time.Second)
			e.ask(5 * time.Second)
			heal()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			world, nodes := converged(t, 100)
			e := &exile{World: world, inside: nodes[:c.size], rest: nodes[c.size:], random: rand.New(rand.NewPCG(*seed, 0))}
			c.play(e)
			for end := e.Now() + time.Minute; !e.Settled() && e.Now() < end; {
				e.ask(100 * time.Millisecond)
			}
			clearBy := e.Now() + 4*time.Second
			e.ask(6 * time.Second)
			e.Await(e.calls...)
			e.checkMarks(t, clearBy)
		})
	}
}

// checkMarks wants every origin to mark all its denials from its first mark on, and no request that began after clearBy.
func (e *exile) checkMarks(t *testing.T, clearBy time.Duration) {
	t.Helper()
	markedAt := map[*sim.Node]time.Duration{}
	for _, call := range e.calls {
		if at, marked := markedAt[call.Origin]; call.Answer.Partitioned && (!marked || call.Ended < at) {
			markedAt[call.Origin] = call.Ended
		}
	}
	for _, call := range e.calls {
		at, marked := markedAt[call.Origin]
		if marked && call.Ended > at && denies(call) && !call.Answer.Partitioned || call.Began > clearBy && call.Answer.Partitioned {
			t.Fatalf("%v, marked since %v, asked for %v from %v to %v: %+v", call.Origin.ID(), at, call.Range, call.Began, call.Ended, call.Answer)
		}
	}
	if len(markedAt) != len(e.inside) {
		t.Errorf("only %d have marked an answer", len(markedAt))
	}
}
