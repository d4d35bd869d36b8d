package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// newUpgradeCommand is for the packages' scripts, which ask the installed program for its wire version.
// Those of the last release ask too, in a rollback, and take no answer for another version.
func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{Use: "upgrade", Hidden: true, RunE: func(*cobra.Command, []string) error {
		return invalid.Errorf("an upgrade needs no command: install the newer package, as /usr/share/doc/fernmoor/upgrading.md says")
	}}
	command.AddCommand(&cobra.Command{Use: "wire", Run: func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), wire.Version) }})
	return command
}
