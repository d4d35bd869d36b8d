package config

import (
	"os"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/ways/audit"
)

// ReadInventory returns the ids in an inventory's file, or none if the path is empty.
// It takes no file that has a row which cannot be read: the gateway that it stood for could be dark, and would never be listed.
func ReadInventory(path string) (ids []fernmoor.ID, err error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, invalid.Errorf("inventory: %w", err)
	}
	defer file.Close()
	inventory, err := audit.Read(file, audit.ReadOptions{FeederBits: audit.DefaultFeederBits})
	if err != nil {
		return nil, invalid.Errorf("inventory %s: %w", path, err)
	}
	if bad := inventory.BadRows; len(bad) > 0 {
		return nil, invalid.Errorf("inventory %s, row %d: %s (rows that cannot be read: %d, which 'fernmoor audit' lists)", path, bad[0].Row, bad[0].Problem, len(bad))
	}
	for _, entry := range inventory.Entries {
		ids = append(ids, entry.ID)
	}
	return ids, nil
}
