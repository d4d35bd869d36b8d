package recorded

import (
	"context"
	"log/slog"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// Request is an operator's. If the process is killed first, it is never done.
type Request struct {
	Done bool
	// Count is set once a retirement or its undoing is made, which the operator learns only when it is done.
	Count int
	Err   error
}

// Decide hands a running agent a request, which goes on as the fleet runs.
func (a *Agent) Decide(request recorder.Request) *Request {
	q, r := new(Request), a.run
	// This is asked just before the change is made, and so logged.
	abandoned := func() bool {
		r.changing = q
		return false
	}
	r.keeper.Decide(request, abandoned, func(count int, err error) { q.Done, q.Count, q.Err = true, count, err })
	return q
}

// Revoke is like Decide.
func (a *Agent) Revoke(entries ...register.Entry) *Request {
	q := new(Request)
	a.run.keeper.Revoke(entries, func(err error) { q.Done, q.Err = true, err })
	return q
}

// logHandler takes a run's log.
type logHandler struct {
	slog.Handler
	run *run
}

func (logHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (h logHandler) Handle(_ context.Context, line slog.Record) error {
	r := h.run
	if r.killed || r.Disk.Failed() {
		return nil // It has been killed, or its power has gone.
	}
	r.Warnings = append(r.Warnings, line.Message)
	line.Attrs(func(a slog.Attr) bool {
		if a.Key == "count" && r.changing != nil {
			r.changing.Count, r.changing = int(a.Value.Int64()), nil
		}
		return true
	})
	return nil
}
