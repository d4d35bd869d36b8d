package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

var onePeer = fernmoor.Peer{ID: 0x1a, Address: netip.MustParseAddrPort("[fd00::1]:7470")}

// scripted answers everything with err, or else with onePeer, and notes what it was asked.
type scripted struct {
	Directory
	err    error
	joined bool

	mu      sync.Mutex
	ids     fernmoor.Range
	limit   int
	timeout time.Duration
}

func (s *scripted) Lookup(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	_, err := s.Range(ctx, fernmoor.Range{From: id, To: id}, 0)
	return fernmoor.Found{Gateway: fernmoor.Record{Peer: onePeer, Profile: fernmoor.Profile{Name: "<b>"}}, Hops: 2}, err
}

func (s *scripted) Trace(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	return fernmoor.Found{Gateway: fernmoor.Record{Peer: onePeer}, Hops: 1, Path: []fernmoor.ID{id}}, ctx.Err()
}

func (s *scripted) Range(ctx context.Context, r fernmoor.Range, limit int) (fernmoor.Page, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	deadline, _ := ctx.Deadline()
	s.ids, s.limit, s.timeout = r, limit, time.Until(deadline)
	if !r.Contains(onePeer.ID) {
		return fernmoor.Page{}, s.err
	}
	return fernmoor.Page{Gateways: []fernmoor.Peer{onePeer}}, s.err
}

func (s *scripted) Status() fernmoor.Status { return fernmoor.Status{Joined: s.joined} }

