package openapi_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const jsonLines = "application/x-ndjson"

var refusals = []int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusRequestTimeout, http.StatusRequestEntityTooLarge}

// contract sends requests to the real handler, and checks each exchange against the document that it serves.
type contract struct {
	t        *testing.T
	handler  http.Handler
	document *openapi3.T
	// seen holds "path code" for each documented response that has occurred.
	seen map[string]bool
	// unread says that requests are refused before they are read.
	unread bool
}

func newContract(t *testing.T, fleet *directorytest.Fake) *contract {
	handler := api.Handler(api.Config{Directory: fleet, Token: func() string { return "secret" }})
	openapi3filter.RegisterBodyDecoder(jsonLines, openapi3filter.JSONBodyDecoder)
	served := httptest.NewRecorder()
	handler.ServeHTTP(served, httptest.NewRequest(http.MethodGet, "/openapi.json", nil))
	document, err := openapi3.NewLoader().LoadFromData(served.Body.Bytes())
	if err == nil {
		err = document.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	// Clients must allow for new fields, but the server may send none that is not documented.
	for _, schema := range document.Components.Schemas {
		schema.Value.WithoutAdditionalProperties()
	}
	return &contract{t, handler, document, map[string]bool{}, false}
}

// expect takes a path, and after a space the body of a batch.
func (c *contract) expect(code int, target string, headers ...string) {
	c.t.Helper()
	path, body, _ := strings.Cut(target, " ")
	request := httptest.NewRequest(http.MethodGet, path, strings.NewReader(body))
	if body != "" || strings.HasPrefix(path, "/v1/lookups") || strings.HasSuffix(request.URL.Path, "retire") {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/json")
	}
	if code == http.StatusRequestTimeout {
		request.Body = io.NopCloser(iotest.ErrReader(os.ErrDeadlineExceeded))
	}
	request.Header.Set("Authorization", "Bearer secret")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response := httptest.NewRecorder()
	c.handler.ServeHTTP(response, request)
	request.Body = io.NopCloser(strings.NewReader(body))
	if response.Code != code {
		c.t.Errorf("%.80s: got %d %s, want %d", target, response.Code, response.Body, code)
	}
	if err := c.validate(request, response); err != nil {
		c.t.Errorf("%s: %v", target, err)
	}
}

func (c *contract) validate(request *http.Request, response *httptest.ResponseRecorder) error {
	router, err := legacy.NewRouter(c.document)
	if err != nil {
		return err
	}
	route, parameters, err := router.FindRoute(request)
	if err != nil {
		return err
	}
	c.seen[route.Path+" "+strconv.Itoa(response.Code)] = true
	options := &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	asked := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
	if err := openapi3filter.ValidateRequest(c.t.Context(), asked); err != nil && !slices.Contains(refusals, response.Code) && !c.unread {
		return fmt.Errorf("the server took a request that the document forbids: %w", err)
	}
	answered := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: asked, Status: response.Code, Header: response.Header(), Options: options,
	}
	bodies := slices.Values([][]byte{response.Body.Bytes()})
	if response.Header().Get("Content-Type") == jsonLines {
		bodies = bytes.Lines(response.Body.Bytes())
	}
	for body := range bodies {
		err = errors.Join(err, openapi3filter.ValidateResponse(c.t.Context(), answered.SetBodyBytes(body)))
	}
	return err
}

type busyGateway struct{ door.Unattended }

func (busyGateway) Busy() bool { return true }

// refusalOfTheDoor answers any request with what a real server, when overloaded, gives for all of them alike.
func refusalOfTheDoor(t *testing.T) http.Handler {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := api.Serve(listener, door.Config{Gateway: busyGateway{}, Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(func() { _ = server.Close() })
	return &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.Method, r.Out.URL = http.MethodGet, &url.URL{Scheme: "http", Host: listener.Addr().String(), Path: "/v1/gateways"}
	}}
}

