// Package agent is the gateway as a service: a node with its HTTP API and DNS,
// secrets that follow their files, and reports to the service manager.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/build"
	"fernmoor.example/fernmoor/internal/base/logqueue"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/config"
	"fernmoor.example/fernmoor/internal/ways/dns"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// agent is a running gateway and its ways in.
type agent struct {
	log     *slog.Logger
	node    *node.Node
	secrets *secrets
	// turnstile is the node as all its doors see it.
	turnstile *door.Turnstile
	// dnsRefused counts for the metrics, which the API serves.
	dnsRefused atomic.Uint64
	// servers are closed after the node, which ends their requests.
	servers []io.Closer
	// apiAddress is the first of the API's.
	apiAddress string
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
	a := &agent{log: logqueue.Wrap(log)}
	defer logqueue.Flush(a.log)
	if err = a.start(settings); err != nil {
		return err
	}
	a.logStart(settings)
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
	if err = a.serveAPI(listeners, settings); err == nil {
		err = a.serveDNS(dnsConfig)
	}
	if err != nil {
		return errors.Join(err, a.close())
	}
	return nil
}

func (a *agent) logStart(settings *config.Settings) {
	a.log.Info("started", "id", a.node.Status().ID, "version", build.Version(), "network", settings.Network,
		"listen", a.node.Address(), "api", a.apiAddress, "keys", a.node.KeyFingerprints())
	for _, name := range settings.Ignored {
		a.log.Warn("ignoring an environment variable that is no setting", "name", name)
	}
	if settings.AllowFaults {
		a.log.Warn("fault hooks are on: callers of the API can corrupt and cut off this gateway")
	}
}

func (a *agent) gateway() *fernmoor.Gateway { return (*fernmoor.Gateway)(a.node) }

func (a *agent) serveAPI(listeners []config.Listener, settings *config.Settings) error {
	dataDir, err := filepath.Abs(settings.DataDir)
	if err != nil {
		return fmt.Errorf("data folder: %w", err)
	}
	handler := api.Handler(api.Config{
		Directory: a.gateway(), Node: a.node, AllowFaults: settings.AllowFaults, Token: a.secrets.token,
		DataDir: dataDir, Log: a.log, RefusedElsewhere: a.dnsRefused.Load,
	})
	var server *door.Server
	for _, wanted := range listeners {
		listener, err := door.Listen(wanted.Address, a.log)
		if err != nil {
			return fmt.Errorf("cannot open the API's port: %w", err)
		}
		served := door.Config{Handler: handler, Gateway: a.turnstile, Scale: scaleOf(settings), Beside: server, Log: a.log}
		if wanted.TLS {
			served.Certificate = a.secrets.certificate
		}
		if !wanted.Token {
			served.Handler = api.WithoutToken(handler)
		}
		server = api.Serve(listener, served)
		a.servers, a.apiAddress = append(a.servers, server), cmp.Or(a.apiAddress, listener.Addr().String())
		a.log.Info("serving the API", "address", listener.Addr().String(), "tls", wanted.TLS, "needs_token", wanted.Token)
	}
	return nil
}

func (a *agent) serveDNS(settings dns.Config) error {
	if settings.Address == "" {
		return nil
	}
	settings.Directory, settings.Gateway, settings.Refused, settings.Logger = a.gateway(), a.turnstile, &a.dnsRefused, a.log
	server, err := dns.Listen(settings)
	if err != nil {
		return err
	}
	a.servers = append(a.servers, server)
	a.log.Info("serving DNS", "address", server.Address(), "zone", settings.Zone)
	return nil
}

func (a *agent) close() error {
	err := a.node.Close()
	for _, server := range a.servers {
		err = errors.Join(err, server.Close())
	}
	return err
}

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
