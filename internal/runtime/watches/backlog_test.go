package watches

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

func upOf(id, run int) watch.Event {
	return watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: skipplus.ID(id)}, Run: uint32(run)}
}

func liveBytes(n *Set) int64 {
	n.Flush()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	runtime.KeepAlive(n)
	return int64(stats.HeapAlloc)
}

func TestAFullBacklogOfManyReadersTakesLittleMemory(t *testing.T) {
	const readers, allowed = 400, 10 << 20
	n, open := idleFeeds(readers)
	before := liveBytes(n)
	for id := range maxBacklog / readers {
		for _, f := range open {
			f.add(upOf(id, 1))
		}
	}
	// A slow reader keeps what it has taken.
	taken := make([][]Event, readers)
	for i, f := range open {
		var err error
		if taken[i], err = f.Take(); err != nil {
			t.Fatal("a reader within the limit was cut off:", err)
		}
	}
	if held := liveBytes(n) - before; held > allowed {
		t.Errorf("the waiting events take %d MiB", held>>20)
	}
	runtime.KeepAlive(taken)
}

func TestReadersThatAreToldTheSameShareAWholePartition(t *testing.T) {
	const readers, gateways = 100, 20_000
	n, open := idleFeeds(readers)
	for id := range gateways {
		down := upOf(id, 1)
		down.Kind = watch.Down
		for i, f := range open {
			if f.add(down); i == readers/2 {
				n.Flush() // as another core may
			}
		}
	}
	for i, f := range open {
		if taken, err := f.Take(); len(taken) != maxTaken || err != nil {
			t.Fatalf("reader %d was cut off: %v", i, err)
		}
	}
}

func TestReadersOfDifferentEventsEachGetTheirOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	n, open := idleFeeds(4)
	owed := make([][]watch.Event, len(open))
	take := func(i int) {
		taken, _ := open[i].Take()
		for _, e := range taken {
			if !sameEvent(&e.Event, &owed[i][0]) {
				t.Fatalf("reader %d got %+v in place of %+v", i, e, owed[i][0])
			}
			owed[i] = owed[i][1:]
		}
		if len(taken) == 0 && len(owed[i]) > 0 {
			t.Fatalf("reader %d has lost %d", i, len(owed[i]))
		}
	}
	for range 20_000 {
		event := upOf(random.IntN(3), random.IntN(2))
		for i, f := range open {
			if random.IntN(4) <= i {
				f.add(event)
				owed[i] = append(owed[i], event)
			}
			if random.IntN(10) == 0 {
				take(i)
			}
		}
	}
	for i := range open {
		for len(owed[i]) > 0 {
			take(i)
		}
	}
	if n.backlog.count != 0 {
		t.Errorf("the backlog still has %+v", n.backlog)
	}
}

func TestEachReaderGetsAllItsEventsInOrder(t *testing.T) {
	const events, gateways = 10*maxTaken + 1, 3
	n, open := idleFeeds(3)
	for i := range events {
		for _, f := range open {
			f.add(upOf(i%gateways, i+1))
		}
	}
	open[0].end(ErrSlowReader)
	for _, f := range open[1:] {
		got := 0
		for len(f.Filled) > 0 {
			<-f.Filled
			taken, _ := f.Take()
			for _, e := range taken {
				if want := upOf(got%gateways, got+1); !sameEvent(&e.Event, &want) {
					t.Fatalf("event %d is %+v", got, e)
				}
				got++
			}
		}
		if got != events {
			t.Errorf("a reader was signaled for %d of %d events", got, events)
		}
	}
	if left := n.backlog; left.count != 0 || len(left.newest) != 0 {
		t.Errorf("the backlog still has %+v", left)
	}
}

// coreless drives a gateway that has no core.
type coreless struct{ Driver }

func (coreless) Clock() base.Time              { return clock.Now() }
func (coreless) Steady(at base.Time) time.Time { return clock.SteadyAt(at) }
func (coreless) Go(work func())                { go work() }
func (coreless) Hold(work func())              { work() }
func (coreless) Turn(func()) bool              { return false }
func (coreless) Watch(watch.Request) error     { return nil }

func idleFeeds(count int) (n *Set, open []*Feed) {
	n = NewSet(coreless{}, ledger.New())
	for range count {
		f, _ := n.Open(nil, true) // This driver refuses none.
		open = append(open, f)
	}
	return n, open
}

func (coreless) TurnBegan() base.Time { return 0 }
