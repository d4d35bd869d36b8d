package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

func TestAChangeWhoseCallerHasGoneIsNotMade(t *testing.T) {
	for ids, waits := range map[string]time.Duration{"prefix=0/0": 249 * time.Millisecond, "from=1&to=1": time.Millisecond} {
		for stays, want := range map[time.Duration]bool{0: false, time.Millisecond: false, waits: false, time.Second: true} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), stays)
				defer cancel()
				made, response := false, httptest.NewRecorder()
				changeRange(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/?"+ids, nil), func(fernmoor.Range) (int, error) {
					made = true
					return 1, nil
				}, func(count int, _ *answer.Failed) any { return count })
				if made != want || (response.Code == http.StatusOK) != want {
					t.Errorf("for %s, with a caller that stays for %s: made %t, with status %d", ids, stays, made, response.Code)
				}
			})
		}
	}
}
