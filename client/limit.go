package client

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"
)

// progressKey is that of the function which a context wants called for each piece of an answer.
type progressKey struct{}

// timeLimit bounds a request, and returns how to learn its deadline. If it slides, each piece of an answer starts it afresh.
func timeLimit(ctx context.Context, limit time.Duration, slides bool) (context.Context, context.CancelFunc, func() time.Time) {
	if !slides {
		ctx, cancel := context.WithTimeout(ctx, limit)
		deadline, _ := ctx.Deadline()
		return ctx, cancel, func() time.Time { return deadline }
	}
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	var due atomic.Pointer[time.Time]
	renew := func() {
		deadline := time.Now().Add(limit)
		if callers, bounded := ctx.Deadline(); bounded && callers.Before(deadline) {
			deadline = callers
		}
		due.Store(&deadline)
		watchdog.Reset(limit)
	}
	renew()
	return context.WithValue(ctx, progressKey{}, renew), func() { watchdog.Stop(); cancel(nil) }, func() time.Time { return *due.Load() }
}

func isTimeUp(ctx context.Context) bool {
	return errors.Is(ctx.Err(), context.DeadlineExceeded) || errors.Is(context.Cause(ctx), context.DeadlineExceeded)
}

// progress is told of an answer as that is read.
type progress func()

func (renew progress) Write(piece []byte) (int, error) {
	renew()
	return len(piece), nil
}

// renewing has an answer renew the context's limit, if that slides.
func renewing(ctx context.Context, answer io.Reader) io.Reader {
	if renew, slides := ctx.Value(progressKey{}).(func()); slides {
		return io.TeeReader(answer, progress(renew))
	}
	return answer
}
