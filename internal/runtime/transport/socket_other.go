//go:build !linux

package transport

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
)

// inboxDatagrams stands in for the kernel's buffer, which a goroutine empties.
const inboxDatagrams = 256

type arrival struct {
	from     netip.AddrPort
	datagram []byte
}

// systemCalls moves one datagram at a time, through the net package.
type systemCalls struct {
	conn   *net.UDPConn
	inbox  chan arrival
	poller atomic.Pointer[Poller]
}

func (c *systemCalls) takeOver(conn *net.UDPConn, _ netip.AddrPort) error {
	c.conn, c.inbox = conn, make(chan arrival, inboxDatagrams)
	go c.fillInbox()
	return nil
}

func (c *systemCalls) fillInbox() {
	buffer := make([]byte, bufferBytes)
	for {
		size, from, err := c.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || len(c.inbox) == inboxDatagrams {
			continue
		}
		c.inbox <- arrival{Canonical(from), bytes.Clone(buffer[:size])}
		if poller := c.poller.Load(); poller != nil {
			poller.notify()
		}
	}
}

func (c *systemCalls) send(to netip.AddrPort, datagram []byte) error {
	_, err := c.conn.WriteToUDPAddrPort(datagram, to)
	return err
}

func (c *systemCalls) stampArrivals() {}

func (c *systemCalls) receive(deliver Receiver) {
	for range min(len(c.inbox), receiveDatagrams) {
		next := <-c.inbox
		deliver(next.from, next.datagram, 0)
	}
}

func (c *systemCalls) close() error { return c.conn.Close() }
