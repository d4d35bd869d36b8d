package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
)

// Systemctl is [Gateway.Systemctl] on a real machine.
func Systemctl(ctx context.Context, verb, unit string) error {
	command := exec.CommandContext(ctx, "systemctl", verb, unit)
	detach(command)
	if said, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("systemctl %s %s: %w: %s", verb, unit, err, bytes.TrimSpace(said))
	}
	if verb == "enable" || verb == "disable" {
		syncDisks() // systemd does not sync its links.
	}
	return nil
}
