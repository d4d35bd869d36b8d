package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/ways/config"
	"fernmoor.example/fernmoor/internal/ways/upgrade"
)

type upgradeAction func(*upgrade.Gateway, context.Context) error

type upgradeFlags struct {
	configFile string
	force      bool
}

func newUpgradeCommand() *cobra.Command {
	var f upgradeFlags
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Take the steps of an upgrade from another wire version, as root",
		Long:  "Take the steps of an upgrade from another wire version, as root. See /usr/share/doc/fernmoor-next/upgrading.md.",
	}
	command.PersistentFlags().StringVar(&f.configFile, "config", "/etc/fernmoor/agent.toml", "the agents' TOML `FILE`")
	check := f.step("check", "List both fleets, and say which step is safe", func(g *upgrade.Gateway, ctx context.Context) error {
		comparison, err := g.Compare(ctx)
		if err != nil {
			return err
		}
		return printComparison(command.OutOrStdout(), comparison)
	})
	command.AddCommand(check,
		f.swap("switch", "Have the new agent serve this gateway's clients", true, (*upgrade.Gateway).MaySwitch, (*upgrade.Gateway).Switch),
		f.swap("back", "Have the old agent serve them again", false, (*upgrade.Gateway).MayGoBack, (*upgrade.Gateway).Back),
		// The rest are for the packages' scripts.
		f.step("may-finish", "", (*upgrade.Gateway).MayFinish),
		f.step("may-remove", "", (*upgrade.Gateway).MayRemove),
		f.step("finish", "", (*upgrade.Gateway).Finish),
		f.step("reopen", "", (*upgrade.Gateway).Reopen),
		&cobra.Command{Use: "wire", Hidden: true, Run: func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), wire.Version) }},
	)
	return command
}

// step returns a command that acts on this machine. Without a description it is hidden.
func (f *upgradeFlags) step(name, short string, action upgradeAction) *cobra.Command {
	return &cobra.Command{Use: name, Short: short, Hidden: short == "", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		settings, err := config.Load(f.configFile)
		if err != nil {
			return err
		}
		return action(&upgrade.Gateway{Settings: *settings, Systemctl: systemctl}, cmd.Context())
	}}
}

// swap returns a step that changes which agent serves, and does nothing where that is done.
func (f *upgradeFlags) swap(name, short string, switched bool, may, take upgradeAction) *cobra.Command {
	command := f.step(name, short, func(g *upgrade.Gateway, ctx context.Context) error {
		if g.Switched() == switched {
			return nil
		}
		if !f.force {
			if err := may(g, ctx); err != nil {
				return fmt.Errorf("nothing was changed, because %v", err) //nolint:errorlint // A neighbor's not-found must not set the exit code.
			}
		}
		return take(g, ctx)
	})
	command.Flags().BoolVar(&f.force, "force", false, "go on though some gateways will be denied")
	return command
}

func systemctl(ctx context.Context, verb, unit string) error {
	if said, err := exec.CommandContext(ctx, "systemctl", verb, unit).CombinedOutput(); err != nil {
		return fmt.Errorf("systemctl %s %s: %w: %s", verb, unit, err, bytes.TrimSpace(said))
	}
	return nil
}

func printComparison(w io.Writer, c upgrade.Comparison) error {
	fmt.Fprintf(w, "The old fleet has %d gateways. The new one has %d, of which %d have switched.\n", c.Old, c.New, c.New-len(c.Standby))
	printIDs(w, "Without the new agent", c.OnlyOld)
	printIDs(w, "Without the old agent", c.OnlyNew)
	if len(c.Standby) < c.New {
		printIDs(w, "Not switched", c.Standby)
	}
	fmt.Fprintln(w)
	switch {
	case len(c.OnlyOld) > 0:
		fmt.Fprintln(w, "Next: install fernmoor-next where it is missing.")
		return reported(&fernmoor.RetryError{Reason: "the new fleet is not whole"})
	case len(c.Standby) > 0:
		fmt.Fprintln(w, "Next: run 'fernmoor-next upgrade switch' on each gateway that has not switched.")
	default:
		fmt.Fprintln(w, "Next: install the new fernmoor package on each gateway that still has the old agent.")
	}
	if len(c.OnlyNew) > 0 {
		fmt.Fprintln(w, "To roll back instead, first install the earlier package where the old agent is missing.")
	}
	return nil
}
