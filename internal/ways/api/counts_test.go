package api

import (
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestRequestsAreCountedByWhatTheirClientsGot(t *testing.T) {
	fleet := directorytest.NewFake(1, 3)
	fleet.Clone(directorytest.FeederID(1, 2))
	counted := regexp.MustCompile(`fernmoor_requests_total\{outcome="(\w+)"\} ([1-9])`)
	for request, want := range map[string]string{
		"GET /v1/gateways/0101000000000001":                                    "found1",
		"GET /v1/gateways/0101000000000002":                                    "retry1",
		"GET /v1/gateways/9":                                                   "not_found1",
		"GET /v1/gateways/zz":                                                  "",
		"GET /v1/gateways?prefix=0/8":                                          "complete1",
		"GET /v1/gateways?prefix=0/8&stream=true":                              "complete1",
		`POST /v1/lookups {"ids":["9","0101000000000001","0101000000000002"]}`: "found1not_found1retry1",
	} {
		h, page := Handler(Config{Directory: fleet}), httptest.NewRecorder()
		parts := append(strings.Fields(request), "")
		h.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(parts[0], "http://localhost"+parts[1], strings.NewReader(parts[2])))
		h.ServeHTTP(page, httptest.NewRequest("", "http://localhost/metrics", nil))
		got := ""
		for _, match := range counted.FindAllStringSubmatch(page.Body.String(), -1) {
			got += match[1] + match[2]
		}
		if got != want {
			t.Errorf("%s counts as %q, want %q", request, got, want)
		}
	}
}
