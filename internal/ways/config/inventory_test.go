package config

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
)

func TestAnInventoryIsTakenWholeOrNotAtAll(t *testing.T) {
	for content, problem := range map[string]string{
		"name,id\nMill,0101000000000001\nWeir,0x0101000000000002\n":          "",
		"name,id\nMill,0101000000000001\nWeir,#REF!\nDam,0101000000000002\n": "row 3",
		"name,id\n": "inventory",
	} {
		path := filepath.Join(t.TempDir(), "inventory.csv")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		ids, err := (&Settings{Inventory: path}).InventoryFile().Read()
		if problem == "" && (err != nil || !slices.Equal(ids, []fernmoor.ID{0x0101000000000001, 0x0101000000000002})) ||
			problem != "" && (!errors.Is(err, fernmoor.ErrInvalid) || !strings.Contains(err.Error(), problem)) {
			t.Errorf("%q: got %v, %v", content, ids, err)
		}
	}
}
