package cost

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/fleet"
)

const (
	steadyTick = time.Millisecond
	// steadyConnections is what twenty programs with a pool of fifty have.
	steadyConnections = 1000
	// deepestPipeline is how many requests may wait on one connection. More count as refused.
	deepestPipeline = 256
)

// pool sends each request on a free connection. Once it may open no more, it pipelines.
type pool struct {
	center *center
	lanes  []*lane
	next   int
	ended  sync.WaitGroup

	mu   sync.Mutex
	free []*lane
	// wrong is the first answer that was no answer at all.
	wrong error
}

// lane is a connection that one goroutine writes and another reads.
type lane struct {
	*connection

	waiting chan ask
	// open counts the requests that have no answer yet.
	open   atomic.Int32
	broken atomic.Bool
}

// steadily is clients that keep the center's rate.
func steadily(draw func(*demand) ask) play {
	return func(c *center, ctx context.Context) (err error) {
		p := &pool{center: c}
		for sent := 0; err == nil && c.goesOn(ctx); err = fleet.Sleep(ctx, steadyTick) {
			for ; sent < int(time.Since(c.began).Seconds()*float64(c.rate)) && c.goesOn(ctx); sent++ {
				a := draw(c.demand)
				a.due = c.began.Add(time.Duration(sent) * time.Second / time.Duration(c.rate))
				if !p.send(ctx, a) {
					c.refuse(a)
				}
			}
		}
		for _, l := range p.lanes {
			close(l.waiting)
		}
		p.ended.Wait()
		return cmp.Or(err, p.wrong)
	}
}

func (p *pool) send(ctx context.Context, a ask) bool {
	l := p.choose(ctx)
	if l == nil || l.broken.Load() || l.open.Load() >= deepestPipeline {
		return false
	}
	l.open.Add(1)
	l.waiting <- a
	_ = l.send(a) // Its reader finds the same.
	return true
}

// choose returns nil while the center takes no connection.
func (p *pool) choose(ctx context.Context) *lane {
	if l := p.takeFree(); l != nil {
		return l
	}
	if len(p.lanes) >= cmp.Or(p.center.plan.Connections, steadyConnections) {
		p.next = (p.next + 1) % len(p.lanes)
		return p.lanes[p.next]
	}
	conn, err := p.center.connect(ctx, false)
	if err != nil {
		return nil
	}
	l := &lane{connection: conn, waiting: make(chan ask, deepestPipeline)}
	p.lanes = append(p.lanes, l)
	p.ended.Go(func() { p.read(l) })
	return l
}

func (p *pool) takeFree() (l *lane) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		l, p.free = p.free[last], p.free[:last]
	}
	return l
}

func (p *pool) read(l *lane) {
	defer l.Close()
	for a := range l.waiting {
		err := l.receive(a)
		p.mu.Lock()
		if errors.Is(err, ErrWrong) {
			p.wrong = err
		}
		if l.open.Add(-1) == 0 && err == nil {
			p.free = append(p.free, l)
		}
		p.mu.Unlock()
		if err != nil {
			l.broken.Store(true)
			p.center.refuse(a)
		}
	}
}
