package fernmoor

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/batch"
)

// MaxBatch is the most ids in one [Batch].
const MaxBatch = 65536

// Batch is many lookups.
type Batch struct {
	// IDs may be in any order. One that is repeated is answered once.
	IDs []ID
	// Profiles asks for each gateway's profile too.
	Profiles bool
	// Timeout bounds each of up to three tries for an id, not the batch. By default a try has all
	// the time until the context's deadline, or [DefaultTimeout] if there is none.
	Timeout time.Duration
}

// Check reports whether the batch is within the limits.
func (b Batch) Check() error {
	switch {
	case len(b.IDs) > MaxBatch:
		return invalid.Errorf("a batch of %d ids is larger than the limit of %d: split it", len(b.IDs), MaxBatch)
	case b.Timeout < 0 || b.Timeout > MaxTimeout:
		return invalid.Errorf("timeout %s is not from 0 to %s", b.Timeout, MaxTimeout)
	}
	return nil
}

// Result is the answer for one id of a batch.
type Result struct {
	ID ID
	// Err is nil if the gateway was found, and else [ErrNotFound] or a [*RetryError] such as [ErrConflict].
	Err error
	// Gateway ran at its address at some moment between the start of the batch and this result.
	Gateway Record
	Caveats
}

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
		flying := flight{g, make(chan reply, min(len(b.IDs), batch.MaxInFlight)), map[ID]uint64{}}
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
}

func (f flight) start(requests []batch.Request, timeout time.Duration) {
	for _, request := range requests {
		done := func(answer search.Answer) { f.replies <- reply{request, &answer} }
		f.tags[request.ID] = f.gateway.node().Lookup(search.LookupRequest{ID: request.ID, Timeout: timeout}, done)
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
