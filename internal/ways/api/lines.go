package api

import (
	"cmp"
	"encoding/json"
	"net/http"
	"sync"
	"time"
)

// linesGather is the longest that a line waits for others to share its write.
const linesGather = time.Millisecond

// lineWriter sends JSON lines as they come. A lone one leaves at once, and a burst takes few writes.
type lineWriter struct {
	mu        sync.Mutex
	control   *http.ResponseController
	encoder   *json.Encoder
	flushedAt time.Time
	// due is nil unless lines are waiting.
	due *time.Timer
	err error
}

// newLineWriter returns one that must be drained before its handler returns.
func newLineWriter(w http.ResponseWriter) *lineWriter {
	return &lineWriter{control: http.NewResponseController(w), encoder: json.NewEncoder(w)}
}

// write fails once the caller has gone.
func (l *lineWriter) write(line any) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err = cmp.Or(l.err, l.encoder.Encode(line)); time.Since(l.flushedAt) >= linesGather {
		l.flush()
	} else if l.due == nil {
		l.due = time.AfterFunc(linesGather, l.drain)
	}
	return l.err
}

// drain sends the lines that are waiting.
func (l *lineWriter) drain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.due != nil {
		l.flush()
	}
}

func (l *lineWriter) flush() {
	if l.due != nil {
		l.due.Stop()
	}
	l.err = cmp.Or(l.err, l.control.Flush())
	l.due, l.flushedAt = nil, time.Now()
}
