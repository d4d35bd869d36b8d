package archtest

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

const core = "internal/protocol"

// coreFiles returns the source files of each package of the core, without tests and their helpers.
func coreFiles(t *testing.T) map[string][]string {
	t.Helper()
	files := map[string][]string{}
	for folder := range imports(t) {
		if !under(folder, core) || under(folder, core+"/coretest", core+"/repairtest", core+"/route/routetest", core+"/tenure/tenuretest") {
			continue
		}
		found, err := build.ImportDir(filepath.Join(root, folder), 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range found.GoFiles {
			files[folder] = append(files[folder], filepath.Join(found.Dir, name))
		}
	}
	return files
}

// compiled maps all that the core imports to the compiler's record of its types.
var compiled = sync.OnceValues(func() (map[string]string, error) {
	out, err := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}}\t{{.Export}}", module+"/"+core+"/gateway").Output()
	exports := map[string]string{}
	for line := range strings.Lines(string(out)) {
		importPath, file, _ := strings.Cut(strings.TrimSpace(line), "\t")
		exports[importPath] = file
	}
	return exports, err
})

// coreTypes returns every type that the core declares, exported or not.
func coreTypes(t *testing.T) (all []*types.Named) {
	t.Helper()
	exports, err := compiled()
	if err != nil {
		t.Fatal(err)
	}
	positions, checked, files := token.NewFileSet(), map[string]*types.Package{}, coreFiles(t)
	outside := importer.ForCompiler(positions, "gc", func(importPath string) (io.ReadCloser, error) { return os.Open(exports[importPath]) })
	var load importerFunc
	load = func(importPath string) (*types.Package, error) {
		names := files[strings.TrimPrefix(importPath, module+"/")]
		if names == nil {
			return outside.Import(importPath)
		}
		if checked[importPath] != nil {
			return checked[importPath], nil
		}
		var parsed []*ast.File
		for _, name := range names {
			file, err := parser.ParseFile(positions, name, nil, parser.SkipObjectResolution)
			if err != nil {
				return nil, err
			}
			parsed = append(parsed, file)
		}
		found, err := (&types.Config{Importer: load, IgnoreFuncBodies: true}).Check(importPath, positions, parsed, nil)
		checked[importPath] = found
		return found, err
	}
	for _, folder := range slices.Sorted(maps.Keys(files)) {
		found, err := load(module + "/" + folder)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range found.Scope().Names() {
			if declared, ok := found.Scope().Lookup(name).(*types.TypeName); ok && !declared.IsAlias() {
				all = append(all, declared.Type().(*types.Named))
			}
		}
	}
	return all
}

type importerFunc func(importPath string) (*types.Package, error)

func (f importerFunc) Import(importPath string) (*types.Package, error) { return f(importPath) }

func nameOf(named *types.Named) string { return named.Obj().Pkg().Name() + "." + named.Obj().Name() }

func folderOf(named *types.Named) string { return path.Join(core, named.Obj().Pkg().Name()) }

// Imports point downward, so a circle needs a package to keep an interface that a higher one implements.
// Only package gateway may be that one: its hooks are the one place that shows all calls upward.
func TestNoPackagesOfTheCoreCallEachOtherInACircle(t *testing.T) {
	all, graph, kept := coreTypes(t), imports(t), 0
	for _, caller := range all {
		for _, face := range interfacesKeptBy(caller) {
			kept++
			for _, callee := range all {
				if folderOf(callee) != core+"/gateway" && types.Implements(types.NewPointer(callee), face) && reachedFrom(graph, folderOf(callee))[folderOf(caller)] {
					t.Errorf("%s may call %s, whose package lies above it: pass the call through gateway's hooks", nameOf(caller), nameOf(callee))
				}
			}
		}
	}
	if kept == 0 {
		t.Error("not even the hooks were found")
	}
}

func interfacesKeptBy(named *types.Named) (kept []*types.Interface) {
	if fields, ok := named.Underlying().(*types.Struct); ok {
		for field := range fields.Fields() {
			if face, ok := field.Type().Underlying().(*types.Interface); ok && face.NumMethods() > 0 {
				kept = append(kept, face)
			}
		}
	}
	return kept
}
