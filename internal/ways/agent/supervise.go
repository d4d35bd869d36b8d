package agent

import (
	"context"
	"os"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"fernmoor.example/fernmoor/internal/runtime/node"
)

// checkPause is the time between looks at the secrets' files and at the
// gateway's health. Polling also follows swapped symbolic links, and needs no
// inotify instance, of which a user has only 128. It leaves a change
// the time to settle within the 5 s that the manual promises.
const checkPause = 4500 * time.Millisecond

// supervise tells systemd that the agent is ready as soon as the API serves.
// Waiting for the join would fail the unit just when the network is down.
func (a *agent) supervise(ctx context.Context, hangups <-chan os.Signal) {
	pause := checkPause
	watchdog, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		a.log.Warn("cannot read the watchdog's settings", "error", err)
	}
	if watchdog > 0 {
		pause = min(pause, watchdog/3)
	}
	// A stuck gateway has no pulse, and so starves the watchdog.
	pulses := make([]<-chan struct{}, len(a.members))
	for i, m := range a.members {
		pulses[i] = m.node.Pulse(pause)
	}

	looks := make(chan struct{}, 1)
	go a.followSecrets(ctx, hangups, looks)

	a.notify(daemon.SdNotifyReady)
	defer a.notify(daemon.SdNotifyStopping)
	for {
		for i, m := range a.members {
			select {
			case <-ctx.Done():
				return
			case <-pulses[i]:
				m.logWarnings(i == 0)
			}
		}
		nudge(looks)
		if watchdog > 0 {
			a.notify(daemon.SdNotifyWatchdog)
		}
	}
}

// followSecrets runs apart from supervise, so that a file on a hung mount keeps nobody from stopping the agent.
func (a *agent) followSecrets(ctx context.Context, hangups <-chan os.Signal, looks <-chan struct{}) {
	inventories, inventoryLooks := make(chan struct{}, 1), make(chan struct{}, 1)
	defer close(inventories)
	go a.followInventory(inventories, inventoryLooks) // A large one takes longer to read than a withdrawal may wait.
	reloads, settingsLooks := make(chan struct{}, 1), make(chan struct{}, 1)
	go a.reloader.follow(ctx, reloads, settingsLooks) // So do many revocations to check.
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
			a.secrets.reload(a.log, true)
			nudge(inventories)
			nudge(reloads)
		case <-looks:
			a.secrets.reload(a.log, false)
			nudge(settingsLooks)
			nudge(inventoryLooks)
		}
	}
}

// nudge asks for one more turn of a worker, unless one is already due.
func nudge(due chan<- struct{}) {
	select {
	case due <- struct{}{}:
	default:
	}
}

// notify does nothing unless systemd started the agent.
func (a *agent) notify(state string) {
	if _, err := daemon.SdNotify(false, state); err != nil {
		a.log.Warn("cannot notify the service manager", "state", state, "error", err)
	}
}

// awaitPowerFailures runs apart from supervise, which may be waiting for the service manager just when every millisecond counts.
func (a *agent) awaitPowerFailures(ctx context.Context, failures <-chan os.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-failures:
			_ = a.eachNode(func(n *node.Node) error { // None fails.
				n.LastGasp()
				return nil
			})
		}
	}
}
