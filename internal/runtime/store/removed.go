package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The removed file has the neighbors whose agents were removed during an upgrade, in the format of the peers file.
const removedName = "removed"

// LoadRemoved returns those of its lines that are intact.
func (f *Folder) LoadRemoved() []wire.Pointer {
	content, _ := f.read(removedName)
	peers, _ := parsePeers(content)
	return peers
}

// SaveRemoved replaces the file, or deletes it if there are none.
func (f *Folder) SaveRemoved(peers []wire.Pointer) error {
	if len(peers) > 0 {
		return f.replace(removedName, formatPeers(peers))
	}
	if err := os.Remove(filepath.Join(f.dir, removedName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
