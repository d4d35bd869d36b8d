package agent

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLines = 512
	flushTimeout   = 2 * time.Second
)

// logQueue stands between a logger and its output. The gateway logs while it
// holds its mutex, so a reader that stalls must cost log lines, not the gateway.
type logQueue struct {
	lines   chan []byte
	flushed chan struct{}
	dropped atomic.Uint64
}

// newLogQueue starts copying lines to out.
func newLogQueue(out io.Writer) *logQueue {
	q := &logQueue{lines: make(chan []byte, maxQueuedLines), flushed: make(chan struct{})}
	go func() {
		defer close(q.flushed)
		for line := <-q.lines; line != nil; line = <-q.lines {
			_, _ = out.Write(line) // There is nowhere to report a failure.
		}
	}()
	return q
}

// Write queues one line, or drops it if the queue is full.
func (q *logQueue) Write(line []byte) (int, error) {
	if len(line) == 0 {
		return 0, nil
	}
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.dropped.Add(1)
	}
	return len(line), nil
}

// takeDropped returns how many lines were dropped, once there is room to say so.
func (q *logQueue) takeDropped() uint64 {
	if len(q.lines) > 0 {
		return 0
	}
	return q.dropped.Swap(0)
}

// close waits a little for the queued lines to be written. Later ones are not.
func (q *logQueue) close() {
	timeout := time.After(flushTimeout)
	select {
	case q.lines <- nil:
	case <-timeout:
		return
	}
	select {
	case <-q.flushed:
	case <-timeout:
	}
}
