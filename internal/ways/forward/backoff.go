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
}

func (b *backoff) wait(ctx context.Context, cause error) {
	b.last = min(max(2*b.last, firstPause), longestPause)
	b.log.Warn("forwarding is held up", "error", cause, "next_try_in", b.last)
	select {
	case <-time.After(b.last):
	case <-ctx.Done():
	}
}

func (b *backoff) succeeded() {
	if b.last != 0 {
		b.log.Info("forwarding goes on")
	}
	b.last = 0
}
