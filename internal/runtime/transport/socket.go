// Package transport carries a gateway's datagrams: the UDP socket, a meter
// that holds sending to the budget by the real clock, and, for fault tests, a
// shaper that delays, drops and blocks.
package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// bufferBytes has one byte to spare, so that an oversized datagram shows as such.
	bufferBytes = wire.MaxDatagramBytes + 1
	// kernelBufferBytes is asked for in each direction, and costs nothing until it is used.
	// Datagrams to dead hosts on the same subnet hold send space for seconds, waiting for ARP.
	kernelBufferBytes = 1 << 20
	// receiveDatagrams is the most that one Receive takes.
	receiveDatagrams = 128
)

// Receiver takes a datagram, whose bytes are valid only during the call.
// Waited is how long it lay unread. Linux stamps arrivals by the time of day, so setting that can spoil one reading.
type Receiver func(from netip.AddrPort, datagram []byte, waited time.Duration)

// Socket is a bound UDP socket. It is not safe for concurrent use.
type Socket struct {
	address netip.AddrPort
	calls   systemCalls
}

// Listen binds a socket. The address [::] takes both IPv6 and IPv4.
func Listen(address netip.AddrPort) (*Socket, error) { return listenWith(address, net.ListenConfig{}) }

func listenWith(address netip.AddrPort, config net.ListenConfig) (*Socket, error) {
	network := "udp"
	if address.Addr().Is4() {
		network = "udp4"
	}
	opened, err := config.ListenPacket(context.Background(), network, address.String())
	if err != nil {
		return nil, err
	}
	conn := opened.(*net.UDPConn)
	// The system's own limit applies if it is lower.
	_, _ = conn.SetReadBuffer(kernelBufferBytes), conn.SetWriteBuffer(kernelBufferBytes)
	s := &Socket{address: Canonical(conn.LocalAddr().(*net.UDPAddr).AddrPort())}
	if err := s.calls.takeOver(conn, s.address); err != nil {
		return nil, err
	}
	return s, nil
}

// IsLocal reports whether a socket could be bound to an IP address now.
func IsLocal(ip netip.Addr) bool {
	probe, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0)))
	if err == nil {
		_ = probe.Close() // Nothing was sent.
	}
	return !errors.Is(err, syscall.EADDRNOTAVAIL)
}

// Canonical spells an IPv4 address as such, also when it came through an IPv6 socket.
func Canonical(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// Address returns the address that the socket is bound to.
func (s *Socket) Address() netip.AddrPort { return s.address }

// Send transmits one datagram. On Linux it fails with [ErrFull] rather than wait for room.
func (s *Socket) Send(to netip.AddrPort, datagram []byte) error {
	return s.SendWith(to, datagram, Options{})
}

// Options are for one datagram. Only Linux heeds them.
type Options struct {
	Way Way
	// Confirm says that the next hop has just been seen to work, which spares it a recheck by ARP or neighbor discovery.
	Confirm bool
}

// ErrFull says that datagrams which have yet to leave the machine take up all of a socket's room.
var ErrFull error = syscall.EAGAIN

// SendWith is Send with options.
func (s *Socket) SendWith(to netip.AddrPort, datagram []byte, options Options) error {
	return s.calls.send(to, datagram, options)
}

// Receive passes on some of the datagrams that have arrived. It does not wait.
func (s *Socket) Receive(deliver Receiver) { s.calls.receive(deliver, receiveDatagrams) }

// NoteArrivals has [Socket.ArrivedAt] work from now on. That costs a little for each datagram, and only Linux tells.
func (s *Socket) NoteArrivals() { s.calls.noteArrivals() }

// ArrivedAt returns the machine's address that the datagram being delivered was sent to. It is not valid if that is not known.
func (s *Socket) ArrivedAt() netip.Addr { return s.calls.arrivedAt }

// Dropped counts the datagrams that have found no room in the socket. Only Linux tells.
func (s *Socket) Dropped() uint32 { return s.calls.dropped() }

// Close releases the address.
func (s *Socket) Close() error { return s.calls.close() }
