package cost

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A storm takes one gateway in stormOneIn.
const stormOneIn = 5

// calm pauses, and then measures a fleet that has only its requests to answer.
func (a *agents) calm(ctx context.Context, pause time.Duration, requests []scenario.Request) (Window, error) {
	if err := fleet.Sleep(ctx, pause); err != nil {
		return Window{}, err
	}
	return a.window(ctx, func(w *Window) error { return a.play(ctx, w, requests, nil) })
}

// storm cuts the power of a stretch in the middle of the line, and restores it half way through the requests.
func (a *agents) storm(ctx context.Context, requests []scenario.Request, length time.Duration) (Window, error) {
	ids := slices.Sorted(maps.Keys(a.running))
	district := ids[len(ids)/2:][:len(ids)/stormOneIn]
	for _, id := range district {
		victim := a.running[id]
		delete(a.running, id)
		if err := victim.Stop(false); err != nil {
			return Window{}, err
		}
	}
	half, _ := slices.BinarySearchFunc(requests, length/2, func(r scenario.Request, at time.Duration) int { return cmp.Compare(r.At, at) })
	return a.window(ctx, func(w *Window) error {
		if err := a.play(ctx, w, requests[:half], district); err != nil {
			return err
		}
		for _, id := range district {
			if err := a.launch(ctx, id, ids[0]); err != nil {
				return err
			}
		}
		return a.play(ctx, w, requests[half:], district)
	})
}

// play sends each request once and on schedule, unless its origin is off. Only the unsteady may be missing from an answer.
func (a *agents) play(ctx context.Context, w *Window, requests []scenario.Request, unsteady []skipplus.ID) (wrong error) {
	var pending sync.WaitGroup
	var counting sync.Mutex
	began := time.Now()
	for _, r := range requests {
		if fleet.Sleep(ctx, r.At-requests[0].At-time.Since(began)) != nil {
			break
		}
		if a.running[r.Origin] == nil {
			continue
		}
		pending.Add(1)
		a.running[r.Origin].Ask(attemptAt(r, func(answer search.Answer, failure error) {
			defer pending.Done()
			counting.Lock()
			defer counting.Unlock()
			switch {
			case failure != nil || answer.Outcome == search.Retry:
				w.Refused++
			case a.truthful(r.Range, answer, unsteady):
				w.Answered++
			default:
				wrong = fmt.Errorf("%w about %s to %s: %s %v %v", ErrWrong, r.Range.From, r.Range.To, answer.Outcome, answer.Gateway, answer.Members)
			}
		}))
	}
	pending.Wait()
	w.AgentSeconds += time.Since(began).Seconds() * float64(len(a.running))
	return wrong
}

func attemptAt(r scenario.Request, done func(search.Answer, error)) instance.Attempt {
	return instance.Attempt{
		Ask: record.Ask{Range: r.Range, Timeout: gateway.DefaultTimeout}, IsRange: r.IsRange, Due: time.Now().Add(gateway.DefaultTimeout), Done: done,
	}
}

// truthful reports whether a definite answer lists only those who run, and all of them but the unsteady.
func (a *agents) truthful(asked skipplus.Range, answer search.Answer, unsteady []skipplus.ID) bool {
	listed := answer.Members
	if answer.Outcome == search.Found {
		listed = []wire.Pointer{answer.Gateway}
	}
	if answer.More {
		asked.To = answer.Next - 1
	}
	for id, address := range a.addresses {
		if asked.Contains(id) && !slices.Contains(listed, wire.Pointer{ID: id, Address: address}) && !slices.Contains(unsteady, id) {
			return false
		}
	}
	return !slices.ContainsFunc(listed, func(p wire.Pointer) bool {
		return !asked.Contains(p.ID) || a.running[p.ID] == nil || a.addresses[p.ID] != p.Address
	})
}
