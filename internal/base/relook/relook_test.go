package relook

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// goneAfter returns how long it takes until all of so many downs that are due now may come out, up to a minute.
func goneAfter(sources []*Source, ids uint64) time.Duration {
	dueAt, out := time.Now(), map[[2]uint64]bool{}
	for ; time.Since(dueAt) < time.Minute; time.Sleep(100 * time.Millisecond) {
		synctest.Wait()
		for i, s := range sources {
			for id := range ids {
				if key := [2]uint64{uint64(i), id}; !out[key] && s.Gone(id, dueAt) {
					out[key] = true
				}
			}
		}
		if len(out) == len(sources)*int(ids) {
			break
		}
	}
	took := time.Since(dueAt)
	time.Sleep(longestWait)
	return took
}

func TestADownWaitsForItsLookup(t *testing.T) {
	const quick = 150 * time.Millisecond
	for name, test := range map[string]struct {
		ids             uint64
		takes, foundFor time.Duration
		least, most     time.Duration
		mostLookups     int64
		unlisted        bool
	}{
		"gone":              {ids: 3, takes: quick, least: quick, most: 2 * quick, mostLookups: 3},
		"in a fade":         {ids: 3, takes: 2 * time.Second, least: 2 * time.Second, most: 2*time.Second + quick, mostLookups: 3},
		"never answered":    {ids: 3, takes: time.Hour, least: longestWait, most: longestWait + quick, mostLookups: 3},
		"found slowly":      {ids: 1, takes: 6 * time.Second, foundFor: 20 * time.Second, least: 20 * time.Second, most: 28 * time.Second, mostLookups: 4},
		"a refused crowd":   {ids: 2000, takes: time.Hour, least: longestWait, most: longestWait + quick, mostLookups: 3 * maxUnderWay},
		"an unlisted crowd": {ids: 2000, takes: quick, unlisted: true, least: Patience, most: Patience + quick, mostLookups: 21 * maxUnderWay},
		"back for a while":  {ids: 1, takes: quick, foundFor: 20 * time.Second, least: 20 * time.Second, most: 22 * time.Second, mostLookups: 20},
		"a whole district":  {ids: 2000, takes: quick, least: quick, most: time.Second, mostLookups: 5 * maxUnderWay},
	} {
		synctest.Test(t, func(t *testing.T) {
			var lookups atomic.Int64
			began, looks := time.Now(), new(Looks)
			finds := func(ctx context.Context, _ uint64) bool {
				lookups.Add(1)
				select {
				case <-ctx.Done():
				case <-time.After(test.takes):
				}
				return time.Since(began) < test.foundFor
			}
			lists := func(ctx context.Context, from, to uint64, _ int) (Page, bool) {
				return Page{UpTo: to}, !test.unlisted && !finds(ctx, from) && ctx.Err() == nil
			}
			source := Source{Looks: looks, Now: time.Now, Finds: finds, Lists: lists}
			sources := []*Source{new(source), new(source)}
			if took := goneAfter(sources, test.ids); took < test.least || took > test.most || lookups.Load() > test.mostLookups {
				t.Errorf("%s: after %s and %d lookups", name, took, lookups.Load())
			}
		})
	}
}

func TestLookupsThatAreAnsweredWithinFourSecondsHoldNoDownForLonger(t *testing.T) {
	for _, ids := range []uint64{1, maxUnderWay + 1, 3 * maxUnderWay, 500} {
		for takes := Patience / 20; takes <= Patience; takes += Patience / 20 {
			synctest.Test(t, func(t *testing.T) {
				s := &Source{Looks: new(Looks), Now: time.Now, Finds: func(context.Context, uint64) bool { time.Sleep(takes); return false }}
				if took := goneAfter([]*Source{s}, ids); took > Patience+150*time.Millisecond {
					t.Errorf("%d lookups of %s: after %s", ids, takes, took)
				}
			})
		}
	}
}

func TestNoneOfACrowdThatReturnedInAFadeIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, fade = 2000, 3 * time.Second
		dueAt := time.Now()
		s := Source{Looks: new(Looks), Now: time.Now, Finds: func(context.Context, uint64) bool {
			time.Sleep(time.Until(dueAt.Add(fade)))
			return true
		}}
		defer time.Sleep(Patience)
		for ; time.Since(dueAt) < fade+Patience; time.Sleep(100 * time.Millisecond) {
			synctest.Wait()
			for id := range uint64(crowd) {
				if s.Gone(id, dueAt) {
					t.Fatalf("%d is gone after %s", id, time.Since(dueAt))
				}
			}
		}
	})
}

func TestAPageDeniesOnlyThoseThatItCoversAndLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, back, pageEnd = 2000, 500, 1000
		s := Source{Looks: new(Looks), Now: time.Now}
		s.Finds = func(ctx context.Context, _ uint64) bool { <-ctx.Done(); return false }
		s.Lists = func(context.Context, uint64, uint64, int) (Page, bool) { return Page{[]uint64{back}, pageEnd}, true }
		defer time.Sleep(longestWait)
		dueAt, gone := time.Now(), map[uint64]bool{}
		for ; time.Since(dueAt) < time.Second; time.Sleep(100 * time.Millisecond) {
			for id := range uint64(crowd) {
				gone[id] = gone[id] || s.Gone(id, dueAt)
			}
		}
		if !gone[back+1] || !gone[pageEnd] || gone[back] || gone[pageEnd+1] || s.Gone(pageEnd, time.Now()) {
			t.Errorf("around the running %t and %t, and around the end %t and %t", gone[back], gone[back+1], gone[pageEnd], gone[pageEnd+1])
		}
	})
}

func TestAReaderThatIsBehindGetsNoLookup(t *testing.T) {
	if s := (Source{Looks: new(Looks), Now: time.Now}); !s.Gone(1, time.Now().Add(-2*tooLate)) {
		t.Error("it is held back")
	}
}

// A watch that is stale, or whose reader is behind, does not ask meanwhile.
func TestADownComesHoweverLongAfterItsGatewayWasLastFound(t *testing.T) {
	for pause := time.Duration(0); pause < 4*Patience; pause += time.Second / 2 {
		synctest.Test(t, func(t *testing.T) {
			dueAt := time.Now()
			s := Source{Looks: new(Looks), Now: time.Now, Finds: func(context.Context, uint64) bool { return time.Since(dueAt) == 0 }}
			s.Gone(1, dueAt)
			synctest.Wait()
			time.Sleep(pause)
			for ; !s.Gone(1, dueAt); time.Sleep(100 * time.Millisecond) {
				if time.Since(dueAt) > pause+2*foundEvery {
					t.Fatalf("after a pause of %s, it is held back", pause)
				}
			}
		})
	}
}
