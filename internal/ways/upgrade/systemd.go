package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strings"
)

// Systemctl is [Gateway.Systemctl] on a real machine.
func Systemctl(ctx context.Context, verb, unit string) error {
	err := run(ctx, "systemctl", verb, unit)
	if err == nil && (verb == "enable" || verb == "disable") {
		syncDisks() // systemd does not sync its links.
	}
	return err
}

func run(ctx context.Context, program string, args ...string) error {
	command := exec.CommandContext(ctx, program, args...)
	detach(command)
	if said, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, strings.Join(args, " "), err, bytes.TrimSpace(said))
	}
	return nil
}
