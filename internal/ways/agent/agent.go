// Package agent is the gateway as a service: a node with its HTTP API and DNS,
// secrets that follow their files, and reports to the service manager.
package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/build"
	"fernmoor.example/fernmoor/internal/base/logqueue"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/ways/config"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// agent is a running gateway and its ways in.
type agent struct {
	log     *slog.Logger
	node    *node.Node
	secrets *secrets
	// inventory is the path of that file, or empty.
	inventory string
	// turnstile is the node as all its doors see it.
	turnstile *door.Turnstile
	// dnsRefused counts for the metrics, which the API serves.
	dnsRefused atomic.Uint64
	doors      doors
	warned     []fernmoor.Warning
}

// Run runs a gateway until ctx ends, then stops it cleanly. It logs to logOutput.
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
	a := &agent{log: logqueue.Wrap(log), inventory: settings.Inventory, doors: doors{closed: make(chan struct{})}}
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
	nodeConfig, nodeErr := settings.Node()
	listeners, apiErr := settings.Listeners()
	dnsConfig, dnsErr := settings.DNSServer()
	err := cmp.Or(nodeErr, apiErr, dnsErr)
	if err != nil {
		return err
	}
	if a.secrets, err = loadSecrets(settings); err != nil {
		return err
	}
	nodeConfig.Logger, nodeConfig.Troubles = a.log, a.secrets.troubles
	if a.node, err = node.Start(nodeConfig); err != nil {
		return err
	}
	a.turnstile = &door.Turnstile{Gateway: a.node}
	a.secrets.followKeys(settings.KeyFile, a.node)
	a.secrets.checkModes(a.log)
	if err = a.openDoors(listeners, dnsConfig, settings); err != nil {
		return errors.Join(err, a.close())
	}
	return nil
}

func (a *agent) logStart(settings *config.Settings) {
	a.log.Info("started", "id", a.node.Status().ID, "version", build.Version(), "network", settings.Network,
		"listen", a.node.Address(), "api", a.doors.apiAddress(), "keys", a.node.KeyFingerprints())
	for _, name := range settings.Ignored {
		a.log.Warn("ignoring an environment variable that is no setting", "name", name)
	}
	if settings.AllowFaults {
		a.log.Warn("fault hooks are on: callers of the API can corrupt and cut off this gateway")
	}
}

func (a *agent) gateway() *fernmoor.Gateway { return (*fernmoor.Gateway)(a.node) }

// close stops the node first, which ends the servers' requests.
func (a *agent) close() error { return errors.Join(a.node.Close(), a.doors.close()) }

// logWarnings logs each kind of trouble when it begins and when it ends.
func (a *agent) logWarnings() {
	if len(a.warned) == 0 && len(a.node.Status().Warnings) == 0 {
		return
	}
	current := a.gateway().Status().Warnings
	has := func(warnings []fernmoor.Warning, code string) bool {
		return slices.ContainsFunc(warnings, func(w fernmoor.Warning) bool { return w.Code == code })
	}
	for _, warning := range current {
		if !has(a.warned, warning.Code) {
			a.log.Warn(warning.Explanation, "code", warning.Code, "next_step", warning.NextStep)
		}
	}
	for _, warning := range a.warned {
		if !has(current, warning.Code) {
			a.log.Info("trouble has ended", "code", warning.Code)
		}
	}
	a.warned = current
}
