// Package packaging_test builds the Debian packages, and tries them with dpkg in a scratch root.
package packaging_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
)

func run(t *testing.T, command ...string) {
	t.Helper()
	if said, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, said)
	}
}

func write(t *testing.T, path, content string) {
	t.Helper()
	_ = os.MkdirAll(filepath.Dir(path), 0o755)
	if err := os.WriteFile(path, []byte(content), 0o755); err != nil {
		t.Fatal(err)
	}
}

func TestPackages(t *testing.T) {
	if _, err := exec.LookPath("dpkg"); err != nil || runtime.GOOS != "linux" {
		t.Skip("dpkg is not on PATH")
	}
	dist := filepath.Join(t.TempDir(), "dist")
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin:/sbin") // dpkg wants to find ldconfig.
	run(t, "env", "DIST="+dist, "TARGETS="+runtime.GOARCH, "LAPTOPS=", "VERSION=9.0", "DPKG_DEB_COMPRESSOR_TYPE=none", "./dist.sh")
	deb := filepath.Join(dist, "fernmoor_9.0_"+runtime.GOARCH+".deb")

	t.Run("refuse an upgrade that skips a release", func(t *testing.T) { testRefusals(t, deb) })
	t.Run("replace a damaged program", func(t *testing.T) { testReinstalling(t, deb) })
	t.Run("keep to the conventions", func(t *testing.T) { runOnScratchMachine(t, dist, "conventions.sh") })
	t.Run("restore and roll back by the manual", func(t *testing.T) { testManual(t, dist) })
	t.Run("state a size that does not depend on the file system", func(t *testing.T) {
		const sum = `dpkg-deb -c "$0" | awk '{ kib += /^d/ ? 1 : int(($3 + 1023) / 1024) } END { print kib }'`
		run(t, "sh", "-c", `[ "$(`+sum+`)" = "$(dpkg-deb -f "$0" Installed-Size)" ]`, deb)
	})
	t.Run("include an image that runs", func(t *testing.T) { testImage(t, dist) })
	t.Run("list all that is linked in", func(t *testing.T) { testBill(t, dist) })
	t.Run("have no dead link", func(t *testing.T) {
		root := t.TempDir()
		run(t, "dpkg-deb", "-x", deb, root)
		testLinks(t, filepath.Join(root, "usr/share/doc/fernmoor"))
		testLinks(t, "../docs")
	})
}

// emptyRoot returns a root, and the command that only unpacks into it. That runs the checks, and leaves the machine's users and services alone.
func emptyRoot(t *testing.T) (root string, unpack []string) {
	root = t.TempDir()
	write(t, root+"/var/lib/dpkg/status", "")
	_ = os.Mkdir(root+"/var/lib/dpkg/updates", 0o755)
	return root, []string{"dpkg", "--root", root, "--log", root + "/log", "--force-not-root", "--force-script-chrootless", "--unpack"}
}

func testReinstalling(t *testing.T, deb string) {
	root, unpack := emptyRoot(t)
	run(t, append(unpack, deb)...)
	program := root + "/usr/bin/fernmoor"
	whole, _ := os.ReadFile(program)
	for _, damaged := range []string{"", "\x00garbage", string(whole[:len(whole)/2])} {
		_ = os.Remove(program)
		write(t, program, damaged)
		run(t, append(unpack, deb)...)
		run(t, program, "--version")
	}
	_ = os.Remove(program)
	run(t, append(unpack, deb)...)
}

// runOnScratchMachine has a script install for real, on a machine that is a throwaway layer over this one. Its processes end with it.
func runOnScratchMachine(t *testing.T, dist, name string) {
	machine := []string{"unshare", "--mount", "--net", "--pid", "--kill-child", "testdata/scratch-machine.sh", t.TempDir(), dist}
	if err := exec.CommandContext(t.Context(), machine[0], append(machine[1:], "true")...).Run(); err != nil {
		t.Skipf("it needs root and overlayfs: %v", err)
	}
	script, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	run(t, append(machine, string(script))...)
}

