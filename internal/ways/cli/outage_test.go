package cli

import (
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestOutageExitsZeroOnlyWithACompleteList(t *testing.T) {
	for _, test := range []struct {
		args, want string
		cutOff     bool
		code       int
	}{
		{"0/0", "0101000000000002  -  (silent at ", false, exitOK},
		{"0/0 --json", `"complete":true`, false, exitOK},
		{"0/0", "cut off", true, exitRetry},
		{"--retire 01010000 00000002", "0101000000000002 is not dark", false, exitNotFound},
		{"--unretire 0101000000000002", "dark again: 0", false, exitOK},
		{"--unretire 0101000000000001", "dark again: 0", false, exitOK},
		{"01010000 00000002", "range starts at", false, exitUsage},
		{"--retire 0/0", "add --yes", false, exitUsage},
		{"--retire --yes 0/0 --json", `{"retired":0}`, false, exitOK},
		{"--unretire 0/0 --json", `{"unretired":0}`, false, exitOK},
		{"--retired 0/0 --json", `{"retired":[]}`, false, exitOK},
		{"--retire --unretire 1", "none of the others", false, exitUsage},
		{"0101/16", "did you mean", false, exitUsage},
	} {
		fleet := directorytest.NewFake(1, 3)
		fleet.Silent, fleet.Partitioned = []fernmoor.Peer{{ID: fleet.Members[1].ID}}, test.cutOff
		server := httptest.NewServer(api.Handler(api.Config{Directory: fleet, DataDir: t.TempDir()}))
		var out strings.Builder
		code := run(t.Context(), append([]string{"outage", "--api", server.URL}, strings.Fields(test.args)...), &out, &out)
		if server.Close(); code != test.code || !strings.Contains(out.String(), test.want) {
			t.Errorf("%s: exit %d, %s", test.args, code, &out)
		}
	}
}
