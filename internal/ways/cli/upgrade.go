package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/store"
	"fernmoor.example/fernmoor/internal/ways/config"
)

// newUpgradeCommand is for the packages' scripts, which ask the installed program for its wire version.
// Those of the last release ask too, in a rollback, and take no answer for another version.
func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{Use: "upgrade", Hidden: true, RunE: func(*cobra.Command, []string) error {
		return invalid.Errorf("an upgrade needs no command: install the newer package, as /usr/share/doc/fernmoor/upgrading.md says")
	}}
	command.AddCommand(&cobra.Command{Use: "wire", Run: func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), wire.Version) }})
	command.AddCommand(newRollbackCheckCommand())
	return command
}

// newerSettings are those that release 0.6.1 does not start with.
var newerSettings = []string{"center", "leaf", "host", "host-address", "keepalive", "monthly-mb", "dns-max-age"}

// newRollbackCheckCommand takes the agent's flags. It exits 2 only if it knows that release 0.6.1 would fail or be wrong there.
func newRollbackCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "rollback", Args: cobra.NoArgs}
	settings := config.Declare(command.Flags())
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		unread := settings.Resolve(nil)
		newer := slices.DeleteFunc(slices.Clone(newerSettings), func(name string) bool { return !cmd.Flags().Changed(name) })
		if len(newer) > 0 {
			return invalid.Errorf("release 0.6.1 would not start, since %s has %s", settings.File, strings.ReplaceAll(strings.Join(newer, ", "), "-", "_"))
		}
		gateways, err := settings.Gateways()
		if err = cmp.Or(unread, err); err != nil {
			return errors.New("cannot tell whether the fleet has hosts: " + err.Error())
		}
		if hosts := store.HostsIn(gateways[0].Node.DataDir, gateways[0].Node.Network); len(hosts) > 0 {
			return invalid.Errorf("release 0.6.1 would deny running leaves and list them as dark, since the fleet still has the hosts %v", hosts)
		}
		return nil
	}
	return command
}
