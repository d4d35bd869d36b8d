package archtest

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const knownIssues, limits = "docs/known-issues.md", "docs/limits.md"

// listOf gives the page of the manual on which a bug of some status stands. A limit has a proof that a second reader has checked.
var listOf = map[string]string{"open": knownIssues, "impossible": knownIssues, "limit": limits}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// testsWithMarks returns the text of all test files that mark a known bug.
func testsWithMarks(t *testing.T) string {
	var all strings.Builder
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if path == filepath.Join(root, "out") {
			return fs.SkipDir // it may hold an earlier release
		}
		if strings.HasSuffix(path, "_test.go") && strings.Contains(read(t, path), "knownbug.") {
			all.WriteString(read(t, path))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all.String()
}

func TestEveryBugIsInTheIndexAndEachOpenOneInTheManualAndAMarkedTest(t *testing.T) {
	folder := filepath.Join(root, "journal/bugs")
	pages, _ := filepath.Glob(folder + "/[knrs]*.md")
	if len(pages) == 0 {
		t.Fatal("there are no bugs in the journal")
	}
	index, marking := read(t, folder+"/README.md"), testsWithMarks(t)
	for _, page := range pages {
		name := filepath.Base(page)
		_, status, _ := strings.Cut(read(t, page), "\nStatus: ")
		status, _, _ = strings.Cut(status, ".")
		if !strings.Contains(index, "("+name+") | "+status+" |") {
			t.Errorf("the index lacks %s, as %.20q", name, status)
		}
		for _, list := range []string{knownIssues, limits} {
			listed := strings.Contains(read(t, filepath.Join(root, list)), "journal/bugs/"+name+")")
			if listed != (listOf[status] == list) {
				t.Errorf("%s is %.20q, and in %s: %t", name, status, list, listed)
			}
		}
		if marked := strings.Contains(marking, `"`+strings.TrimSuffix(name, ".md")+`"`); marked == (status == "fixed") {
			t.Errorf("%s is %.20q, and has a test that is marked to fail: %t", name, status, marked)
		}
	}
}
