// Package upgrade takes one gateway from a release of another wire version to this one, and back.
//
// The two cannot talk, so each gateway runs both for a while, in two whole fleets. Its clients stay
// at their ports, and a file beside agent.toml says which agent serves them:
//
//	stage     file        Service            Next              reached by
//	beside    none        old, serving       new, on standby   installing fernmoor-next, or Back
//	switched  switched    old, on standby    new, serving      Switch, or Reopen
//	finished  finished    new, serving       stays stopped     Finish
//
// The file switched outranks finished, which is needed only until Next is disabled.
//
// A step changes the stage by one file's coming or going. All that the next stage needs is on the disk
// before, and what only the last one needed goes after. So a power cut boots into a whole stage.
// A step that fails starts the agents of the stage that it is in, and a step that is repeated does what is left.
// For one that is killed, see [Gateway.Guard].
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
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
	// Systemctl does "start", "stop", "enable" or "disable" to a unit, and waits until that is done and would outlast a power cut.
	// With "is-enabled", it fails unless the unit is.
	Systemctl func(ctx context.Context, verb, unit string) error
	// SyncFolder makes the names in a folder outlast a power cut. It is [SyncFolder] except in tests.
	SyncFolder func(path string) error
	// PortIsClosed reports whether a machine says that nothing listens at a UDP port. It is [PortIsClosed] except in tests.
	PortIsClosed func(context.Context, netip.AddrPort) bool
	// SkipOff lets a step go on though gateways that are off may be denied when they return.
	SkipOff bool
	// Force spares a step all checks of the fleets, but not those of this gateway.
	Force bool
}

// Switch hands the clients to the new agent.
func (g *Gateway) Switch(ctx context.Context) error {
	return g.trade(ctx, g.markSwitched, g.unmarkSwitched)
}

// Back hands them to the old one again.
func (g *Gateway) Back(ctx context.Context) error {
	return g.trade(ctx, g.unmarkSwitched, g.markSwitched)
}

// trade changes the stage while both agents still run, and undoes that if the one that is to serve does not start.
func (g *Gateway) trade(ctx context.Context, change, undo func() error) error {
	ctx = context.WithoutCancel(ctx)
	was := g.Switched()
	err := inTurn(g.doing(ctx, "enable", Service), g.doing(ctx, "enable", Next), g.unmarking(finishedFile), change)
	if err != nil && g.Switched() == was {
		return errors.Join(err, g.startBoth(ctx))
	}
	if tradeErr := inTurn(g.stopping(ctx), func() error { return g.startServing(ctx) }); tradeErr != nil {
		err = errors.Join(err, tradeErr, undo(), g.stopBoth(ctx))
	}
	return errors.Join(err, g.startBoth(ctx))
}

// UnderWay reports whether the gateway is between the first step and the last. This goes by what is stored, since
// agents may be stopped. At any other time, Switch or Back would start a twin, whose data the next Finish would keep.
func (g *Gateway) UnderWay(ctx context.Context) bool {
	return g.Switched() || g.Systemctl(ctx, "is-enabled", Next) == nil
}

// Settled reports whether both agents run, each at the ports that the stage gives it.
func (g *Gateway) Settled(ctx context.Context) bool {
	agents, err := g.Agents()
	if err != nil {
		return false
	}
	defer agents.Close()
	old, oldErr := agents.Old.Status(ctx)
	current, newErr := agents.New.Status(ctx)
	return oldErr == nil && newErr == nil && !onlyStandsBy(old) && onlyStandsBy(current) != g.Switched()
}

func onlyStandsBy(status fernmoor.Status) bool {
	return slices.ContainsFunc(status.Warnings, func(w fernmoor.Warning) bool { return w.Code == string(node.WarnStandby) })
}

// Finish leaves just the service running, with what the new agent has stored. Its program must be this release by now.
func (g *Gateway) Finish(ctx context.Context) error {
	ctx = context.WithoutCancel(ctx)
	var err error
	wasSwitched := g.Switched()
	if !isFinished(&g.Settings) {
		err = inTurn(
			g.doing(ctx, "enable", Service),
			g.stopping(ctx),
			func() error { return g.shareFiles(nextFolder(&g.Settings), g.Settings.DataDir, replacing) },
			g.markFinished,
		)
	}
	if err == nil {
		err = g.unmark(switchedFile)
	}
	startErr := g.startServing(ctx)
	if startErr != nil && wasSwitched {
		startErr = errors.Join(startErr, g.stopBoth(ctx), g.markSwitched(), g.startServing(ctx))
	}
	if err = errors.Join(err, startErr); err != nil {
		return err
	}
	return inTurn(g.doing(ctx, "disable", Next), g.removeNextFolder, g.unmarking(notedFile), g.unmarking(finishedFile))
}

// HandOver is the rollback of Finish but for the start of the old agent, so it can come before the program is replaced.
func (g *Gateway) HandOver(ctx context.Context) error {
	ctx = context.WithoutCancel(ctx)
	mode := replacing
	if g.Switched() {
		mode = adding // Both agents may have saved since.
	}
	var shareErr error
	share := func() error {
		// A downgrade cannot be refused, and the old program alone would split the fleet. So this failure stops nothing.
		shareErr = g.shareFiles(g.Settings.DataDir, nextFolder(&g.Settings), mode)
		return nil
	}
	err := inTurn(g.markFinished, g.doing(ctx, "enable", Next), g.stopping(ctx), share, g.markSwitched, g.unmarking(finishedFile))
	return errors.Join(err, shareErr, g.startServing(ctx))
}

// Reopen is the whole rollback of Finish, once the service's program is the old one again.
func (g *Gateway) Reopen(ctx context.Context) error {
	return errors.Join(g.HandOver(ctx), g.startBoth(context.WithoutCancel(ctx)))
}

func (g *Gateway) startServing(ctx context.Context) error {
	if g.Switched() {
		return g.Systemctl(ctx, "start", Next)
	}
	return g.Systemctl(ctx, "start", Service)
}

func (g *Gateway) startBoth(ctx context.Context) error {
	return errors.Join(g.Systemctl(ctx, "start", Service), g.Systemctl(ctx, "start", Next))
}

func (g *Gateway) stopBoth(ctx context.Context) error {
	return errors.Join(g.Systemctl(ctx, "stop", Service), g.Systemctl(ctx, "stop", Next))
}

func (g *Gateway) stopping(ctx context.Context) func() error {
	return func() error { return g.stopBoth(ctx) }
}

func (g *Gateway) removeNextFolder() error {
	next := nextFolder(&g.Settings)
	if !exists(g.Settings.DataDir) {
		return nil
	}
	if err := os.RemoveAll(next); err != nil {
		return fmt.Errorf("cannot remove the folder of fernmoor-next: %w", err)
	}
	return g.SyncFolder(g.Settings.DataDir)
}

func (g *Gateway) doing(ctx context.Context, verb, unit string) func() error {
	return func() error { return g.Systemctl(ctx, verb, unit) }
}

// inTurn stops at the first failure.
func inTurn(actions ...func() error) error {
	for _, action := range actions {
		if err := action(); err != nil {
			return err
		}
	}
	return nil
}
