// Package archtest holds the tests that keep the code's layers apart.
package archtest

import (
	"errors"
	"go/build"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	module = "fernmoor.example/fernmoor"
	root   = "../.."
)

// layers run from the top down. A package may import its own layer and those below.
// An entry covers the folders under it.
var layers = [][]string{
	{"cmd"},
	{"internal/lab"},
	{"internal/ways/cli", "internal/ways/agent", "internal/ways/config", "internal/ways/audit", "internal/ways/forward", "internal/ways/outages", "internal/ways/replacement"},
	{"internal/ways/api", "internal/ways/answer", "internal/ways/dns", "internal/ways/openapi", "internal/ways/statuspage", "internal/ways/directorytest", "internal/runtime/nodetest"},
	{"internal/ways/door", "internal/ways/access"},
	{".", "client"},
	{"internal/runtime/loops"},
	{"internal/runtime/node", "internal/runtime/batch"},
	{"internal/runtime/keeper"},
	{"internal/runtime/health", "internal/runtime/why", "internal/runtime/watches"},
	{"internal/runtime/outlet", "internal/runtime/resolve", "internal/runtime/seat"},
	{"internal/runtime/store"},
	{"internal/runtime/recorder"},
	{"internal/runtime/ledger"},
	{"internal/runtime/earlier"},
	{"internal/runtime/authority", "internal/runtime/clock", "internal/runtime/transport", "internal/runtime/profile", "internal/runtime/link"},
	{"directory"},
	{"internal/protocol/gateway"},
	{"internal/protocol/leafwatch"},
	{"internal/protocol/census", "internal/protocol/inquiry", "internal/protocol/watch", "internal/protocol/leaf", "internal/protocol/leafsearch", "internal/protocol/host"},
	{"internal/protocol/search", "internal/protocol/leafkey"},
	{"internal/protocol/route"},
	{"internal/protocol/leaflist", "internal/protocol/join", "internal/protocol/keyring", "internal/protocol/merge"},
	{"internal/protocol/tenure", "internal/protocol/roster", "internal/protocol/register", "internal/protocol/reply", "internal/protocol/known"},
	{"internal/protocol/veto", "internal/protocol/proof"},
	{"internal/protocol/repairtest"},
	{"internal/protocol/exchange"},
	{"internal/protocol/contact"},
	{"internal/protocol/detector"},
	{"internal/protocol/overlay"},
	{"internal/protocol/peer"},
	{"internal/protocol/pacer"},
	{"internal/protocol/session"},
	{"internal/protocol/coretest"},
	{"internal/protocol/base", "internal/protocol/credential"},
	{"internal/protocol/wire", "internal/protocol/hostid"},
	{"internal/protocol/skipplus", "internal/protocol/safety"},
	{"internal/base/agenda", "internal/base/alike", "internal/base/build", "internal/base/chains", "internal/base/crew", "internal/base/deadline", "internal/base/files", "internal/base/fold", "internal/base/hostname", "internal/base/hugepage", "internal/base/ids", "internal/base/invalid", "internal/base/knownbug", "internal/base/logqueue", "internal/base/loopback", "internal/base/luck", "internal/base/permit", "internal/base/rawio", "internal/base/relook", "internal/base/textfile", "internal/base/warm"},
}

func under(path string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return path == folder || strings.HasPrefix(path, folder+"/") })
}

func layerOf(path string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return under(path, layer...) })
}

// imports returns what each package imports outside its tests. The module's own packages go by their folders.
func imports(t *testing.T) map[string][]string {
	t.Helper()
	graph := map[string][]string{}
	err := filepath.WalkDir(root, func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		folder := filepath.ToSlash(filepath.Clean("./" + strings.TrimPrefix(dir, root)))
		if folder != "." && !under(folder, "cmd", "client", "directory", "internal") || entry.Name() == "testdata" {
			return filepath.SkipDir
		}
		found, err := build.ImportDir(dir, 0)
		if errors.As(err, new(*build.NoGoError)) {
			return nil
		}
		for _, path := range found.Imports {
			if under(path, module) {
				path = filepath.ToSlash(filepath.Clean("./" + strings.TrimPrefix(path, module)))
			}
			graph[folder] = append(graph[folder], path)
		}
		return err
	})
	if err != nil || len(graph["internal/protocol/gateway"]) == 0 {
		t.Fatalf("cannot read the module's packages: %v", err)
	}
	return graph
}

