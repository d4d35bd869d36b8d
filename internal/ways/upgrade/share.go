package upgrade

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/ways/config"
)

func nextFolder(s *config.Settings) string { return filepath.Join(s.DataDir, "next") }

// sharing says what becomes of a file that both folders have.
type sharing int

const (
	replacing sharing = iota
	adding
)

// shareFiles gives one data folder the files of another, durably. One of the two lies in the other.
func (g *Gateway) shareFiles(from, to string, mode sharing) error {
	if !exists(from) {
		return nil
	}
	top := g.Settings.DataDir
	err := inTurn(
		func() error { return linkFiles(top, from, to, mode) },
		func() error { return g.SyncFolder(to) },
		func() error { return g.SyncFolder(top) },
	)
	if err != nil {
		return fmt.Errorf("cannot give %s the stored data: %w", to, err)
	}
	return nil
}

// linkFiles uses links, which keep their owner and need no room. Root does this in a folder that the
// agent's user may write, so it follows no link that leads outside.
func linkFiles(top, from, to string, mode sharing) error {
	root, err := os.OpenRoot(top)
	if err != nil {
		return err
	}
	defer root.Close()
	from, _ = filepath.Rel(top, from)
	to, _ = filepath.Rel(top, to)
	entries, err := fs.ReadDir(root.FS(), from)
	if err = errors.Join(err, root.MkdirAll(to, 0o700), ownLikeRoot(root, to)); err != nil {
		return err
	}
	for _, entry := range entries {
		name := entry.Name()
		if !entry.Type().IsRegular() || name == "lock" || name == "runs" {
			continue
		}
		if mode == replacing {
			_ = root.Remove(filepath.Join(to, name)) // If it is still there, the link fails.
		}
		if linkErr := root.Link(filepath.Join(from, name), filepath.Join(to, name)); mode == replacing || !errors.Is(linkErr, fs.ErrExist) {
			err = errors.Join(err, linkErr)
		}
	}
	return err
}
