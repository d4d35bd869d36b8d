//go:build !linux

package transport

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"time"
)

const (
	// inboxDatagrams stands in for the kernel's buffer, which a goroutine empties.
	inboxDatagrams = 256
	// A read may fail for one datagram's sake, as on Windows. After so many failures in a row, each is followed by errorPause.
	patientFailures = 64
	errorPause      = 10 * time.Millisecond
)

type arrival struct {
	from     netip.AddrPort
	datagram []byte
	at       time.Time
}

// systemCalls moves one datagram at a time, through the net package.
type systemCalls struct {
	conn  *net.UDPConn
	inbox chan arrival
	// stirred is signaled by each arrival, and closed with the socket.
	stirred chan struct{}
	// arrivedAt is never known.
	arrivedAt netip.Addr
}

func (*systemCalls) noteArrivals() {}

func (c *systemCalls) takeOver(conn *net.UDPConn, _ netip.AddrPort) error {
	c.conn, c.inbox = conn, make(chan arrival, inboxDatagrams)
	c.stirred = make(chan struct{}, 1)
	go c.fillInbox()
	return nil
}

func (c *systemCalls) fillInbox() {
	defer close(c.stirred)
	buffer := make([]byte, bufferBytes)
	for failures := 0; ; {
		size, from, err := c.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if failures++; err == nil {
			failures = 0
		} else if failures > patientFailures {
			time.Sleep(errorPause)
		}
		if err != nil || len(c.inbox) == inboxDatagrams {
			continue
		}
		c.inbox <- arrival{Canonical(from), bytes.Clone(buffer[:size]), time.Now()}
		select {
		case c.stirred <- struct{}{}:
		default:
		}
	}
}

func (c *systemCalls) send(to netip.AddrPort, datagram []byte, _ Options) error {
	_, err := c.conn.WriteToUDPAddrPort(datagram, to)
	return err
}

func (c *systemCalls) receive(deliver Receiver, most int) {
	for range min(len(c.inbox), most) {
		next := <-c.inbox
		deliver(next.from, next.datagram, time.Since(next.at))
	}
}

func (c *systemCalls) close() error { return c.conn.Close() }

// Successor is only for Linux, as elsewhere a full socket waits.
func (*Socket) Successor() (*Socket, error) { return nil, errors.ErrUnsupported }

func (c *systemCalls) dropped() uint32 { return 0 }
