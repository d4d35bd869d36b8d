package forward

import (
	"context"
	"log/slog"
	"time"
)

const firstPause, longestPause = 100 * time.Millisecond, 10 * time.Second

// backoff doubles the pause after each failure in a row, and logs how things stand.
type backoff struct {
	log  *slog.Logger
	last time.Duration
	// A quota refuses many times a second, so one cause is logged only now and then.
	cause    string
	loggedAt time.Time
	heldUp   bool
}

func (b *backoff) wait(ctx context.Context, cause error) {
	b.last = min(max(2*b.last, firstPause), longestPause)
	if cause.Error() != b.cause || time.Since(b.loggedAt) >= longestPause {
		b.cause, b.loggedAt, b.heldUp = cause.Error(), time.Now(), true
		b.log.Warn("forwarding is held up", "error", cause, "next_try_in", b.last)
	}
	sleep(ctx, b.last)
}

func (b *backoff) succeeded() {
	if b.heldUp {
		b.log.Info("forwarding goes on")
	}
	b.last, b.heldUp = 0, false
}

func sleep(ctx context.Context, length time.Duration) {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
}
