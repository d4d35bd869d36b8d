package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The mutations take too long for each change, so this shows a table that the code has left behind.
func TestEachEditAppliesAndNamesATest(t *testing.T) {
	t.Chdir("../..")
	all, err := readTable()
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range all {
		if _, err := s.mutant(); err != nil {
			t.Errorf("%v: %v", s, err)
		}
		pkg, function, _ := strings.Cut(s.Test, ".")
		files, _ := filepath.Glob(filepath.Join(core, pkg, "*_test.go")) // The pattern is valid.
		declares := func(file string) bool {
			text, err := os.ReadFile(file)
			return err == nil && strings.Contains(string(text), "func "+function+"(")
		}
		if !slices.ContainsFunc(files, declares) {
			t.Errorf("%v: there is no test %s", s, s.Test)
		}
	}
}
