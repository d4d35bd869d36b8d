package client

import (
	"net"

	"github.com/prometheus/procfs"
)

// established is that state in the kernel's table of sockets.
const established = 1

// handedOn reports whether the program at the other end of a loopback connection may have read what was sent.
// A tunnel to a distant agent has, and a frozen agent has not. Only Linux can show the latter.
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
				return s.RxQueue == 0
			}
		}
	}
	return true
}