func TestServerKeepsToTheDocument(t *testing.T) {
	fleet := directorytest.NewFake(2, 5)
	fleet.Repairing = []fernmoor.Range{fernmoor.Prefix(directorytest.FeederID(2, 1), 16)}
	fleet.Self.Profile = fernmoor.Profile{Name: "North", Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"recloser"}}
	fleet.Self.Warnings = []fernmoor.Warning{{Code: "wrong_key", Peer: fleet.Members[1].Address}, {Code: "isolated"}}
	fleet.Profiles[fleet.Self.ID] = fleet.Self.Profile
	fleet.Silence(directorytest.FeederID(1, 4), directorytest.FeederID(2, 4))
	fleet.Clone(directorytest.FeederID(1, 1))
	fleet.Clone(directorytest.FeederID(2, 1))
	fleet.Partitioned = true
	c := newContract(t, fleet)

	for target, code := range map[string]int{
		"/v1/gateways/0101000000000002?trace=true&timeout=500ms":               200,
		"/v1/gateways/0101000000000001?trace=true&timeout=500ms":               503,
		"/v1/gateways/0x0101000000000002":                                      200,
		"/v1/gateways/ff":                                                      404,
		"/v1/gateways/01020000000000ff":                                        503,
		"/v1/gateways/north":                                                   400,
		"/v1/gateways/ff?timeout=61s":                                          400,
		"/v1/gateways?prefix=0101000000000000/16&limit=2":                      200,
		"/v1/gateways?prefix=0101000000000000/16&stream=true&include=profile":  200,
		"/v1/gateways?prefix=0/0&stream=true":                                  200,
		"/v1/gateways?from=0&to=ff":                                            200,
		"/v1/gateways?prefix=0102000000000000/16":                              503,
		"/v1/gateways?prefix=0101/16":                                          400,
		"/v1/gateways/0101000000000002/status":                                 200,
		"/v1/gateways/0101000000000001/status":                                 503,
		"/v1/gateways/0101000000000004/status":                                 404,
		"/v1/gateways/0102000000000004/status":                                 503,
		"/v1/gateways/0101000000000002/why":                                    200,
		"/v1/gateways/0101000000000004/why?feeder=16&timeout=5s":               200,
		"/v1/gateways/0102000000000004/why":                                    200,
		"/v1/gateways/north/why":                                               400,
		"/v1/gateways/north/status":                                            400,
		"/v1/gateways/0101000000000004":                                        404,
		"/v1/gateways/0102000000000004":                                        503,
		"/v1/gateways?prefix=0101000000000000/16&include=profile&tag=recloser": 200,
		`/v1/lookups?include=profile {"ids":["0101000000000001","0101000000000004","0102000000000004","ff"]}`: 200,
		`/v1/lookups {"ids":`:                       408,
		`/v1/lookups {"ids":["north"]}`:             400,
		"/v1/lookups " + strings.Repeat(" ", 4<<20): 413,
		"/v1/status": 200,
		"/readyz":    200,
		"/metrics":   200,
	} {
		c.expect(code, target)
	}
	limit := c.document.Paths.Find("/v1/gateways").Get.Parameters.GetByInAndName("query", "limit").Schema.Value
	c.expect(200, fmt.Sprint("/v1/gateways?from=0&to=ff&limit=", *limit.Max))
	c.expect(400, fmt.Sprint("/v1/gateways?from=0&to=ff&limit=", *limit.Max+1))
	fleet.Self.Joined = false
	c.expect(503, "/readyz")
	c.expect(200, "/v1/watch?prefix=0101000000000000/16&from=0&to=ff")
	c.expect(200, "/v1/watch?prefix=0101000000000000/16&prefix=0102000000000000/16")
	c.expect(400, "/v1/watch?from=0")
	c.expect(200, "/v1/health?prefix=0/0")
	c.expect(200, "/v1/health?from=0&to=ff")
	c.expect(400, "/v1/health")
	c.expect(200, "/v1/health/tags?prefix=0/0&by=firmware")
	c.expect(400, "/v1/health/tags?prefix=0/0&by=a=b")
	c.expect(200, "/v1/watch/outage")
	c.expect(400, "/v1/watch/outage?prefix=north")
	for target, code := range map[string]int{
		"/v1/picture?prefix=0/0&district=8&feeder=16": 200, "/v1/picture?from=0101&to=0102": 200, "/v1/picture?prefix=0/0&feeder=x": 400,
		"/v1/find?text=10.&limit=1": 200, "/v1/find?text=x&prefix=0/1": 200, "/v1/find": 400,
		"/v1/picture/retire?prefix=0/0": 200, "/v1/picture/retire": 400, "/v1/parse?text=0101+0102": 200, "/v1/parse": 400,
		"/v1/picture/unretire?prefix=0/0": 200, "/v1/picture/unretire": 400, "/v1/picture/retired?page=0": 200, "/v1/picture/retired?page=x": 400,
		"/v1/revocations?page=0": 200, "/v1/revocations?page=x": 400, `/v1/revocations {"revocations":[{"number":"0000000000000001","version":1,"signature":"AA=="}]}`: 200,
	} {
		c.expect(code, target)
	}
	c.expectOfTheHistory(fleet)
	fleet.Full = true
	c.expect(503, "/v1/picture?prefix=0/0")
	c.expect(503, "/v1/watch?from=0&to=ff")
	c.expectRefusalsAndNoUnseenCode(t)
}

func (c *contract) expectRefusalsAndNoUnseenCode(t *testing.T) {
	overloaded := &contract{t, refusalOfTheDoor(t), c.document, c.seen, true}
	for path, item := range c.document.Paths.Map() {
		overloaded.expect(503, path)
		c.expect(401, path, "Authorization", "Bearer wrong")
		c.expect(403, path, "Sec-Fetch-Site", "cross-site")
		for code := range cmp.Or(item.Get, item.Post).Responses.Map() {
			if !c.seen[path+" "+code] {
				t.Errorf("%s documents %s, which never occurred", path, code)
			}
		}
	}
}

func (c *contract) expectOfTheHistory(fleet *directorytest.Fake) {
	fleet.Stored = []fernmoor.StoredEvent{
		{Cursor: "1-a", Kind: fernmoor.EventGap, Ranges: []fernmoor.Span{{To: 1}}, Reason: "unwatched", Date: fernmoor.Date{After: time.Now(), Time: time.Now()}},
		{Cursor: "2-a", Kind: fernmoor.EventDown, Gateway: fernmoor.Member{Record: fernmoor.Record{Peer: fleet.Members[0]}, Boot: 1}, Partitioned: true, Restated: true},
	}
	for target, code := range map[string]int{"/v1/events?prefix=0/0&follow=true&heartbeats=true": 200, "/v1/events?after=3-b": 410, "/v1/events?follow=x": 400, "/metrics?district=65": 400} {
		c.expect(code, target)
	}
}
