package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// The fleet file is one sealed line, with the fleet's size and the hours since that was last reached.
// It is apart from the peers, so that a release that does not know it can still read those.
const (
	fleetName   = "fleet"
	fleetFormat = "fernmoor fleet 1 %d %d\n"
)

// LoadFleet returns what an earlier run knew of the fleet's size. A missing file is no error, and a damaged one gives nothing.
func (f *Folder) LoadFleet() (gateway.FleetMemory, error) {
	memory, sealed, err := f.readFleet(fleetName)
	if err == nil && memory != (gateway.FleetMemory{}) && !sealed {
		// Release 0.3.0 cannot read a sealed file, and counts only what it reaches.
		if before, _, _ := f.readFleet(f.lastSealed(fleetName)); before.Size > memory.Size {
			memory = before
		}
	}
	if memory != (gateway.FleetMemory{}) && memory.Size == 0 {
		memory.Tie = f.loadTie()
	}
	return memory, err
}

func (f *Folder) readFleet(name string) (memory gateway.FleetMemory, sealed bool, err error) {
	stored, err := f.read(name)
	if errors.Is(err, fs.ErrNotExist) {
		return memory, false, nil
	}
	content, sound := unseal(stored)
	var size, hours uint32
	_, _ = fmt.Sscanf(content, fleetFormat, &size, &hours) // The comparison finds more than its error does.
	if err == nil && (!sound || content != fmt.Sprintf(fleetFormat, size, hours) || size > gateway.MaxFleet) {
		err = fmt.Errorf("%s is damaged or in an unknown format", filepath.Join(f.dir, name))
	}
	if err != nil {
		return memory, false, err
	}
	const year = 365 * 24
	return gateway.FleetMemory{Size: int(size), Hours: int(min(hours, year))}, content != stored, nil
}

// SaveFleet replaces what is known of the fleet's size, atomically and durably.
func (f *Folder) SaveFleet(memory gateway.FleetMemory) error {
	if err := f.saveTie(memory.Tie); err != nil {
		return err
	}
	err := f.replace(fleetName, seal(fmt.Sprintf(fleetFormat, memory.Size, memory.Hours)))
	if err == nil {
		for _, name := range f.namesWith(fleetName + secondInfix) {
			_ = f.system.Remove(filepath.Join(f.dir, name)) // If it stays, it is only passed over.
		}
	}
	return err
}
