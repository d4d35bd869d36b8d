package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestAnAuditWhoseAgentStopsMidwayIsUndecided(t *testing.T) {
	handler := api.Handler(api.Config{Directory: directorytest.NewFake(1, 300)})
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// It is gone after the feeder's first page.
		if !strings.HasSuffix(r.URL.Query().Get("from"), "000") {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(w, r)
	}))
	defer agent.Close()
	code, output := askAgent(t, agent.URL, "audit "+saved(t, "0101000000000001\n010100000000012c\n"))
	if code != exitRetry || !strings.Contains(output, "1 found, 0 not found, 1 undecided") {
		t.Errorf("exit %d: %s", code, output)
	}
}

func TestNoAuditPassesOverADeadGatewayThatItsFileMentions(t *testing.T) {
	fleet := directorytest.NewFake(2, 3)
	for _, id := range []fernmoor.ID{0x0901000000000009, 0x5bc8fbbcbde5c099, 0xb0c11fdecb91ce37, 0xd76d4330f1446bea} {
		fleet.Members = append(fleet.Members, fernmoor.Peer{ID: id, Address: fleet.Members[0].Address})
	}
	fleet.Silence(0x0901000000000009)
	agent := httptest.NewServer(api.Handler(api.Config{Directory: fleet}))
	defer agent.Close()
	const random, planned = "id,remark\n5bc8fbbcbde5c099,\nb0c11fdecb91ce37,", "id,remark\n0101000000000001,"
	for text, want := range map[string]int{
		random + "replaced by 87b0b125ec1d7da0":                                                          exitUsage,
		random + "replaced by d76d4330f1446bea":                                                          exitOK,
		random + "see d76d4330f1446bea and 87b0b125ec1d7da0":                                             exitUsage,
		random + "replaced by GW87b0b125ec1d7da0":                                                        exitUsage,
		planned + "replaced by gw_0101000000000009":                                                      exitUsage,
		"District 0101000000000000, up to 0101ffffffffffff\n" + planned:                                  exitOK,
		"id,radio\n5bc8fbbcbde5c099,DevEUI 70B3D5A1C2E4F607\nb0c11fdecb91ce37,DevEUI 70B3D5A1C2E4F608\n": exitOK,
		random + "SIM 8944100012345678":                                                                  exitOK,
		planned + "replaced by 0101000000000009":                                                         exitUsage,
		planned + "replaced by 0101000000000002":                                                         exitOK,
		planned + "moved to 0901000000000009":                                                            exitUsage,
		planned + "build 9f3c2ab17e44d0c1":                                                               exitOK,
		"With the spare 0101000000000009\n" + planned:                                                    exitUsage,
		"Gateways of feeder 0101000000000000\n" + planned:                                                exitOK,
		"# replaced 0101000000000009 in May\n" + planned:                                                 exitOK,
	} {
		path := saved(t, text)
		if code, output := askAgent(t, agent.URL, "audit --csv "+path); code != want || strings.Contains(output, "bad_row") != (want == exitUsage) {
			t.Errorf("%q: exit %d, want %d: %s", text, code, want, output)
		}
		if code, output := askAgent(t, agent.URL, "audit --column id "+path); code != exitOK {
			t.Errorf("%q with its column named: exit %d: %s", text, code, output)
		}
	}
}
