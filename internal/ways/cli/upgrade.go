package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/ways/config"
	"fernmoor.example/fernmoor/internal/ways/upgrade"
)

type upgradeAction func(*upgrade.Gateway, context.Context) error

type upgradeFlags struct {
	configFile           string
	force, skipOff, json bool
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
		return printComparison(command.OutOrStdout(), comparison, f.json)
	})
	check.Flags().BoolVar(&f.json, "json", false, "print JSON, with every id")
	command.AddCommand(check,
		f.swap("switch", "Have the new agent serve this gateway's clients", true, (*upgrade.Gateway).MaySwitch, (*upgrade.Gateway).Switch),
		f.swap("back", "Have the old agent serve them again", false, (*upgrade.Gateway).MayGoBack, (*upgrade.Gateway).Back),
		// The rest are for the packages' scripts.
		f.step("note", "", (*upgrade.Gateway).NoteOldFleet),
		f.withWaivers(f.step("may-finish", "", (*upgrade.Gateway).MayFinish)),
		f.withWaivers(f.step("may-remove", "", (*upgrade.Gateway).MayRemove)),
		f.step("finish", "", uninterrupted((*upgrade.Gateway).Finish)),
		f.step("hand-over", "", uninterrupted((*upgrade.Gateway).HandOver)),
		f.step("reopen", "", uninterrupted((*upgrade.Gateway).Reopen)),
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
		return action(&upgrade.Gateway{
			Settings: *settings, Systemctl: upgrade.Systemctl, SyncFolder: upgrade.SyncFolder, PortIsClosed: upgrade.PortIsClosed,
			SkipOff: f.skipOff, Force: f.force,
		}, cmd.Context())
	}}
}

func (f *upgradeFlags) withWaivers(command *cobra.Command) *cobra.Command {
	command.Flags().BoolVar(&f.force, "force", false, "do not list the fleets, and go on though some gateways may be denied")
	command.Flags().BoolVar(&f.skipOff, "skip-off", false, "go on without the gateways that are off")
	return command
}

// swap returns a step that changes which agent serves. Repeated, it does only what was left undone.
func (f *upgradeFlags) swap(name, short string, switched bool, may, take upgradeAction) *cobra.Command {
	return f.withWaivers(f.step(name, short, func(g *upgrade.Gateway, ctx context.Context) error {
		// The check takes most of the time. It can be interrupted, but outlasts its terminal too.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
		finished, begun := g.Finished(ctx), g.Switched() == switched
		switch {
		case finished && !switched:
			return errors.New("this gateway has finished the upgrade: install the earlier package first")
		case finished, begun && g.Settled(ctx):
			return nil
		case !g.UnderWay(ctx):
			return errors.New("no upgrade is under way here, as the service fernmoor-next is not enabled: to begin one, install fernmoor-next " +
				"beside a running agent, and to undo one, install the earlier package first")
		case !begun:
			if err := may(g, ctx); err != nil {
				return fmt.Errorf("nothing was changed, because %v", err) //nolint:errorlint // What a gateway answered must not set the exit code.
			}
		}
		return uninterrupted(take)(g, ctx)
	}))
}

// uninterrupted lets a step that stops agents run until it has started them, even if the terminal closes.
// If it is killed all the same, systemd starts them.
func uninterrupted(action upgradeAction) upgradeAction {
	return func(g *upgrade.Gateway, ctx context.Context) error {
		// Catching them, unlike ignoring them, is not handed down to systemctl.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGPIPE)
		release, err := g.Guard(ctx)
		defer release()
		if err != nil {
			// A rollback cannot be refused.
			fmt.Fprintf(os.Stderr, "Going on, but if this step is killed, repeat it at once: %v\n", err)
		}
		return action(g, ctx)
	}
}
