package api

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// withCallers returns a way to make a request as one of some callers, whose tokens are their names in capitals.
func withCallers(t *testing.T, log *strings.Builder) func(name, request string) int {
	text := ""
	for name, rights := range map[string]string{"reader": "read %x", "operator": "operate %x", "local": "operate %x prefix=0/60", "former": "operate %x expires=2020-01-01"} {
		text += name + " " + fmt.Sprintf(rights, sha256.Sum256([]byte(strings.ToUpper(name)))) + "\n"
	}
	list, err := access.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	h := Handler(Config{Directory: directorytest.NewFake(1, 2), Callers: func() access.List { return list }, Log: slog.New(slog.NewTextHandler(log, nil))})
	return func(name, request string) int {
		parts := append(strings.Fields(request), "")
		r, response := httptest.NewRequest(parts[0], parts[1], strings.NewReader(parts[2])), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+strings.ToUpper(name))
		h.ServeHTTP(response, r)
		return response.Code
	}
}

func TestACallerHasOnlyItsRoleAndItsPrefix(t *testing.T) {
	var log strings.Builder
	as := withCallers(t, &log)
	for request, want := range map[string]int{
		"nobody GET /v1/status": 401, "former GET /v1/status": 401, "reader GET /metrics": 200,
		`reader POST /v1/lookups {"ids":["ff"]}`: 200, "reader POST /v1/picture/retire?prefix=0/0": 403, "reader POST /v1/revocations {}": 403,
		"operator POST /v1/picture/retire?prefix=0/0": 200,
		"local GET /v1/gateways/f":                    404, "local GET /v1/gateways/10": 403, "local GET /v1/gateways/%31%30/status": 403,
		"local GET /v1/gateways?prefix=8/61": 200, "local GET /v1/gateways?prefix=0/59": 403, "local GET /v1/gateways?from=1&to=10": 403,
		"local GET /v1/watch/outage": 403, "local GET /v1/watch/outage?prefix=0/60&prefix=10/60": 403, "local GET /v1/events?from=1": 403,
		`local POST /v1/lookups {"ids":["1","f"]}`: 200, `local POST /v1/lookups {"ids":["1","10"]}`: 403, "local GET /metrics": 403,
		"local POST /v1/picture/retire?prefix=0/60": 200, "local POST /v1/picture/retire?prefix=0/0": 403,
	} {
		log.Reset()
		name, rest, _ := strings.Cut(request, " ")
		got := as(name, rest)
		named := name != "nobody" && (want == http.StatusUnauthorized || want == http.StatusForbidden || strings.Contains(rest, "retire"))
		if got != want || strings.Contains(log.String(), "caller="+name) != named || strings.Contains(log.String(), strings.ToUpper(name)) {
			t.Errorf("%s: got %d, want %d, and logged %q", request, got, want, &log)
		}
	}
}

func TestAFloodOfRefusalsNeitherFillsTheLogNorHidesAChange(t *testing.T) {
	var log strings.Builder
	as := withCallers(t, &log)
	for range 10 * refusalsLogged {
		as("nobody", "GET /v1/status")
	}
	as("operator", "POST /v1/picture/retire?prefix=0/0")
	if strings.Count(log.String(), "\n") != refusalsLogged+1 || !strings.Contains(log.String(), "caller=operator") {
		t.Error(&log)
	}
}
