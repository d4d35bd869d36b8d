// Package dns answers for the directory over DNS, so that unmodified software
// can connect to a gateway by name. Under its zone it serves:
//
//	ID                             A, AAAA, TXT, and SRV for the directory port
//	_SERVICE._tcp.ID               SRV for a port that the gateway publishes (or _udp)
//	fernmoor-ns                    A or AAAA of this server, which the zone's NS record names
//	ID-BITS.feeder                 A, AAAA and SRV for every gateway with that prefix
//
// Not-found is NXDOMAIN. Retry is SERVFAIL, and so is whatever a gateway that is cut off
// would leave out. Every TTL is zero, because an answer is only known to be right at the time it is given.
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
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sync/semaphore"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/crew"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// DefaultZone lies under .internal, which is reserved for private networks.
const DefaultZone = "fernmoor.internal"

// Limits of the server.
const (
	// MaxMembers is the most gateways in one answer. So many SRV records fit a TCP message.
	MaxMembers = 512
	// MaxQueries is the most queries that wait for the directory at once. A feeder counts as several.
	MaxQueries = 256
	// MaxConnections is the most TCP connections served at once.
	MaxConnections = door.MaxDNSConnections
	// MaxUDPBytes avoids fragmentation at the smallest IPv6 MTU.
	MaxUDPBytes = 1232
	// Timeout ends a query just before the usual resolver gives up, at five seconds.
	Timeout = 4700 * time.Millisecond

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
	Allow []netip.Prefix
	// MaxAge is that of every query, as in [fernmoor.WithMaxAge].
	MaxAge    time.Duration
	Directory Directory
	// Scale multiplies MaxQueries, for a gateway whose budget carries more of them.
	Scale int
	// Gateway, if set, is given its turn ahead of queries.
	Gateway door.Gateway
	// Overloaded, if set, says when to refuse queries over UDP at once. Many resolvers give up before a query that waits is refused.
	Overloaded func() bool
	// Expected, if set, counts the gateways that a range is known to have had, up to most.
	Expected func(ids fernmoor.Range, most int) int
	// Tally, if set, counts the answers about gateways and feeders.
	Tally *door.Tally
	// Held, if set, is charged with the memory of its clients.
	Held *atomic.Int64
	// Logger defaults to slog's.
	Logger *slog.Logger
}

// Server is a running DNS server.
type Server struct {
	address netip.AddrPort
	log     *slog.Logger
	handler *handler
	slots   int64
	packets *net.UDPConn
	streams *door.Lobby
	cancel  context.CancelFunc
	reading sync.WaitGroup
}

// Check returns the error that [Listen] would for these settings, without opening anything.
func (config Config) Check() error {
	_, _, err := config.parse()
	return err
}

func (config Config) parse() (zone string, _ *net.TCPAddr, _ error) {
	zone = dns.CanonicalName(cmp.Or(config.Zone, DefaultZone))
	if !zonePattern.MatchString(zone) || len(zone) > maxZoneBytes {
		return "", nil, invalid.Errorf("DNS zone %.90q is not a domain name of under %d characters", config.Zone, maxZoneBytes)
	}
	address, err := net.ResolveTCPAddr("tcp", config.Address)
	if err != nil {
		return "", nil, invalid.Errorf("DNS address: %w", err)
	}
	if !address.IP.IsLoopback() && len(config.Allow) == 0 {
		return "", nil, invalid.Errorf("DNS address %s is not loopback, and DNS has no token: "+
			"name the networks that may ask with --dns-allow", config.Address)
	}
	return zone, address, nil
}

// Listen starts a server.
func Listen(config Config) (*Server, error) {
	zone, address, err := config.parse()
	if err != nil {
		return nil, err
	}
	if address, err = door.OnInterface(address); err != nil {
		return nil, fmt.Errorf("DNS: %w", err)
	}
	log := cmp.Or(config.Logger, slog.Default())
	stream, packets, err := listenOnBoth(address, door.Binding(address, log))
	if err != nil {
		return nil, fmt.Errorf("DNS: %w", err)
	}

	ctx, cancel := context.WithCancel(fernmoor.WithMaxAge(context.Background(), config.MaxAge))
	slots := int64(MaxQueries * max(config.Scale, 1))
	s := &Server{
		address: stream.Addr().(*net.TCPAddr).AddrPort(), log: log, packets: packets, cancel: cancel, slots: slots,
		handler: &handler{
			ctx: ctx, allow: config.Allow, overloaded: config.Overloaded, expected: config.Expected, tally: cmp.Or(config.Tally, new(door.Tally)), gateway: cmp.Or[door.Gateway](config.Gateway, door.Unattended{}),
			held: cmp.Or(config.Held, new(atomic.Int64)), slots: semaphore.NewWeighted(slots), resolver: resolver{zone: zone, directory: config.Directory},
			crew: crew.New(ctx.Done()),
		},
	}
	// On a wildcard address, a reply must leave from the address that was asked. Windows cannot say which that was.
	_ = ipv4.NewPacketConn(packets).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(packets).SetControlMessage(ipv6.FlagDst, true)
	s.reading.Go(s.serveUDP)
	s.streams = door.OpenLobby(stream, door.NewPlaces(MaxConnections), s.log, s.serveTCP)
	return s, nil
}

// listenOnBoth opens the same port for TCP and UDP. A port that the kernel
// chose for one may be taken for the other, so port 0 gets several tries.
func listenOnBoth(address *net.TCPAddr, binding net.ListenConfig) (net.Listener, *net.UDPConn, error) {
	for tries := 1; ; tries++ {
		stream, err := binding.Listen(context.Background(), "tcp", address.String())
		if err != nil {
			return nil, nil, err
		}
		samePort := net.UDPAddr{IP: address.IP, Zone: address.Zone, Port: stream.Addr().(*net.TCPAddr).Port}
		packets, err := binding.ListenPacket(context.Background(), "udp", samePort.String())
		if err == nil {
			return stream, packets.(*net.UDPConn), nil
		}
		_ = stream.Close()
		if address.Port != 0 || tries == 10 {
			return nil, nil, err
		}
	}
}

// Address returns where the server listens, with the port chosen if it was 0.
func (s *Server) Address() netip.AddrPort { return s.address }

// Close fails the queries in progress and releases the sockets.
func (s *Server) Close() error {
	s.cancel()
	// With every slot back, each query under way has had its reply.
	_ = s.handler.slots.Acquire(context.Background(), s.slots)
	defer s.handler.slots.Release(s.slots)
	defer s.reading.Wait()
	return errors.Join(s.packets.Close(), s.streams.Close(0))
}
