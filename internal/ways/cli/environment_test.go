package cli

import (
	"bytes"
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
)

func TestCommandsAskTheAgentThatTheEnvironmentNames(t *testing.T) {
	server := httptest.NewServer(api.Handler(api.Config{Directory: stormyFleet()}))
	defer server.Close()
	for _, values := range [][2]string{{server.URL, "nowhere"}, {"", server.URL}} {
		t.Setenv("FERNMOOR_AGENT", values[0])
		t.Setenv("FERNMOOR_API", values[1])
		var output bytes.Buffer
		if code := run(t.Context(), []string{"status"}, &output, &output); code != exitOK {
			t.Errorf("%q: exit %d: %s", values, code, &output)
		}
	}
}

func TestAnAgentThatCannotListenNamesTheVariable(t *testing.T) {
	taken := httptest.NewServer(nil)
	defer taken.Close()
	t.Setenv("FERNMOOR_API", taken.Listener.Addr().String())
	key := saved(t, fernmoor.FormatKey(fernmoor.NewKey()))
	var output bytes.Buffer
	code := run(t.Context(), []string{"agent", "--id", "1", "--listen", "127.0.0.1:0", "--key-file", key, "--data", t.TempDir()}, &output, &output)
	if code == exitOK || !strings.Contains(output.String(), "set FERNMOOR_AGENT instead") {
		t.Errorf("exit %d: %s", code, &output)
	}
}
