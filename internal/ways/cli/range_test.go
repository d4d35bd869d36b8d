package cli

import (
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/ways/api"
)

func TestARangeFromACutOffAgentIsResumedAtItsStart(t *testing.T) {
	fleet := stormyFleet()
	fleet.Partitioned = true
	server := httptest.NewServer(api.Handler(api.Config{Directory: fleet}))
	defer server.Close()
	for command, want := range map[string]string{
		"range 0/0":        "Go on with: fernmoor range 0000000000000000 ",
		"range 0/0 --json": `"next":"0000000000000000"`,
	} {
		if code, output := askAgent(t, server.URL, command); code != exitRetry || !strings.Contains(output, want) {
			t.Errorf("%s: got %d, %s", command, code, output[max(0, len(output)-500):])
		}
	}
}

func TestAnEmptyTagIsBadUsage(t *testing.T) {
	if code, output := askAgent(t, "127.0.0.1:1", "range 0/0 --tag="); code != exitUsage || !strings.Contains(output, "--tag is empty") {
		t.Errorf("got %d, %s", code, output)
	}
}
