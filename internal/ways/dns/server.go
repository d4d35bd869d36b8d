// Package dns answers for the directory over DNS, so that unmodified software
// can connect to a gateway by name. Under its zone it serves:
//
//	ID                             A, AAAA, TXT, and SRV for the directory port
//	_SERVICE._tcp.ID               SRV for a port that the gateway publishes (or _udp)
//	ID-BITS.feeder                 A, AAAA and SRV for every gateway with that prefix
//
// Not-found is NXDOMAIN and retry is SERVFAIL. Every TTL is zero, because an
// answer is only known to be right at the time it is given.
package dns

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// DefaultZone lies under .internal, which is reserved for private networks.
const DefaultZone = "fernmoor.internal"

// Limits of the server.
const (
	// MaxMembers is the most gateways in one answer. So many SRV records fit a TCP message.
	MaxMembers = 512
	// MaxQueries is the most queries that wait for the directory at once.
	MaxQueries = 256
	// MaxConnections is the most TCP connections served at once. Others wait their turn.
	MaxConnections = 128
	// MaxUDPBytes avoids fragmentation at the smallest IPv6 MTU.
	MaxUDPBytes = 1232
	// Timeout ends a query well before the usual resolver gives up, at five seconds.
	Timeout = 3 * time.Second

	maxZoneBytes = 80
)

// Directory is what the server asks: a [*fernmoor.Gateway].
type Directory interface {
	fernmoor.Pager
	Lookup(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error)
}

// Config holds a server's settings.
type Config struct {
	// Address is HOST:PORT, for both UDP and TCP.
	Address string
	// Zone defaults to DefaultZone.
	Zone string
	// Allow lists the client networks besides loopback. DNS has no token, so an
	// Address that is not loopback needs this.
	Allow     []netip.Prefix
	Directory Directory
	// Logger defaults to slog's.
	Logger *slog.Logger
}

// Server is a running DNS server.
type Server struct {
	address    netip.AddrPort
	transports []*dns.Server
	cancel     context.CancelFunc
	serving    sync.WaitGroup
}

// Listen starts a server.
func Listen(config Config) (*Server, error) {
	zone := dns.CanonicalName(cmp.Or(config.Zone, DefaultZone))
	if !zonePattern.MatchString(zone) || len(zone) > maxZoneBytes {
		return nil, invalid.Errorf("DNS zone %.90q is not a domain name of under %d characters", config.Zone, maxZoneBytes)
	}
	address, err := net.ResolveTCPAddr("tcp", config.Address)
	if err != nil {
		return nil, invalid.Errorf("DNS address: %w", err)
	}
	if !address.IP.IsLoopback() && len(config.Allow) == 0 {
		return nil, invalid.Errorf("DNS address %s is not loopback, and DNS has no token: "+
			"name the networks that may ask with --dns-allow", config.Address)
	}
	stream, packets, err := listenOnBoth(address)
	if err != nil {
		return nil, fmt.Errorf("DNS: %w", err)
	}

	ctx, cancel := context.WithCancel(context.Background())
	handler := &handler{
		ctx: ctx, allow: config.Allow, slots: make(chan struct{}, MaxQueries),
		resolver: resolver{zone: zone, directory: config.Directory},
	}
	server := &Server{address: stream.Addr().(*net.TCPAddr).AddrPort(), cancel: cancel}
	logger := cmp.Or(config.Logger, slog.Default())
	server.serve(&dns.Server{PacketConn: packets, Handler: handler, UDPSize: MaxUDPBytes}, logger)
	server.serve(&dns.Server{Listener: netutil.LimitListener(stream, MaxConnections), Handler: handler}, logger)
	return server, nil
}

// listenOnBoth opens the same port for TCP and UDP. A port that the kernel
// chose for one may be taken for the other, so port 0 gets several tries.
func listenOnBoth(address *net.TCPAddr) (*net.TCPListener, *net.UDPConn, error) {
	for tries := 1; ; tries++ {
		stream, err := net.ListenTCP("tcp", address)
		if err != nil {
			return nil, nil, err
		}
		packets, err := net.ListenUDP("udp", &net.UDPAddr{IP: address.IP, Zone: address.Zone, Port: stream.Addr().(*net.TCPAddr).Port})
		if err == nil {
			return stream, packets, nil
		}
		_ = stream.Close()
		if address.Port != 0 || tries == 10 {
			return nil, nil, err
		}
	}
}

// serve returns once the transport has started, because only then can it be shut down.
func (s *Server) serve(transport *dns.Server, logger *slog.Logger) {
	started := make(chan struct{})
	transport.NotifyStartedFunc = sync.OnceFunc(func() { close(started) })
	s.transports = append(s.transports, transport)
	s.serving.Go(func() {
		defer transport.NotifyStartedFunc()
		if err := transport.ActivateAndServe(); err != nil {
			logger.Error("the DNS server stopped", "error", err)
		}
	})
	<-started
}

// Address returns where the server listens, with the port chosen if it was 0.
func (s *Server) Address() netip.AddrPort { return s.address }

// Close fails the queries in progress and releases the sockets.
func (s *Server) Close() (err error) {
	s.cancel()
	for _, transport := range s.transports {
		err = errors.Join(err, transport.Shutdown())
	}
	s.serving.Wait()
	return err
}
