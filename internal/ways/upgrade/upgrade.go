// Package upgrade takes one gateway from a release of another wire version to this one, and back.
//
// The two cannot talk, so each gateway runs both for a while, in two whole fleets. Its clients stay
// at their ports, and one file says which agent serves them:
//
//	stage     Service               Next                  reached by
//	beside    old, serving          new, on standby       installing fernmoor-next, or Back
//	switched  old, on standby       new, serving          Switch, or Reopen
//	finished  new, serving          stopped               Finish
//
// Each step first checks that the gateway's neighbors have taken the one before.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/ways/config"
)

// The systemd units.
const (
	Service = "fernmoor.service"
	Next    = "fernmoor-next.service"
)

// Gateway is one gateway's machine.
type Gateway struct {
	// Settings are those of agent.toml.
	Settings config.Settings
	// Systemctl does "start", "stop", "enable" or "disable" to a unit, and waits for it.
	Systemctl func(ctx context.Context, verb, unit string) error
}

// SwitchedFile exists while the new agent serves the clients. It is the environment that puts the old one on standby.
func SwitchedFile(configFile string) string {
	return filepath.Join(filepath.Dir(configFile), "switched")
}

func isSwitched(s *config.Settings) bool {
	_, err := os.Stat(SwitchedFile(s.File))
	return s.File != "" && err == nil
}

// Switched reports whether the new agent serves the clients, beside the old one.
func (g *Gateway) Switched() bool { return isSwitched(&g.Settings) }

// Switch hands the clients to the new agent.
func (g *Gateway) Switch(ctx context.Context) error { return g.swap(ctx, g.markSwitched) }

// Back hands them to the old one again.
func (g *Gateway) Back(ctx context.Context) error { return g.swap(ctx, g.unmarkSwitched) }

// Reopen is the rollback of Finish, once the service's program is the old one again.
func (g *Gateway) Reopen(ctx context.Context) error {
	return g.swap(ctx, func() error {
		return errors.Join(shareFiles(g.Settings.DataDir, nextFolder(&g.Settings)), g.markSwitched(), g.Systemctl(ctx, "enable", Next))
	})
}

// swap stops both agents, since each is to get the other's ports. They start again even if the change fails.
func (g *Gateway) swap(ctx context.Context, change func() error) error {
	err := g.stopBoth(ctx)
	if err == nil {
		err = change()
	}
	ctx = context.WithoutCancel(ctx)
	return errors.Join(err, g.Systemctl(ctx, "start", Service), g.Systemctl(ctx, "start", Next))
}

func (g *Gateway) stopBoth(ctx context.Context) error {
	return errors.Join(g.Systemctl(ctx, "stop", Service), g.Systemctl(ctx, "stop", Next))
}

// Finish leaves just the service running, with what the new agent has stored. Its program must be this release by now.
// If it is cut short, it can be run again.
func (g *Gateway) Finish(ctx context.Context) error {
	next := nextFolder(&g.Settings)
	for _, step := range []func() error{
		func() error { return g.stopBoth(ctx) },
		func() error { return shareFiles(next, g.Settings.DataDir) },
		func() error {
			return errors.Join(g.Systemctl(ctx, "disable", Next), g.Systemctl(ctx, "enable", Service))
		},
		g.unmarkSwitched,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return errors.Join(g.Systemctl(ctx, "start", Service), os.RemoveAll(next))
}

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
	return writeDurably(SwitchedFile(g.Settings.File), []byte(content))
}

func (g *Gateway) unmarkSwitched() error {
	if err := os.Remove(SwitchedFile(g.Settings.File)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func nextFolder(s *config.Settings) string { return filepath.Join(s.DataDir, "next") }

// shareFiles gives one data folder the files of another. As links they keep their owner, and each save replaces them.
// Root does this in a folder that the agent's user may write, so it follows no link that leads outside.
func shareFiles(from, to string) error {
	top := min(from, to) // The other lies in it.
	root, err := os.OpenRoot(top)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer root.Close()
	from, _ = filepath.Rel(top, from)
	to, _ = filepath.Rel(top, to)
	entries, err := fs.ReadDir(root.FS(), from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, root.MkdirAll(to, 0o700), ownLikeRoot(root, to))
	for _, entry := range entries {
		if name := entry.Name(); entry.Type().IsRegular() && name != "lock" && name != "runs" {
			_ = root.Remove(filepath.Join(to, name)) // If it is still there, the link fails.
			err = errors.Join(err, root.Link(filepath.Join(from, name), filepath.Join(to, name)))
		}
	}
	return err
}