// testManual runs the commands of the manual's own pages, with this package and that of 0.6.1.
func testManual(t *testing.T, dist string) {
	const release = "b19cef47"
	if exec.CommandContext(t.Context(), "sh", "-ec", "git cat-file -e "+release+"; command -v ip; command -v apt").Run() != nil {
		t.Skip("it needs the history, ip and apt")
	}
	source := t.TempDir()
	const build = `git -C .. archive "$1" | tar -x -C "$2"; TARGETS=$3 VERSION=0.6.1 DPKG_DEB_COMPRESSOR_TYPE=none "$2/packaging/dist.sh"; cp "$4"/*.deb "$2/dist"`
	run(t, "sh", "-ec", build, "sh", release, source, runtime.GOARCH, dist)
	runOnScratchMachine(t, source+"/dist", "manual.sh")
}

// earlierPackage has a program that states its version, and a wire version unless that is empty.
func earlierPackage(t *testing.T, version, wire string) string {
	dir := t.TempDir()
	write(t, dir+"/p/DEBIAN/control", "Package: fernmoor\nVersion: "+version+"\nArchitecture: all\nMaintainer: none\nDescription: earlier\n")
	write(t, dir+"/p/usr/bin/fernmoor", "#!/bin/sh\n[ $1 = --version ] && echo fernmoor version "+version+" || echo "+wire+"\n")
	write(t, dir+"/p/etc/fernmoor/agent.toml", "")
	run(t, "dpkg-deb", "--root-owner-group", "-b", dir+"/p", dir+"/p.deb")
	return dir + "/p.deb"
}

func testRefusals(t *testing.T, current string) {
	const throughPrevious = "Next step: upgrade every gateway to 0.6.1 first"
	for _, c := range []struct {
		version, wire string
		unfinished    bool
		refusal       string
	}{
		{version: "0.6.1", wire: "4"},
		{version: "0.6.1+20270108.120000.gb19cef4", wire: "4"},
		{version: "0.6.1", wire: "4", unfinished: true, refusal: "fernmoor upgrade finish"},
		{version: "0.6.0+20270109.120000.g81d6e32", wire: "4", refusal: throughPrevious},
		{version: "0.4.0", wire: "4", refusal: throughPrevious},
		{version: "0.2.0", refusal: throughPrevious},
		{version: "7.0", refusal: throughPrevious},
	} {
		root, unpack := emptyRoot(t)
		run(t, append(unpack, earlierPackage(t, c.version, c.wire))...)
		if c.unfinished {
			write(t, root+"/etc/fernmoor/switched", "")
		}
		said, err := exec.CommandContext(t.Context(), unpack[0], append(unpack[1:], current)...).CombinedOutput()
		program, _ := os.ReadFile(root + "/usr/bin/fernmoor")
		if refused := c.refusal != ""; (err != nil) != refused || !strings.Contains(string(said), c.refusal) || strings.HasPrefix(string(program), "#!") != refused {
			t.Errorf("%+v: %v\n%s", c, err, said)
		}
	}
}

var (
	link       = regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]*))?\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInSlugs = regexp.MustCompile(`[^\w -]`)
)

func testLinks(t *testing.T, dir string) {
	pages, _ := filepath.Glob(dir + "/*.md")
	if len(pages) < 10 {
		t.Fatalf("%s has only %v", dir, pages)
	}
	for _, page := range pages {
		text, _ := os.ReadFile(page)
		for _, match := range link.FindAllStringSubmatch(string(text), -1) {
			path := page
			if match[1] != "" {
				path = filepath.Join(dir, match[1])
			}
			if _, err := os.Stat(path); err != nil || match[2] != "" && !hasAnchor(path, match[2]) {
				t.Errorf("%s has the dead link %s", page, match[0])
			}
		}
	}
}

func hasAnchor(path, anchor string) bool {
	text, _ := os.ReadFile(path)
	for _, match := range heading.FindAllStringSubmatch(string(text), -1) {
		if strings.ReplaceAll(notInSlugs.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}
