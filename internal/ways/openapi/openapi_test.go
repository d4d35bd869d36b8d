package openapi_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// contract sends requests to the real handler, and checks each exchange against the document that it serves.
type contract struct {
	t        *testing.T
	handler  http.Handler
	document *openapi3.T
	// seen holds "path code" for each documented response that has occurred.
	seen map[string]bool
}

func newContract(t *testing.T, fleet *directorytest.Fake) *contract {
	handler := api.Handler(api.Config{Directory: fleet, Token: func() string { return "secret" }})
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
	return &contract{t, handler, document, map[string]bool{}}
}

func (c *contract) expect(code int, target string, headers ...string) {
	c.t.Helper()
	request := httptest.NewRequest(http.MethodGet, target, nil)
	request.Header.Set("Authorization", "Bearer secret")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response := httptest.NewRecorder()
	c.handler.ServeHTTP(response, request)
	if response.Code != code {
		c.t.Errorf("%s: got %d %s, want %d", target, response.Code, response.Body, code)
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
	if err := openapi3filter.ValidateRequest(c.t.Context(), asked); err != nil && response.Code != http.StatusBadRequest {
		return fmt.Errorf("the server took a request that the document forbids: %w", err)
	}
	answered := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: asked, Status: response.Code, Header: response.Header(), Options: options,
	}
	return openapi3filter.ValidateResponse(c.t.Context(), answered.SetBodyBytes(response.Body.Bytes()))
}

func TestServerKeepsToTheDocument(t *testing.T) {
	fleet := directorytest.NewFake(2, 5)
	fleet.Repairing = []fernmoor.Range{fernmoor.Prefix(directorytest.FeederID(2, 1), 16)}
	fleet.Self.Profile = fernmoor.Profile{Name: "North", Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"recloser"}}
	fleet.Self.Warnings = []fernmoor.Warning{{Code: "wrong_key", Peer: fleet.Members[1].Address}, {Code: "isolated"}}
	fleet.Profiles[fleet.Self.ID] = fleet.Self.Profile
	c := newContract(t, fleet)

	for target, code := range map[string]int{
		"/v1/gateways/0101000000000001?trace=true&timeout=500ms": 200,
		"/v1/gateways/0x0101000000000002":                        200,
		"/v1/gateways/ff":                                        404,
		"/v1/gateways/01020000000000ff":                          503,
		"/v1/gateways/north":                                     400,
		"/v1/gateways/ff?timeout=61s":                            400,
		"/v1/gateways?prefix=0101000000000000/16&limit=2":        200,
		"/v1/gateways?from=0&to=ff":                              200,
		"/v1/gateways?prefix=0102000000000000/16":                503,
		"/v1/gateways?prefix=0101/16":                            400,
		"/v1/status":                                             200,
		"/readyz":                                                200,
		"/metrics":                                               200,
	} {
		c.expect(code, target)
	}
	limit := c.document.Paths.Find("/v1/gateways").Get.Parameters.GetByInAndName("query", "limit").Schema.Value
	c.expect(200, fmt.Sprint("/v1/gateways?from=0&to=ff&limit=", *limit.Max))
	c.expect(400, fmt.Sprint("/v1/gateways?from=0&to=ff&limit=", *limit.Max+1))
	fleet.Self.Joined = false
	c.expect(503, "/readyz")

	for path, item := range c.document.Paths.Map() {
		c.expect(401, path, "Authorization", "Bearer wrong")
		c.expect(403, path, "Sec-Fetch-Site", "cross-site")
		for code := range item.Get.Responses.Map() {
			if !c.seen[path+" "+code] {
				t.Errorf("%s documents %s, which never occurred", path, code)
			}
		}
	}
}
