// Package logqueue stands between a logger and its handler. A gateway logs while it holds
// its mutex, so a handler that stalls, or calls the gateway, must cost log lines and no more.
package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	maxQueuedLines = 512
	flushTimeout   = 2 * time.Second
)

// handler queues records for next. Those derived from it share its queue.
type handler struct {
	next slog.Handler
	*queue
}

type queue struct {
	// first is where dropped lines are reported.
	first slog.Handler

	mu      sync.Mutex
	lines   []line
	dropped int
	// drained is closed when the goroutine that writes ends. It is nil while none runs.
	drained chan struct{}
}

type line struct {
	to     slog.Handler
	record slog.Record
}

// Wrap returns a logger that never waits for log's handler. A nil log stays nil.
func Wrap(log *slog.Logger) *slog.Logger {
	if log == nil {
		return nil
	}
	if _, queued := log.Handler().(handler); queued {
		return log
	}
	return slog.New(handler{log.Handler(), &queue{first: log.Handler()}})
}

// Flush waits a little for the lines that a wrapped logger has queued.
func Flush(log *slog.Logger) {
	h, queued := log.Handler().(handler)
	if !queued {
		return
	}
	h.mu.Lock()
	drained := h.drained
	h.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}

func (h handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.next.Enabled(ctx, level)
}
func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.next.WithAttrs(attrs), h.queue}
}
func (h handler) WithGroup(name string) slog.Handler { return handler{h.next.WithGroup(name), h.queue} }

func (h handler) Handle(_ context.Context, record slog.Record) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.lines) == maxQueuedLines {
		h.dropped++
		return nil
	}
	h.lines = append(h.lines, line{h.next, record.Clone()})
	if h.drained == nil {
		h.drained = make(chan struct{})
		go h.drain()
	}
	return nil
}

func (q *queue) drain() {
	for next, more := q.take(); more; next, more = q.take() {
		_ = next.to.Handle(context.Background(), next.record) // There is nowhere to report a failure.
	}
}

func (q *queue) take() (next line, more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case len(q.lines) > 0:
		next, q.lines = q.lines[0], q.lines[1:]
	case q.dropped > 0:
		next = line{q.first, slog.NewRecord(time.Now(), slog.LevelWarn, "log lines were dropped, because they were not read in time", 0)}
		next.record.Add("lines", q.dropped)
		q.dropped = 0
	default:
		close(q.drained)
		q.lines, q.drained = nil, nil
		return next, false
	}
	return next, true
}
