package upgrade

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

const (
	guardPrefix = "fernmoor-upgrade-"
	// reboot does to the two agents what a boot would, which gives a whole stage wherever a step was cut.
	// It has no variables, since systemd would expand them.
	reboot = "systemctl stop " + Service + "; systemctl stop " + Next +
		"; systemctl is-enabled " + Service + " && systemctl start " + Service +
		"; systemctl is-enabled " + Next + " && systemctl start " + Next + "; true"
)

// Guard sees to it that an agent serves even if this process is killed before it calls release.
//
// The process locks the settings' folder, and systemd runs a unit that waits for that lock and then restarts the agents.
// Steps thereby take turns too. Release must be called even after an error, which means that the step is unguarded.
func (g *Gateway) Guard(ctx context.Context) (release func(), err error) {
	ctx = context.WithoutCancel(ctx)
	folder, err := filepath.Abs(filepath.Dir(g.Settings.File))
	lock := flock.New(folder, flock.SetFlag(os.O_RDONLY))
	if err == nil {
		err = lock.Lock()
	}
	if err != nil {
		return func() {}, fmt.Errorf("cannot lock %s: %w", folder, err)
	}
	err = run(ctx, "systemd-run", "--quiet", "--collect", fmt.Sprintf("--unit=%s%d", guardPrefix, os.Getpid()),
		"--description=Restart fernmoor if a step of its upgrade is killed", "flock", "--close", folder, "sh", "-c", reboot)
	return func() {
		// A step that was killed just before this one may have left its own. At worst, one that stays costs a restart.
		_ = Systemctl(ctx, "stop", guardPrefix+"*")
		_ = lock.Close()
	}, err
}
