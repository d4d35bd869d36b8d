package hostname

import (
	"context"
	"net"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// patience is how long one try waits. glibc keeps its socket through all its tries, so it takes an answer that late.
const patience = 20 * time.Second

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// plainResolver returns one that follows resolv.conf, but sends no EDNS and is patient.
func plainResolver(dial dialer) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if udp, ok := conn.(*net.UDPConn); ok {
			return plainConn{udp}, nil
		}
		return conn, err
	}}
}

// plainConn carries one query. It is a [net.PacketConn], by which the resolver knows to send datagrams.
type plainConn struct{ *net.UDPConn }

// SetDeadline leaves at least the patience.
func (c plainConn) SetDeadline(deadline time.Time) error {
	return c.UDPConn.SetDeadline(time.Now().Add(max(time.Until(deadline), patience)))
}

// Write leaves out the query's additional records, which are those of EDNS.
func (c plainConn) Write(query []byte) (int, error) {
	var message dnsmessage.Message
	err := message.Unpack(query)
	if err != nil {
		return 0, err
	}
	message.Additionals = nil
	bare, err := message.Pack()
	if err != nil {
		return 0, err
	}
	_, err = c.UDPConn.Write(bare)
	return len(query), err
}
