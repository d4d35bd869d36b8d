package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/run/layout"
)

// testFullSizeScript has two loopback addresses for hosts, and a local shell in place of ssh.
func testFullSizeScript(t *testing.T, p programs) {
	site, claim, err := layout.ClaimLoopback()
	if err != nil {
		t.Fatal(err)
	}
	defer claim.Close()
	dir, home, first := t.TempDir(), t.TempDir(), site.Block.Addr().Next()
	hosts := writeFile(t, dir, "hosts.txt", fmt.Sprintf("# the rig\r\n%v\r\n%v\r\n", first, first.Next()))
	remote := writeFile(t, dir, "remote", fmt.Sprintf("cd %q && exec sh -c \"$2\"\n", home))
	script := exec.CommandContext(t.Context(), "../../scripts/full-size.sh", hosts, dir, everyFault)
	script.Env = append(os.Environ(), "REMOTE=sh "+remote, "FERNLAB="+filepath.Join(string(p), "fernlab"), "LAUNCH_SECONDS=3", "WARM_UP_SECONDS=3")
	if output, err := script.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if r := readReport(t, filepath.Join(dir, filepath.Base(everyFault), "report")); !r.OK || r.Lookups.Count == 0 {
		t.Errorf("%d lookups, and these violations: %v", r.Lookups.Count, r.Violations)
	}
	if left, _ := os.ReadDir(home); len(left) > 0 {
		t.Errorf("the hosts are left with %v", left)
	}
}
