package deadline

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestItEndsAtItsDeadlineWhetherOrNotAnybodyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		polled, releasePolled := In(t.Context(), time.Second)
		defer releasePolled()
		awaited, releaseAwaited := In(t.Context(), time.Second)
		defer releaseAwaited()
		child, cancel := context.WithCancel(awaited)
		defer cancel()
		began := time.Now()
		if polled.Err() != nil || awaited.Err() != nil {
			t.Fatal("it has ended at once")
		}
		if <-child.Done(); time.Since(began) != time.Second {
			t.Errorf("a child ended after %v", time.Since(began))
		}
		for _, ctx := range []context.Context{polled, awaited, child} {
			if !errors.Is(ctx.Err(), context.DeadlineExceeded) {
				t.Errorf("the error is %v", ctx.Err())
			}
		}
		<-polled.Done()
	})
}

func TestItFollowsItsParent(t *testing.T) {
	parent, cancel := context.WithTimeout(t.Context(), time.Hour)
	ctx, release := In(parent, 2*time.Hour)
	defer release()
	if at, _ := ctx.Deadline(); time.Until(at) > time.Hour {
		t.Errorf("the deadline is %v away", time.Until(at))
	}
	canceled := Canceled(ctx)
	if ctx.Err() != nil || ctx.(*lazy).timed != nil {
		t.Error("it has ended, or has a timer though nobody waits for the deadline")
	}
	cancel()
	if <-canceled; !errors.Is(ctx.Err(), context.Canceled) {
		t.Errorf("the error is %v", ctx.Err())
	}
}
