package upgrade

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/ways/config"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newGateway returns a machine with these settings, and the calls made to its systemd.
func newGateway(t *testing.T, text string) (*Gateway, *[]string) {
	t.Helper()
	path, calls := filepath.Join(t.TempDir(), "agent.toml"), new([]string)
	must(t, os.WriteFile(path, []byte("data = \"data\"\n"+text), 0o600))
	settings, err := config.Load(path)
	must(t, err)
	return &Gateway{Settings: *settings, SyncFolder: SyncFolder, Systemctl: func(_ context.Context, verb, unit string) error {
		*calls = append(*calls, verb+" "+strings.TrimSuffix(unit, ".service"))
		return nil
	}}, calls
}

func TestEachAgentOfAControlCenterGetsItsOwnPorts(t *testing.T) {
	g, _ := newGateway(t, `advertise = "[fd00::1]:7470"
seed = ["seeds.grid:7470", "10.0.0.2:9000"]
api = "10.0.0.1:7471"
dns = ":53"
token_file = "t"
tls_cert = "c"
tls_key = "k"`)
	for _, switched := range []bool{false, true} {
		s := g.Settings
		s.Beside = true
		standby, err := Adapt(&s)
		got := strings.Join(slices.Concat([]string{s.Listen, s.Advertise, filepath.Base(s.DataDir)}, s.Seeds, s.API, []string{s.DNS}), " ")
		want := ":7480 [fd00::1]:7480 next seeds.grid:7480 10.0.0.2:9010 " + map[bool]string{false: "127.0.0.1:7481 ", true: "10.0.0.1:7471 :53"}[switched]
		if listeners, _ := s.Listeners(); err != nil || standby == switched || got != want || !listeners[0].TLS || !listeners[0].Token {
			t.Errorf("switched %v: got %q, standby %v, %+v, %v", switched, got, standby, listeners, err)
		}
		must(t, g.Switch(t.Context()))
	}
	if environment, _ := os.ReadFile(SwitchedFile(g.Settings.File)); !strings.HasSuffix(string(environment), "\nFERNMOOR_API=127.0.0.1:7481\nFERNMOOR_DNS=127.0.0.1:0\n") {
		t.Errorf("the old agent gets %q", environment)
	}
	if _, err := Adapt(&g.Settings); err == nil || !strings.Contains(err.Error(), "dpkg --configure") {
		t.Errorf("a second agent of this version may start: %v", err)
	}
}

func TestWhatTheNewAgentStoredFollowsIt(t *testing.T) {
	g, calls := newGateway(t, "")
	data := g.Settings.DataDir
	must(t, os.MkdirAll(filepath.Join(data, "next"), 0o700))
	for name, content := range map[string]string{"peers": "old", "next/peers": "new", "next/fleet": "size", "next/runs": "3"} {
		must(t, os.WriteFile(filepath.Join(data, name), []byte(content), 0o600))
	}
	holds := func(names ...string) (contents string) {
		for _, name := range names {
			content, _ := os.ReadFile(filepath.Join(data, name))
			contents += string(content) + ","
		}
		return contents
	}
	must(t, g.markSwitched())
	for range 2 { // as when dpkg is run again
		*calls = nil
		if must(t, g.Finish(t.Context())); g.Switched() || holds("peers", "fleet", "runs", "next/peers") != "new,size,,," {
			t.Errorf("finished with %s", holds("peers", "fleet", "runs", "next/peers"))
		}
	}
	if got := strings.Join(*calls, ", "); got != "enable fernmoor, stop fernmoor, stop fernmoor-next, start fernmoor, disable fernmoor-next" {
		t.Errorf("finished by %s", got)
	}
	if must(t, g.Reopen(t.Context())); !g.Switched() || holds("peers", "next/peers", "next/fleet") != "new,new,size," || !slices.Contains(*calls, "enable fernmoor-next") {
		t.Errorf("reopened with %s, by %v", holds("peers", "next/peers", "next/fleet"), *calls)
	}
}
