package fernmoor

import (
	"context"
	"errors"
	"iter"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPageThatHasBegunLeavesTimeForItsWay(t *testing.T) {
	const enough, limit = 5 * time.Second, 10 * time.Second
	for firstAfter, want := range map[time.Duration]time.Duration{time.Second: enough, 7 * time.Second: 7 * time.Second, time.Hour: limit} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			began := time.Now()
			results, err := collect(ctx, []ID{1, 2, 3}, began.Add(enough), func(ctx context.Context) iter.Seq2[Result, error] {
				return func(yield func(Result, error) bool) {
					for first, more := time.After(firstAfter), yield(Result{ID: 2}, nil); more; {
						select {
						case <-first:
							more = yield(Result{ID: 1}, nil)
						case <-ctx.Done():
							more = yield(Result{}, ended(ctx))
						}
					}
				}
			})
			_, begun := results[1]
			if time.Since(began) != want || begun != (want < limit) || begun && err != nil || !begun && !errors.As(err, new(*RetryError)) {
				t.Errorf("first after %s: got %v, %v after %s", firstAfter, results, err, time.Since(began))
			}
		})
	}
}
