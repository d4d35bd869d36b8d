package upgrade

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/ways/config"
)

// The files that state the stage. The units in packaging/ name them too.
const switchedFile, finishedFile = "switched", "finished"

// removingFile exists while the package stops the new agent for good.
const removingFile = "removing"

// BeingRemoved reports whether an agent that is stopping is the new one, and will not be back.
func BeingRemoved(s *config.Settings) bool {
	return s.Beside && exists(stageFile(s.File, removingFile))
}

// SwitchedFile exists while the new agent serves the clients. It is the environment that puts the old one on standby.
func SwitchedFile(configFile string) string { return stageFile(configFile, switchedFile) }

func stageFile(configFile, name string) string { return filepath.Join(filepath.Dir(configFile), name) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func isSwitched(s *config.Settings) bool { return s.File != "" && exists(SwitchedFile(s.File)) }

func isFinished(s *config.Settings) bool {
	return s.File != "" && !isSwitched(s) && exists(stageFile(s.File, finishedFile))
}

// Switched reports whether the new agent serves the clients, beside the old one.
func (g *Gateway) Switched() bool { return isSwitched(&g.Settings) }

func (g *Gateway) markSwitched() error {
	standby, err := onStandby(g.Settings)
	if err != nil {
		return err
	}
	// An empty variable counts as unset, so DNS can only be moved out of the way.
	content := fmt.Sprintf("# While this file exists, fernmoor-next serves the clients. To undo that: fernmoor-next upgrade back\nFERNMOOR_API=%s\n", standby.API[0])
	if g.Settings.DNS != "" {
		content += "FERNMOOR_DNS=127.0.0.1:0\n"
	}
	return g.mark(switchedFile, content)
}

func (g *Gateway) unmarkSwitched() error { return g.unmark(switchedFile) }

func (g *Gateway) markFinished() error {
	return g.mark(finishedFile, "# A step of the upgrade is under way. This file keeps fernmoor-next from running as the service's twin.\n")
}

func (g *Gateway) mark(name, content string) error {
	if err := writeAtomically(stageFile(g.Settings.File, name), []byte(content)); err != nil {
		return err
	}
	return g.SyncFolder(filepath.Dir(g.Settings.File))
}

// unmark syncs even if the file is gone, since a step that was killed may have left that undone.
func (g *Gateway) unmark(name string) error {
	if path := stageFile(g.Settings.File, name); exists(path) {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return g.SyncFolder(filepath.Dir(g.Settings.File))
}

func (g *Gateway) unmarking(name string) func() error {
	return func() error { return g.unmark(name) }
}
