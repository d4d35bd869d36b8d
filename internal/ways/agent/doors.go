package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/config"
	"fernmoor.example/fernmoor/internal/ways/dns"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const (
	// doorPatience is how long the start waits for the addresses of clients, as their names may be slow to resolve.
	doorPatience = time.Second
	// One that cannot be opened is tried again with a growing pause.
	firstDoorPause, lastDoorPause = time.Second, 10 * time.Second
)

// doors are the agent's servers for clients. The gateway needs none of them, so any may open late.
type doors struct {
	// closed ends the tries.
	closed chan struct{}
	// heldByDNS is the memory of its clients, for which those of the API make room.
	heldByDNS  atomic.Int64
	keptForDNS int64

	mu      sync.Mutex
	servers []io.Closer
	// api is the last of the API's servers.
	api *door.Server
}

// opened is a server that runs, and the name and index of its interface, if its address is link-local.
type opened struct {
	server io.Closer
	zone   string
	index  int
}

func openedOn(zone string, server io.Closer) opened {
	if zone == "" {
		return opened{server: server}
	}
	return opened{server, zone, door.InterfaceIndex(zone)}
}

// opening is one try to open an address.
type opening func() (opened, error)

// openDoors returns an error only if the operator is likely to be there to read it: a bad setting, or a port in use at a first start.
func (a *agent) openDoors(dnsConfig dns.Config, settings *config.Settings) error {
	var openings []opening
	if dnsConfig.Address != "" {
		a.doors.keptForDNS = dns.MostHeld(a.scale)
	}
	remembers, process := false, new(api.Process)
	for _, m := range a.members {
		more, err := a.apiOpenings(m, process, settings)
		if err != nil {
			return err
		}
		openings, remembers = append(openings, more...), remembers || m.node.Remembers()
	}
	if dnsConfig.Address != "" {
		openings = append(openings, func() (opened, error) { return a.serveDNS(a.members[0], dnsConfig) })
	}
	outcomes := make(chan error, len(openings))
	for _, open := range openings {
		go a.keepOpening(open, outcomes)
	}
	patience := time.After(doorPatience)
	for range openings {
		select {
		case err := <-outcomes:
			mayCome := errors.As(err, new(*net.DNSError)) || errors.Is(err, door.ErrNoInterface)
			if err != nil && !mayCome && (errors.Is(err, invalid.Err) || !remembers) {
				return err
			}
		case <-patience:
			a.log.Warn("going on while an address for clients is being opened")
			return nil
		}
	}
	return nil
}

// keepOpening reports how its first try went. A port ends with its interface, so it is opened again on the next of that name.
func (a *agent) keepOpening(open opening, first chan<- error) {
	now, err := open()
	first <- err
	for {
		if now, err = a.retryOpening(open, now, err); err != nil || now.zone == "" || !a.awaitReplacement(now) {
			return
		}
		a.doors.remove(now.server)
		now, err = open()
	}
}

// awaitReplacement waits until another interface has the name of a port's. It is false if the doors close first.
func (a *agent) awaitReplacement(port opened) bool {
	for {
		select {
		case <-a.doors.closed:
			return false
		case <-time.After(checkPause):
		}
		if index := door.InterfaceIndex(port.zone); index != 0 && index != port.index {
			return true
		}
	}
}

// retryOpening follows a try. It fails only if the doors close.
func (a *agent) retryOpening(open opening, now opened, err error) (opened, error) {
	for pause := firstDoorPause; err != nil; pause = min(2*pause, lastDoorPause) {
		select {
		case <-a.doors.closed:
			return now, err
		case <-time.After(pause):
		}
		if pause == firstDoorPause {
			a.log.Error("going on without an address for clients, and will keep trying", "error", err)
		}
		now, err = open()
	}
	return now, nil
}

func (a *agent) apiOpenings(m *member, process *api.Process, settings *config.Settings) (openings []opening, err error) {
	dataDir, err := filepath.Abs(m.Node.DataDir)
	if err != nil {
		return nil, fmt.Errorf("data folder: %w", err)
	}
	handler := api.Handler(api.Config{
		Directory: m.gateway(), Node: m.node, AllowFaults: settings.AllowFaults, Token: a.secrets.token, Callers: a.secrets.callers,
		DataDir: dataDir, Log: m.log, Tally: &m.tally, Process: process, CertificateExpires: a.secrets.certificateExpires,
		Reload: a.reloader.state.Load,
	})
	for i, wanted := range m.Listeners {
		served := door.Config{Handler: handler, Gateway: m.turnstile, Scale: a.scale, Elsewhere: a.doors.keptForDNS, Tally: &m.tally, Log: m.log}
		if wanted.TLS {
			served.Certificate = a.secrets.certificate
		}
		if !wanted.Token {
			served.Handler = api.WithoutToken(handler)
		}
		openings = append(openings, func() (opened, error) {
			if err := settings.ResolveName(&wanted); err != nil {
				return opened{}, err
			}
			now, err := a.serveAPI(m, i, wanted, served)
			return now, settings.Blame(m.Gateway, err)
		})
	}
	return openings, nil
}

func (a *agent) serveAPI(m *member, place int, wanted config.Listener, served door.Config) (opened, error) {
	listener, err := door.Listen(wanted.Address, m.log)
	if err != nil {
		return opened{}, fmt.Errorf("cannot open the API's port: %w", err)
	}
	server := a.doors.add(func(d *doors) io.Closer {
		served.Beside = d.api
		d.api, m.apiAddresses[place] = api.Serve(listener, served), listener.Addr().String()
		d.api.Allow(a.leftForClients(atMostOwn()))
		return d.api
	})
	m.log.Info("serving the API", "address", listener.Addr().String(), "tls", wanted.TLS, "needs_token", wanted.Token)
	return openedOn(wanted.Address.Zone, server), nil
}

func (a *agent) serveDNS(m *member, settings dns.Config) (opened, error) {
	settings.Directory, settings.Gateway, settings.Tally, settings.Logger = m.gateway(), m.turnstile, &m.tally, m.log
	settings.Overloaded, settings.Expected, settings.Held = m.node.Overloaded, m.node.Expected, &a.doors.heldByDNS
	settings.Scale = a.scale
	server, err := dns.Listen(settings)
	if err != nil {
		return opened{}, err
	}
	a.doors.add(func(*doors) io.Closer { return server })
	m.log.Info("serving DNS", "address", server.Address(), "zone", settings.Zone)
	return openedOn(server.Address().Addr().Zone(), server), nil
}

// add starts a server under the mutex. One that comes after the close is closed at once.
func (d *doors) add(start func(*doors) io.Closer) io.Closer {
	d.mu.Lock()
	defer d.mu.Unlock()
	server := start(d)
	select {
	case <-d.closed:
		_ = server.Close() // It has served nobody.
	default:
		d.servers = append(d.servers, server)
	}
	return server
}

// remove closes one server, unless all have been.
func (d *doors) remove(server io.Closer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.Index(d.servers, server); i >= 0 {
		_ = server.Close() // No client can reach it.
		d.servers = slices.Delete(d.servers, i, i+1)
	}
}

// anyAPI returns one of the API's servers, which share their memory, or nil.
func (d *doors) anyAPI() *door.Server {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.api
}

// apiAddress returns the first of a gateway's that is open.
func (d *doors) apiAddress(m *member) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return cmp.Or(m.apiAddresses...)
}

func (d *doors) close() (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.closed)
	for _, server := range d.servers {
		err = errors.Join(err, server.Close())
	}
	d.servers = nil
	return err
}
