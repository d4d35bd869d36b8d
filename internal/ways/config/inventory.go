package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/ways/audit"
)

// What an agent has the memory for.
const agentIDs, agentPipedBytes = 163_840, 8 << 20

// An export may write the file in place, and half of it looks like a smaller fleet. So it must have been left alone for inventoryRest.
const inventoryRest, inventoryPatience, leastInventoryRest = time.Second, time.Minute, 100 * time.Millisecond

var errInventoryChanging = errors.New("it is still being written: try again once it is whole")

// InventoryFile says how to read the ids of an inventory.
type InventoryFile struct {
	// Column may be empty. ColumnFlag is the flag that gives it.
	Path, Column, ColumnFlag string
	// MostPipedBytes bounds a file that can be read only once, and so must be held whole.
	MostIDs, MostPipedBytes int
}

// InventoryFile returns the agent's.
func (s *Settings) InventoryFile() InventoryFile {
	return InventoryFile{s.Inventory, s.InventoryColumn, "--inventory-column", agentIDs, agentPipedBytes}
}

// Read returns the ids, or none if the path is empty.
// It takes no file that has a row which cannot be read: the gateway that it stood for could be dark, and would never be listed.
func (f InventoryFile) Read() ([]fernmoor.ID, error) {
	if f.Path == "" {
		return nil, nil
	}
	for began := time.Now(); ; {
		ids, err := f.readAtRest()
		if !errors.Is(err, errInventoryChanging) || time.Since(began) > inventoryPatience {
			return ids, err
		}
	}
}

func (f InventoryFile) readAtRest() ([]fernmoor.ID, error) {
	file, err := os.Open(f.Path)
	if err != nil {
		return nil, invalid.Errorf("inventory: %w", err)
	}
	defer file.Close()
	ids, err := f.readOpen(file)
	if err != nil {
		return nil, invalid.Errorf("inventory %s: %w", f.Path, err)
	}
	return ids, nil
}

func (f InventoryFile) readOpen(file *os.File) ([]fernmoor.ID, error) {
	options := audit.ReadOptions{IDColumn: f.Column, ColumnFlag: f.ColumnFlag}
	before, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !before.Mode().IsRegular() {
		saved, err := io.ReadAll(io.LimitReader(file, int64(f.MostPipedBytes)+1))
		if err != nil {
			return nil, err
		}
		if len(saved) > f.MostPipedBytes {
			return nil, fmt.Errorf("a pipe may carry only %d MiB: save it as a file", f.MostPipedBytes>>20)
		}
		return audit.ReadIDs(bytes.NewReader(saved), options, f.MostIDs)
	}
	// The file's date is by a clock that may be wrong either way.
	time.Sleep(min(max(inventoryRest-time.Since(before.ModTime()), leastInventoryRest), inventoryRest))
	ids, err := audit.ReadIDs(file, options, f.MostIDs)
	if after, _ := file.Stat(); after != nil && (after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime())) {
		return nil, errInventoryChanging
	}
	return ids, err
}
