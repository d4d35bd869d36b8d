package api

import (
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// onEachLine calls a function whenever a stream has sent a line.
type onEachLine struct {
	*httptest.ResponseRecorder
	call func()
}

func (w onEachLine) Flush() { w.call() }

func TestANarrowedTokenEndsItsWiderStreams(t *testing.T) {
	var within atomic.Pointer[fernmoor.Range]
	h := Handler(Config{Directory: directorytest.NewFake(1, 5), Callers: func() access.List {
		return access.List{sha256.Sum256([]byte("CREW")): {Name: "crew", Role: access.Read, Within: within.Load()}}
	}})
	r := httptest.NewRequest(http.MethodGet, "/v1/watch?prefix=0/0", nil)
	r.Header.Set("Authorization", "Bearer CREW")
	w := onEachLine{httptest.NewRecorder(), func() { within.Store(&fernmoor.Range{}) }}
	h.ServeHTTP(w, r)
	if strings.Count(w.Body.String(), `"up"`) != 1 {
		t.Error("the watch goes on beyond the token's prefix")
	}
}
