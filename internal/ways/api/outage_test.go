package api

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestAChangeNeedsTheTokenWhereReadingDoesNot(t *testing.T) {
	var log strings.Builder
	open := WithoutToken(Handler(Config{
		Directory: directorytest.NewFake(1, 2), Token: func() string { return "secret" }, Log: slog.New(slog.NewTextHandler(&log, nil)),
	}))
	for _, test := range []struct {
		request, token string
		want           int
	}{
		{"GET /v1/picture/retired", "", http.StatusOK},
		{"POST /v1/picture/retire", "", http.StatusUnauthorized},
		{"POST /v1/picture/retire", "wrong", http.StatusUnauthorized},
		{"POST /v1/picture/unretire", "", http.StatusUnauthorized},
		{"POST /v1/picture/retire", "secret", http.StatusOK},
		{"POST /v1/picture/unretire", "secret", http.StatusOK},
	} {
		log.Reset()
		method, path, _ := strings.Cut(test.request, " ")
		request, response := httptest.NewRequest(method, "http://localhost"+path+"?prefix=0/0", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+test.token)
		open.ServeHTTP(response, request)
		if logged := strings.Contains(log.String(), "allowed_by=token"); response.Code != test.want || logged != (test.token == "secret") {
			t.Errorf("%s with %q: %d %s, and logged %q", test.request, test.token, response.Code, response.Body, &log)
		}
	}
}

func TestALongOutageComesWholeOrInPages(t *testing.T) {
	fleet := directorytest.NewFake(2, outagePage*2/3)
	fleet.Silent = fleet.Members
	handler := Handler(Config{Directory: fleet})
	get := func(query string) (outage fernmoor.Outage) {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://localhost/v1/watch/outage"+query, nil))
		if err := json.Unmarshal(response.Body.Bytes(), &outage); err != nil || !outage.Complete {
			t.Fatalf("%s: %v, complete is %t", query, err, outage.Complete)
		}
		return outage
	}
	whole, first := get(""), get("?page=0")
	last := get("?page=" + first.Next.String())
	same := func(dark fernmoor.Dark, peer fernmoor.Peer) bool { return dark.Gateway.Peer == peer }
	if !slices.EqualFunc(whole.Dark, fleet.Silent, same) || !slices.EqualFunc(append(first.Dark, last.Dark...), fleet.Silent, same) {
		t.Errorf("got %d, and pages of %d and %d", len(whole.Dark), len(first.Dark), len(last.Dark))
	}
	if whole.Next != nil || last.Next != nil || len(first.Dark) != outagePage {
		t.Errorf("the first page has %d, and the ends are %v and %v", len(first.Dark), whole.Next, last.Next)
	}
}
