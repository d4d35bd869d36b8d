// Package agent is the gateway as a service: a node with its HTTP API and DNS,
// secrets that follow their files, settings that can be reloaded, and reports to the service manager.
package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/build"
	"fernmoor.example/fernmoor/internal/base/logqueue"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/ways/config"
)

// agent is the process: its gateways, of which there is usually one, and their ways in.
type agent struct {
	log       *slog.Logger
	members   []*member
	secrets   *secrets
	reloader  reloader
	inventory inventory
	// scale is how many ordinary gateways' worth of requests the doors take.
	scale int
	// mostMemory is the soft limit for all its gateways and clients.
	mostMemory int64
	own        ownMemory
	doors      doors
}

// Run runs the gateways until ctx ends, then stops them cleanly. It logs to logOutput.
func Run(ctx context.Context, settings *config.Settings, logOutput io.Writer) (err error) {
	// From here on, a reload is kept for later and does not end the process.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	// Nor does the log's reader going away.
	signal.Ignore(syscall.SIGPIPE)
	powerFailures := make(chan os.Signal, 1)
	notifyOfPowerFailure(powerFailures)

	log, err := settings.Logger(logOutput)
	if err != nil {
		return err
	}
	a := &agent{log: logqueue.Wrap(log), inventory: inventory{InventoryFile: settings.InventoryFile()}, doors: doors{closed: make(chan struct{})}}
	defer logqueue.Flush(a.log)
	if err = a.start(settings); err != nil {
		return err
	}
	a.logStart(settings)
	go a.shareMemory()
	go a.awaitPowerFailures(ctx, powerFailures)
	a.supervise(ctx, hangups)
	a.log.Info("stopping")
	return a.close()
}

func (a *agent) start(settings *config.Settings) error {
	gateways, gatewaysErr := settings.Gateways()
	dnsConfig, dnsErr := settings.DNSServer()
	err := cmp.Or(gatewaysErr, dnsErr)
	if err != nil {
		return err
	}
	if a.secrets, err = loadSecrets(settings, a.log); err != nil {
		return err
	}
	a.reloader.state.Store(new(fernmoor.Reload))
	a.scale = scaleOf(settings, len(gateways))
	makeRoom(settings, gateways)
	a.mostMemory = debug.SetMemoryLimit(-1)
	if err = a.startMembers(gateways, settings); err != nil {
		return errors.Join(err, a.close())
	}
	a.secrets.followKeys(settings.KeyFile, a.setKeys)
	a.secrets.checkModes(a.log)
	a.reloader.begin(a, settings)
	a.weighGateway()
	if err = a.openDoors(dnsConfig, settings); err != nil {
		return errors.Join(err, a.close())
	}
	return nil
}

func (a *agent) logStart(settings *config.Settings) {
	for _, m := range a.members {
		m.log.Info("started", "id", m.Node.ID, "version", build.Version(), "network", m.Node.Network,
			"listen", m.node.Address(), "api", a.doors.apiAddress(m), "keys", m.node.KeyFingerprints())
	}
	for _, name := range settings.Ignored {
		a.log.Warn("ignoring an environment variable that is no setting", "name", name)
	}
	if settings.AllowFaults {
		a.log.Warn("fault hooks are on: callers of the API can corrupt and cut off this gateway")
	}
}

func (a *agent) setKeys(keys []fernmoor.Key) error {
	return a.eachNode(func(n *node.Node) error { return n.SetKeys(keys) })
}

// close stops the nodes first, which ends the servers' requests.
func (a *agent) close() error { return errors.Join(a.eachNode((*node.Node).Close), a.doors.close()) }
