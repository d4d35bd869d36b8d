package archtest

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"
)

// maxMethods is about as many as a reader can keep in mind.
const maxMethods = 50

func TestNoTypeOfTheCoreHasTooManyMethods(t *testing.T) {
	paths, err := filepath.Glob(root + "/internal/protocol/*/*.go")
	if err != nil || len(paths) == 0 {
		t.Fatalf("cannot list the core's files: %v", err)
	}
	methods := map[string]int{}
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && function.Recv != nil {
				methods[file.Name.Name+"."+strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*")]++
			}
		}
	}
	for name, count := range methods {
		if count > maxMethods {
			t.Errorf("%s has %d methods, and the limit is %d: give a part of its job to another type", name, count, maxMethods)
		}
	}
}
