package fernmoor

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/batch"
)

// Lookups yields a result for each id, in the order in which they are answered.
// It goes as fast as the budget allows while leaving room for other requests, and
// waits for a slow caller. If the context ends first, it yields that as its last error.
func (g *Gateway) Lookups(ctx context.Context, b Batch) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		if err := cmp.Or(b.Check(), ended(ctx)); err != nil {
			yield(Result{}, err)
			return
		}
		began, status := time.Now(), g.node().Status()
		plan := batch.New(b.IDs, 0, status)
		// The node answers under its mutex, so there is room for all that can be under way.
		flying := flight{g, make(chan reply, min(len(b.IDs), batch.MaxInFlight)), map[ID]uint64{}, directory.MaxAgeOf(ctx)}
		defer flying.cancel()
		rounds := time.NewTicker(status.Round)
		defer rounds.Stop()
		flying.start(plan.Round(0, status), cmp.Or(b.Timeout, timeoutOf(ctx)))
		for !plan.Done() {
			select {
			case <-rounds.C:
				flying.start(plan.Round(time.Since(began), g.node().Status()), cmp.Or(b.Timeout, timeoutOf(ctx)))
			case r := <-flying.replies:
				delete(flying.tags, r.request.ID)
				for result := range plan.Answer(r.request, *r.answer) {
					if !yield(resultOf(result, b.Profiles), nil) {
						return
					}
				}
			case <-ctx.Done():
				yield(Result{}, ended(ctx))
				return
			}
		}
	}
}

type reply struct {
	request batch.Request
	answer  *search.Answer
}

// flight is the lookups that a batch has under way.
type flight struct {
	gateway *Gateway
	replies chan reply
	tags    map[ID]uint64
	maxAge  time.Duration
}

func (f flight) start(requests []batch.Request, timeout time.Duration) {
	lookups := make([]search.LookupRequest, len(requests))
	for i, request := range requests {
		lookups[i] = search.LookupRequest{ID: request.ID, Timeout: timeout, MaxAge: f.maxAge}
	}
	for i, tag := range f.gateway.node().Lookups(lookups, func(i int, answer search.Answer) { f.replies <- reply{requests[i], &answer} }) {
		f.tags[requests[i].ID] = tag
	}
}

func (f flight) cancel() {
	if len(f.tags) > 0 {
		f.gateway.node().Cancel(slices.Collect(maps.Values(f.tags))...)
	}
}

func resultOf(result batch.Result, withProfile bool) Result {
	if !withProfile {
		result.Profile = nil
	}
	found := foundOf(result.Answer)
	return Result{ID: result.ID, Err: cmp.Or(errorOf(result.Answer), found.Contested()), Gateway: found.Gateway, Caveats: found.Caveats}
}
