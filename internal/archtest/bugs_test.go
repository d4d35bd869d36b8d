package archtest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEveryBugIsInTheIndexAndEachOpenOneInTheKnownIssues(t *testing.T) {
	folder := filepath.Join(root, "journal/bugs")
	pages, _ := filepath.Glob(folder + "/[kn]*.md")
	if len(pages) == 0 {
		t.Fatal("there are no bugs in the journal")
	}
	index, known := read(t, folder+"/README.md"), read(t, filepath.Join(root, "docs/known-issues.md"))
	for _, page := range pages {
		name := filepath.Base(page)
		_, status, _ := strings.Cut(read(t, page), "\nStatus: ")
		status, _, _ = strings.Cut(status, ".")
		if !strings.Contains(index, "("+name+") | "+status+" |") {
			t.Errorf("the index lacks %s, as %.20q", name, status)
		}
		if listed := strings.Contains(known, "(../journal/bugs/"+name+")"); listed == (status == "fixed") {
			t.Errorf("%s is %.20q, and among the known issues: %t", name, status, listed)
		}
	}
}
