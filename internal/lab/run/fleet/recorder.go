package fleet

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/child"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// recordLead is how long before t=0 the record begins.
	recordLead = time.Second
	markPeriod = time.Second
)

// recorder is a part of the record, and the scenario's clock. That goes by the
// time of day, the only clock that machines and agents' events have in common.
type recorder struct {
	*record.Writer

	startUnixNs int64
	routines    sync.WaitGroup
	cancel      context.CancelFunc

	mu sync.Mutex
	// finished are the requests that are yet to be written.
	finished []*record.Request
}

// finish leaves the writing to another goroutine. A client that waited for the
// writer would be late for its next answer, and the gateway would get the blame.
func (r *recorder) finish(request *record.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.finished = append(r.finished, request)
}

// catchUp writes the finished requests, and returns a time before which none is missing.
func (r *recorder) catchUp() time.Duration {
	r.mu.Lock()
	now, finished := r.now(), r.finished
	r.finished = nil
	r.mu.Unlock()
	for _, request := range finished {
		r.Write(request)
	}
	return now
}

func (r *recorder) at(unixNs int64) time.Duration { return time.Duration(unixNs - r.startUnixNs) }
func (r *recorder) now() time.Duration            { return r.at(time.Now().UnixNano()) }

func (r *recorder) sleepUntil(ctx context.Context, at time.Duration) error {
	return Sleep(ctx, at-r.now())
}

func (r *recorder) stopRoutines() {
	r.cancel()
	r.routines.Wait()
}

// Sleep waits for the pause to pass, unless the context ends first.
func Sleep(ctx context.Context, pause time.Duration) error {
	if pause > 0 {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// beginRecord leaves the warm-up out of the record, which starts with the tables that it led to.
// Since is zero unless the player has missed the beginning of the run.
func (p *Player) beginRecord(ctx context.Context, start time.Time, since time.Duration) error {
	if err := Sleep(ctx, time.Until(start)-recordLead); err != nil {
		return err
	}
	writer, err := record.Create(p.settings.RecordDir, record.Header{
		Writer: p.name, Gateways: append([]skipplus.ID{}, slices.Sorted(maps.Keys(p.members))...),
		Since: since, DeadlineSlack: instance.DeadlineSlack,
	})
	if err != nil {
		return err
	}
	routinesCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	p.recorder = &recorder{Writer: writer, startUnixNs: start.UnixNano(), cancel: cancel}
	for _, m := range p.members {
		if l := m.life.Load(); l != nil {
			l.watch.begin(p.recorder, !p.scenario.Cold)
			p.startWatcher(m, l)
		}
	}
	p.costs.begin(p.recorder.now())
	p.recorder.routines.Go(func() { p.markRegularly(routinesCtx) })
	p.recorder.routines.Go(func() { p.sampleRegularly(routinesCtx) })
	return nil
}

// markRegularly bounds what the record loses with its machine.
func (p *Player) markRegularly(ctx context.Context) {
	for Sleep(ctx, markPeriod) == nil {
		_ = p.recorder.Mark(p.recorder.catchUp()) // Close reports the same error.
	}
}

// sample is a reading of one gateway's counters.
type sample struct {
	taken bool
	at    time.Duration
	sent  instance.Sent
	cost  child.Cost
}

// sampleRegularly visits the gateways in turn, evenly spread. A large fleet is
// visited less often, so that neither the asking nor the record weighs on the run.
func (p *Player) sampleRegularly(ctx context.Context) {
	const samplesPerSecond, longestPeriod, batchPause = 500, 10 * time.Second, 50 * time.Millisecond
	period := min(max(time.Duration(len(p.scenario.Fleet)/samplesPerSecond)*time.Second, time.Second), longestPeriod)
	members := slices.Collect(maps.Values(p.members))
	if len(members) == 0 {
		return
	}
	// The first pass takes the readings that later ones are counted from.
	step := recordLead / 2 / time.Duration(len(members))
	for due := p.recorder.now(); ; step = period / time.Duration(len(members)) {
		for _, m := range members {
			due += step
			if p.recorder.sleepUntil(ctx, due.Truncate(batchPause)) != nil {
				return
			}
			if l := m.life.Load(); l != nil {
				p.sample(ctx, m, l)
			}
		}
	}
}

// sample records a gateway's traffic since the last sample. A stop loses that
// count, but not the peaks, which are observed as they happen.
func (p *Player) sample(ctx context.Context, m *member, l *life) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.paused {
		return
	}
	sent, err := l.Sent(ctx)
	if err != nil {
		return // It has just been stopped, or its crash is reported then.
	}
	last, next := l.sampled, sample{taken: true, at: p.recorder.now(), sent: sent}
	if l.PID() != 0 {
		if next.cost, err = child.CostOf(l.PID()); err != nil {
			return
		}
	}
	if !last.taken {
		last.at, last.taken = l.watch.born()
	}
	if l.sampled = next; last.taken {
		l.watch.traffic(last.at, next.at, int(sent.Datagrams-last.sent.Datagrams), int(sent.Bytes-last.sent.Bytes))
		m.used.Add(sent.Used - last.sent.Used)
		p.costs.addAgent(next.cost.CPU - last.cost.CPU)
	}
}

func ownCost() child.Cost {
	cost, _ := child.CostOf(os.Getpid()) // Without /proc the figures are zero, and the run is still good.
	return cost
}