// call makes a request such as "GET /readyz", with headers as name and value in turn.
func call(h http.Handler, request, body string, headers ...string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(request, " ")
	r := httptest.NewRequest(method, "http://127.0.0.1:7471"+path, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	if host := r.Header.Get("Host"); host != "" {
		r.Host = host
	}
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w
}

func wantRefusal(t *testing.T, w *httptest.ResponseRecorder, code int, reason string) {
	t.Helper()
	var got answer.Outcome
	if err := json.Unmarshal(w.Body.Bytes(), &got); err != nil || w.Code != code || got.Status != "error" || !strings.Contains(got.Reason, reason) {
		t.Errorf("want %d with %q, got %d %.200s", code, reason, w.Code, w.Body)
	}
}

func TestAnswers(t *testing.T) {
	const peer = `{"id":"000000000000001a","address":"[fd00::1]:7470"`
	retry := &fernmoor.RetryError{Reason: "why"}
	for _, c := range []struct {
		path string
		err  error
		code int
		body string
	}{
		{"/v1/gateways/0x1A", nil, 200, `{"status":"found","gateway":` + peer + `,"name":"\u003cb\u003e"},"hops":2}`},
		{"/v1/gateways/1a?trace=1", nil, 200, `{"status":"found","gateway":` + peer + `},"hops":1,"path":["000000000000001a"]}`},
		{"/v1/gateways/000000000000001a", fernmoor.ErrNotFound, 404, `{"status":"not_found"}`},
		{"/v1/gateways/1a", retry, 503, `{"status":"retry","reason":"why"}`},
		{"/v1/gateways?prefix=0/8", nil, 200, `{"status":"complete","gateways":[` + peer + `}],"next":null}`},
		{"/v1/gateways?from=0000000000000001&to=0000000000000002", nil, 200, `{"status":"complete","gateways":[],"next":null}`},
		{"/v1/gateways?prefix=0/8", retry, 503, `{"status":"retry","reason":"why","gateways":[` + peer + `}]}`},
		{"/v1/gateways?from=1&to=2", retry, 503, `{"status":"retry","reason":"why","gateways":[]}`},
	} {
		w := call(Handler(Config{Directory: &scripted{err: c.err}}), "GET "+c.path, "")
		if w.Code != c.code || strings.TrimSpace(w.Body.String()) != c.body {
			t.Errorf("%s: got %d %s", c.path, w.Code, w.Body)
		}
		if (w.Header().Get("Retry-After") == "1") != (c.code == 503) || w.Header().Get("Cache-Control") != "no-store" {
			t.Errorf("%s: headers %v", c.path, w.Header())
		}
	}
}

func TestParametersReachTheDirectory(t *testing.T) {
	directory := &scripted{}
	h := Handler(Config{Directory: directory})
	call(h, "GET /v1/gateways?prefix=100/56&from=180&limit=7&timeout=1m", "")
	if directory.ids != (fernmoor.Range{From: 0x180, To: 0x1ff}) || directory.limit != 7 || directory.timeout <= fernmoor.DefaultTimeout {
		t.Errorf("got %+v", directory)
	}
	call(h, "GET /v1/gateways?from=1&to=2", "")
	if directory.limit != 256 || directory.timeout > 3*time.Second {
		t.Errorf("got %+v", directory)
	}
}

func TestBadRequestsNameTheCause(t *testing.T) {
	h := Handler(Config{Directory: &scripted{}})
	for path, reason := range map[string]string{
		"/":                        "no digits",
		"/xyz":                     "not a hex digit",
		"/1?timeout=3":             "with its unit",
		"/1?timeout=61s":           "up to 60s",
		"/1?timeout=-1s":           "above 0",
		"/1?trace=maybe":           "1 or 0",
		"/1?timeuot=1s":            `unknown parameter "timeuot"`,
		"?from=%zz":                "malformed",
		"":                         "range is missing",
		"?from=1":                  "range is missing",
		"?from=2&to=1":             "swap them",
		"?from=1&from=2&to=3":      "more than once",
		"?prefix=0102/16":          "did you mean 0102000000000000/16",
		"?prefix=100/56&from=200":  "outside prefix",
		"?prefix=100/56&to=180":    "cannot go together",
		"?prefix=0/0&include=name": "must be profile",
		"?prefix=0/0&tag=a&tag=":   "tag is empty",
		"?prefix=0/0&tag=":         "tag is empty",
		"?prefix=0/0&limit=0":      "from 1 to 4096",
		"?prefix=0/0&limit=100000": "from 1 to 4096",
	} {
		wantRefusal(t, call(h, "GET /v1/gateways"+path, ""), 400, reason)
	}
	wantRefusal(t, call(h, "POST /v1/status", ""), 405, "takes GET")
	wantRefusal(t, call(h, "GET /v1/gateway/0101000000000007", ""), 400, "nothing at")
	wantRefusal(t, call(h, "GET /v2/status", ""), 404, "nothing at")
	wantRefusal(t, call(h, "PUT /v1/debug/pointers", `{"mode":"add"}`), 404, "nothing at")
}

func TestReadyFollowsTheJoin(t *testing.T) {
	for joined, code := range map[bool]int{false: 503, true: 200} {
		if w := call(Handler(Config{Directory: &scripted{joined: joined}}), "GET /readyz", ""); w.Code != code {
			t.Errorf("joined %v: got %d", joined, w.Code)
		}
	}
}

func TestOtherSitesCannotUseALoopbackAPI(t *testing.T) {
	h := Handler(Config{Directory: &scripted{}})
	for _, c := range []struct {
		header, value string
		code          int
	}{
		{"Host", "localhost:7471", 200},
		{"Host", "[::1]:7471", 200},
		{"Host", "rebound.example:7471", 403},
		{"Host", "127.0.0.1.rebound.example", 403},
		{"Origin", "http://127.0.0.1:7471", 200},
		{"Origin", "http://127.0.0.1:8080", 403},
		{"Origin", "null", 403},
		{"Sec-Fetch-Site", "same-origin", 200},
		{"Sec-Fetch-Site", "none", 200},
		{"Sec-Fetch-Site", "same-site", 403},
		{"Sec-Fetch-Site", "cross-site", 403},
	} {
		w := call(h, "GET /v1/status", "", c.header, c.value)
		if w.Code != c.code {
			t.Errorf("%s: %s gave %d", c.header, c.value, w.Code)
		}
		for name := range w.Header() {
			if strings.HasPrefix(name, "Access-Control-") {
				t.Errorf("%s: %s got the CORS header %s", c.header, c.value, name)
			}
		}
	}
}

func TestTokenGuardsAllButTheStaticPage(t *testing.T) {
	h := Handler(Config{Directory: &scripted{joined: true}, Token: func() string { return "right" }})
	for _, path := range []string{"/v1/status", "/v1/gateways/1", "/v1/gateways?prefix=0/0", "/readyz", "/metrics"} {
		for _, wrong := range []string{"", "Bearer", "Bearer wrong", "Basic right", "right"} {
			wantRefusal(t, call(h, "GET "+path, "", "Authorization", wrong), 401, "token")
		}
		if w := call(h, "GET "+path, "", "Authorization", "bearer right", "Host", "gateway.example"); w.Code != 200 {
			t.Errorf("%s: got %d", path, w.Code)
		}
	}
	if w := call(h, "GET /", ""); w.Code != 200 {
		t.Errorf("the status page gave %d", w.Code)
	}
}

func TestBadFaultBodiesNameTheCause(t *testing.T) {
	h := Handler(Config{Directory: &scripted{}, AllowFaults: true})
	for _, c := range []struct{ path, body, reason string }{
		{"pointers", `{`, "not the JSON"},
		{"pointers", `{"mode":"swap"}`, `mode "swap"`},
		{"pointers", `{"mode":"add","pointers":[{"id":"g"}]}`, "pointers[0]: id"},
		{"pointers", `{"mode":"add","pointers":[{"id":"1","address":"x"}]}`, "not IP:PORT"},
		{"pointers", `{"mode":"add","pointers":[{"id":"1","bits":"odd"}]}`, "bits"},
		{"faults", `{"link":{"loss":2}}`, "loss must be"},
		{"faults", `{"block_to":["everyone"]}`, `"everyone" is not IP`},
		{"faults", `{"blocks":[]}`, "unknown field"},
		{"address", `{}`, "not IP:PORT"},
	} {
		wantRefusal(t, call(h, "PUT /v1/debug/"+c.path, c.body), 400, c.reason)
	}
	wantRefusal(t, call(h, "PUT /v1/debug/pointers", strings.Repeat(" ", maxBodyBytes+1)), 413, "limit")
}

func TestEveryTagOfARangeApplies(t *testing.T) {
	fleet := directorytest.NewFake(1, 3)
	for i, tags := range [][]string{{"a"}, {"b", "a"}, {"b"}} {
		fleet.Profiles[fleet.Members[i].ID] = fernmoor.Profile{Tags: tags}
	}
	body := call(Handler(Config{Directory: fleet}), "GET /v1/gateways?prefix=0/0&tag=a&tag=b", "").Body.String()
	if strings.Count(body, `"id"`) != 1 || !strings.Contains(body, fleet.Members[1].ID.String()) {
		t.Errorf("got %s", body)
	}
}
