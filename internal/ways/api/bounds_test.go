package api

import (
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestNoReplyHasAnIDBeyondItsTokensPrefix(t *testing.T) {
	fake := directorytest.NewFake(1, 5)
	own := fake.Members[3].ID
	fake.Stored = []fernmoor.StoredEvent{{Cursor: "1", Kind: fernmoor.EventGap, Ranges: []fernmoor.Span{{To: 0xff}, {From: 0x200, To: 0x2ff}}}}
	h := Handler(Config{Directory: fake, Callers: func() access.List {
		return access.List{sha256.Sum256([]byte("CREW")): {Name: "crew", Role: access.Read, Within: &fernmoor.Range{From: own, To: own}}}
	}})
	for _, path := range []string{"gateways/ID?trace=true", "watch/outage?prefix=ID/64", "events?heartbeats=true&prefix=ID/64", "gateways?prefix=ID/64"} {
		r, w := httptest.NewRequest(http.MethodGet, "/v1/"+strings.Replace(path, "ID", own.String(), 1), nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer CREW")
		h.ServeHTTP(w, r)
		ids := regexp.MustCompile(`"[0-9a-f]{16}"`).FindAllString(w.Body.String(), -1)
		if w.Code != http.StatusOK || len(ids) == 0 || len(ids) != strings.Count(w.Body.String(), `"`+own.String()+`"`) {
			t.Errorf("%s gives %d %s", path, w.Code, w.Body)
		}
	}
}
