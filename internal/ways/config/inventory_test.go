package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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

func TestAnInventoryThatIsBeingWrittenIsReadOnceItIsWhole(t *testing.T) {
	const rows, pause = 50, 300 * time.Millisecond
	path := filepath.Join(t.TempDir(), "inventory.csv")
	synctest.Test(t, func(t *testing.T) {
		file, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		var export sync.WaitGroup
		export.Go(func() {
			defer file.Close()
			for id := range rows {
				fmt.Fprintf(file, "0x%016x\n", id+1)
				time.Sleep(pause)
			}
		})
		time.Sleep(rows * pause / 2)
		ids, err := (&Settings{Inventory: path}).InventoryFile().Read()
		if export.Wait(); len(ids) != rows || err != nil {
			t.Errorf("it has %d ids, and %v", len(ids), err)
		}
	})
}