func TestImportsPointDownward(t *testing.T) {
	for folder, paths := range imports(t) {
		if layerOf(folder) < 0 {
			t.Errorf("%s is in no layer: add it to the list in this file", folder)
		}
		for _, path := range paths {
			if layer := layerOf(path); layer >= 0 && layer < layerOf(folder) {
				t.Errorf("%s imports %s, which lies above it", folder, path)
			}
		}
	}
}

func TestForbiddenDependencies(t *testing.T) {
	graph := imports(t)
	for _, rule := range []struct {
		reason, folder string
		forbidden      func(path string) bool
	}{
		{"the gateway's program links no lab or test code", "cmd/fernmoor", func(path string) bool {
			return under(path, "internal/lab", "internal/ways/directorytest", "internal/ways/forward/forwardtest", "internal/runtime/nodetest", "internal/protocol/coretest", "internal/protocol/repairtest", "internal/protocol/route/routetest", "internal/protocol/tenure/tenuretest", "internal/base/knownbug", "testing")
		}},
		{"the core has no socket, file, lock or global randomness", "internal/protocol/gateway", func(path string) bool {
			return slices.Contains([]string{"net", "os", "sync", "sync/atomic", "context", "log", "log/slog", "crypto/rand"}, path)
		}},
		{"a program that only asks an agent links no gateway", "client", func(path string) bool {
			return under(path, "internal/protocol", "internal/runtime")
		}},
		{"the checker shares no logic with what it judges", "internal/lab/judge/check", func(path string) bool {
			return under(path, "internal/protocol/gateway", "internal/protocol/wire", "internal/runtime/node")
		}},
	} {
		for path := range reachedFrom(graph, rule.folder) {
			if rule.forbidden(path) {
				t.Errorf("%s depends on %s, but %s", rule.folder, path, rule.reason)
			}
		}
	}
}

// The outage list that it feeds has a lock, so this goes only by its own imports.
func TestTheRecorderHasNoFileLockOrStore(t *testing.T) {
	for _, path := range imports(t)["internal/runtime/recorder"] {
		if under(path, "net", "os", "sync", "context", "log", "internal/runtime/store", "internal/base/files") {
			t.Errorf("it imports %s", path)
		}
	}
}

func TestTheKeeperHasNoGoroutineLockClockOrFile(t *testing.T) {
	const keeper = "internal/runtime/keeper"
	for _, path := range imports(t)[keeper] {
		if path == "net" || under(path, "os", "sync", "context", "runtime", "internal/runtime/clock", "internal/base/files") {
			t.Errorf("it imports %s", path)
		}
	}
	forbidden := regexp.MustCompile(`(?m)^\s*go |<-|\btime\.(Now|Since|Until|Sleep|After|New|Tick)`)
	names, _ := filepath.Glob(filepath.Join(root, keeper, "*.go"))
	for _, name := range names {
		if found := forbidden.FindString(read(t, name)); found != "" && !strings.HasSuffix(name, "_test.go") {
			t.Errorf("%s has %q", name, found)
		}
	}
}

// reachedFrom returns what a package imports, directly or through others of the module.
func reachedFrom(graph map[string][]string, folder string) map[string]bool {
	seen := map[string]bool{}
	for queue := []string{folder}; len(queue) > 0; queue = queue[1:] {
		for _, path := range graph[queue[0]] {
			if !seen[path] {
				seen[path], queue = true, append(queue, path)
			}
		}
	}
	return seen
}
