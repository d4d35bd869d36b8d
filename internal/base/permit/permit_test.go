package permit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPermitServesOneRequestOnce(t *testing.T) {
	dir := t.TempDir()
	permit, _, err := Make(dir, "this")
	if err != nil {
		t.Fatal(err)
	}
	entries, _ := os.ReadDir(dir)
	listed := strings.TrimPrefix(entries[0].Name(), FilePrefix)
	if Use(dir, permit, "that") || Use(dir, listed, "this") || Use(t.TempDir(), permit, "this") {
		t.Error("a wrong permit was taken")
	}
	if !Use(dir, permit, "this") || Use(dir, permit, "this") {
		t.Error("the permit did not serve just once")
	}
	if _, _, err = Make(filepath.Join(dir, "missing"), "this"); err == nil {
		t.Error("a permit was made with no folder to write")
	}
}
