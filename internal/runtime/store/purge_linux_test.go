package store

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A linked data folder may hold others' files, so the package's purge goes by a list of names.
func TestAPurgeKnowsEveryFile(t *testing.T) {
	dir, names := t.TempDir(), slices.Clone(replacedNames)
	for _, prefix := range replacedPrefixes {
		names = append(names, prefix+"0123abcd")
	}
	for _, name := range names {
		must(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		must(t, os.WriteFile(filepath.Join(dir, "."+name+"123"), nil, 0o600))
	}
	const purge = `. ../../../packaging/common.sh; remove_agent_files "$0"; ls -A "$0"`
	if left, err := exec.CommandContext(t.Context(), "sh", "-ec", purge, dir).CombinedOutput(); err != nil || len(left) > 0 {
		t.Errorf("it leaves %v: %v", strings.Fields(string(left)), err)
	}
}
