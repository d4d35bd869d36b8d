package outlet

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// sender is a socket that may stand in for the gateway's own.
type sender interface {
	SendWith(to netip.AddrPort, datagram []byte, options transport.Options) error
}

// Knock is a socket that learns whether one port is closed, which the gateway's own socket is never told.
type Knock struct{ conn *net.UDPConn }

// Knock sends one datagram of the budget to an address. It returns nil if it cannot. The caller must Await the result.
func (o *Outlet) Knock(to netip.AddrPort) *Knock {
	from := netip.AddrPortFrom(o.socket.Address().Addr(), 0)
	local := net.UDPAddrFromAddrPort(from)
	if from.Addr().IsUnspecified() {
		local = nil
	}
	conn, err := net.DialUDP("udp", local, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return nil
	}
	knock := &Knock{conn}
	o.aside = knock
	o.gateway.Core().Ping(o.gateway.Now(), to)
	o.aside = nil
	return knock
}

// SendWith sends to the address that it was made for.
func (k *Knock) SendWith(_ netip.AddrPort, datagram []byte, _ transport.Options) error {
	_, err := k.conn.Write(datagram)
	return err
}

// Await reports whether the datagram was turned back by a time, and closes the socket.
func (k *Knock) Await(until time.Time) (closed bool) {
	defer k.conn.Close()
	_ = k.conn.SetReadDeadline(until) // It fails only once the socket is closed.
	_, err := k.conn.Read(make([]byte, 1))
	return errors.Is(err, syscall.ECONNREFUSED)
}
