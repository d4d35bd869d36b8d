package fleet

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func TestDisksAreFoundAsTheScenarioSays(t *testing.T) {
	for state, want := range map[scenario.Disk]string{
		scenario.DiskKept: "newest", scenario.DiskEmpty: "", scenario.DiskStale: "first", scenario.DiskTorn: "new",
	} {
		d := disk(filepath.Join(t.TempDir(), "gateway"))
		file := filepath.Join(string(d), "peers")
		err := errors.Join(os.Mkdir(string(d), 0o700), os.WriteFile(file, []byte("first"), 0o600), d.snapshot(),
			os.WriteFile(file, []byte("newest"), 0o600), d.prepare(state))
		if got, _ := os.ReadFile(file); err != nil || string(got) != want {
			t.Errorf("%s: got %q, %v; want %q", state, got, err, want)
		}
		if err := disk(filepath.Join(t.TempDir(), "never-ran")).prepare(state); err != nil {
			t.Errorf("%s, with no folder yet: %v", state, err)
		}
	}
}
