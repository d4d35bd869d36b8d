package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

func TestAChangeWhoseCallerHasGoneIsNotMade(t *testing.T) {
	for stays, want := range map[time.Duration]bool{0: false, time.Second: true} {
		for _, ids := range []string{"prefix=0/0", "from=1&to=1"} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), stays)
				defer cancel()
				made, response := false, httptest.NewRecorder()
				changeRange(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/?"+ids, nil), func(fernmoor.Range) (int, error) {
					made = true
					return 1, nil
				}, func(count int) any { return count })
				if made != want || (response.Code == http.StatusOK) != want {
					t.Errorf("for %s, with a caller that stays for %s: made %t, with status %d", ids, stays, made, response.Code)
				}
			})
		}
	}
}
