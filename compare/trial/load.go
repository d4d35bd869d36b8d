package trial

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	lookupDeadline = 10 * time.Second
	probeGap       = 20 * time.Millisecond
	// streakLength lookups in a row, five seconds' worth, show that a fleet works.
	streakLength = 250
	askers       = 64
	// Each follower asks for one dead node, again and again.
	followers   = 100
	followPause = 100 * time.Millisecond
)

// pairs draws who asks for whom.
type pairs func() (from, target int)

// pairsWhere draws evenly from the pairs of different nodes that pass the test.
func (t *trial) pairsWhere(test func(from, target int) bool) pairs {
	return func() (int, int) {
		for {
			if from, target := rand.IntN(t.nodes), rand.IntN(t.nodes); from != target && test(from, target) {
				return from, target
			}
		}
	}
}

// outcome is how a lookup ended.
type outcome int

const (
	unanswered outcome = iota
	found
	absent
)

// sample is one lookup. Its times count from the start of the probe.
type sample struct {
	began, ended time.Duration
	outcome      outcome
}

// ask makes one lookup and checks the answer.
func (t *trial) ask(ctx context.Context, from, target int) outcome {
	switch address, err := t.system.Lookup(ctx, from, target); {
	case err == nil && address == Address(target):
		return found
	case err == nil:
		t.wrong.Add(1)
	case errors.Is(err, ErrAbsent) && ctx.Err() == nil: // libp2p also says so when it has run out of time.
		return absent
	}
	return unanswered
}

func (t *trial) askOnce(from, target int) outcome {
	ctx, cancel := context.WithTimeout(context.Background(), lookupDeadline)
	defer cancel()
	return t.ask(ctx, from, target)
}

// followUntilAbsent has each follower repeat its lookup until it hears that the target is not there.
func (t *trial) followUntilAbsent(draw pairs, limit time.Duration) Verdicts {
	return follow(limit, func() func() bool {
		from, target := draw()
		return func() bool { return t.askOnce(from, target) == absent }
	})
}

// follow has each follower draw a question, and repeat that until it has its answer.
func follow(limit time.Duration, draw func() (answered func() bool)) Verdicts {
	var running sync.WaitGroup
	start, waits := time.Now(), make([]time.Duration, followers)
	for i := range waits {
		running.Go(func() {
			for answered := draw(); !answered() && time.Since(start) <= limit; {
				time.Sleep(followPause)
			}
			waits[i] = time.Since(start)
		})
	}
	running.Wait()
	slices.Sort(waits)
	told, _ := slices.BinarySearch(waits, limit+1)
	secondsAt := func(rank int) *float64 {
		if rank > told {
			return nil
		}
		return new(waits[rank-1].Seconds())
	}
	return Verdicts{Followers: followers, Told: told, FirstS: secondsAt(1), MedianS: secondsAt(followers / 2), LastS: secondsAt(followers)}
}

// probe starts a lookup every probeGap, however slow the earlier ones are,
// until the limit or until enough, which may be nil, is content.
func (t *trial) probe(draw pairs, limit time.Duration, enough func(samples) bool) samples {
	var (
		mutex   sync.Mutex
		pending sync.WaitGroup
		taken   samples
	)
	start := time.Now()
	for i, done := 0, false; !done && time.Duration(i)*probeGap < limit; i++ {
		time.Sleep(time.Until(start.Add(time.Duration(i) * probeGap)))
		mutex.Lock()
		taken = append(taken, sample{})
		done = enough != nil && enough(taken)
		mutex.Unlock()
		pending.Go(func() {
			s := sample{began: time.Since(start)}
			s.outcome = t.askOnce(draw())
			s.ended = time.Since(start)
			mutex.Lock()
			defer mutex.Unlock()
			taken[i] = s
		})
	}
	pending.Wait()
	return taken
}

// secondsUntilWorking probes until a streak of lookups succeeds, and returns
// when the first of them was answered, or nil if there was no streak.
func (t *trial) secondsUntilWorking(draw pairs, limit time.Duration) (*float64, samples) {
	taken := t.probe(draw, limit, func(s samples) bool { return s.streakStart() != nil })
	return taken.streakStart(), taken
}

// saturate has each asker make one lookup after another.
func (t *trial) saturate(draw pairs, length time.Duration) (asked, right float64) {
	var askedCount, foundCount atomic.Int64
	var running sync.WaitGroup
	ctx, cancel := context.WithTimeout(context.Background(), length+lookupDeadline)
	defer cancel()
	end := time.Now().Add(length)
	for range askers {
		running.Go(func() {
			var asked, right int64
			for ; time.Now().Before(end); asked++ {
				if from, target := draw(); t.ask(ctx, from, target) == found {
					right++
				}
				if asked%256 == 255 {
					runtime.Gosched() // local reads never block, and would starve the protocol
				}
			}
			askedCount.Add(asked)
			foundCount.Add(right)
		})
	}
	running.Wait()
	return float64(askedCount.Load()), float64(foundCount.Load())
}

// samples are in the order in which the lookups began.
type samples []sample

func (all samples) streakStart() *float64 {
	streak := 0
	for i, s := range all {
		if streak++; s.outcome != found {
			streak = 0
		}
		if streak == streakLength {
			return new(all[i+1-streakLength].ended.Seconds())
		}
	}
	return nil
}

func (all samples) summary() Lookups {
	summary := Lookups{Asked: len(all)}
	waits := make([]time.Duration, len(all))
	for i, s := range all {
		waits[i] = s.ended - s.began
		switch s.outcome {
		case found:
			summary.Found++
			summary.LastFoundS = s.began.Seconds()
		case absent:
			summary.Absent++
		case unanswered:
		}
	}
	slices.Sort(waits)
	summary.P50MS = waits[len(waits)/2].Seconds() * 1000
	summary.P99MS = waits[len(waits)*99/100].Seconds() * 1000
	return summary
}
