package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

// FuzzLoad replaces one file of a good folder. Whatever then loads must survive being saved.
func FuzzLoad(f *testing.F) {
	example := os.DirFS("testdata/example")
	names := []string{"manifest.json", "fleet.csv", "groups.csv", "pointers.csv", "trace.csv", "faults.jsonl"}
	for i, name := range names {
		content, err := os.ReadFile(filepath.Join("testdata/example", name))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(uint8(i), content)
	}
	f.Fuzz(func(t *testing.T, file uint8, content []byte) {
		dir, copyDir := t.TempDir(), t.TempDir()
		if err := os.CopyFS(dir, example); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(dir, names[int(file)%len(names)]), content, 0o600); err != nil {
			t.Fatal(err)
		}
		loaded, err := Load(dir)
		if err != nil {
			return
		}
		if err := loaded.Save(copyDir); err != nil {
			t.Fatal(err)
		}
		again, err := Load(copyDir)
		if err != nil {
			t.Fatalf("it loads, but its saved copy does not: %v", err)
		}
		if !reflect.DeepEqual(again.Fleet, loaded.Fleet) || len(again.Faults) != len(loaded.Faults) {
			t.Error("the saved copy differs")
		}
	})
}
