package api

import (
	"errors"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoLineOfABurstWaitsForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := httptest.NewRecorder()
		lines := newLineWriter(w)
		defer lines.drain()
		if err := lines.write(1); err != nil || !w.Flushed {
			t.Fatalf("a lone line was held back: %v", err)
		}
		w.Flushed = false
		err := errors.Join(lines.write(2), lines.write(3))
		lines.mu.Lock() // The timer is set by now.
		flushed := w.Flushed
		if lines.mu.Unlock(); err != nil || flushed {
			t.Fatalf("a burst was sent line by line: %v", err)
		}
		synctest.Wait()
		time.Sleep(linesGather)
		if synctest.Wait(); !w.Flushed || w.Body.String() != "1\n2\n3\n" {
			t.Errorf("sent: %t, %q", w.Flushed, w.Body)
		}
	})
}
