package cli

import (
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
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

func TestARangeThatIsRefusedSaysWhatItWaitsFor(t *testing.T) {
	fleet := stormyFleet()
	fleet.Unconfirmed = []fernmoor.Unconfirmed{{ID: 7, WaitsFor: fernmoor.WaitVerdict}, {ID: 9, WaitsFor: "something new"}}
	server := httptest.NewServer(api.Handler(api.Config{Directory: fleet}))
	defer server.Close()
	const text = "0000000000000007 is silent, and its neighbors have yet to find it or give it up. 0000000000000009 is not confirmed yet."
	const field = `"unconfirmed":[{"id":"0000000000000007","waits_for":"verdict"},`
	for flags, want := range map[string]string{
		"": text, " --profile": text, " --stream": text, " --json": field, " --stream --json": field,
	} {
		if code, output := askAgent(t, server.URL, "range 0/0"+flags); code != exitRetry || !strings.Contains(output, want) {
			t.Errorf("with%s: got %d, %s", flags, code, output[max(0, len(output)-500):])
		}
	}
}
