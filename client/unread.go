package client

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/prometheus/procfs"
)

// established is that state in the kernel's table of sockets.
const established = 1

// plainConn knows whether anything has come back on it.
type plainConn struct {
	net.Conn

	answered atomic.Bool
}

func dialPlain(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &plainConn{Conn: conn}, nil
}

func (c *plainConn) Read(into []byte) (int, error) {
	count, err := c.Conn.Read(into)
	if count > 0 {
		c.answered.Store(true)
	}
	return count, err
}

// handedOn reports whether the program at the other end of a loopback connection may have read what was sent.
// A tunnel to a distant agent has, and a frozen agent has not. Only Linux can show the latter.
// A tunnel may open its far side before it reads, so of a new connection it is enough that it was accepted.
func handedOn(conn net.Conn) bool {
	near, isTCP := conn.LocalAddr().(*net.TCPAddr)
	far, _ := conn.RemoteAddr().(*net.TCPAddr)
	if !isTCP {
		return false
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return true
	}
	for _, table := range []func() (procfs.NetTCP, error){proc.NetTCP, proc.NetTCP6} { //nolint:staticcheck // Netlink is quicker, but this is rare.
		sockets, _ := table() // Without it, nothing is shown.
		for _, s := range sockets {
			if s.St == established && s.LocalPort == uint64(far.Port) && s.RemPort == uint64(near.Port) {
				plain, known := conn.(*plainConn)
				return s.RxQueue == 0 || s.Inode != 0 && known && !plain.answered.Load()
			}
		}
	}
	return true
}
