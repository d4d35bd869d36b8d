package door

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes keeps a slow reader's backlog out of the kernel, where nobody would notice its age.
const maxUnsentBytes = 16 << 10

// limitBacklog has the kernel close a connection whose client has vanished, which it would otherwise
// try to reach for a quarter of an hour. Connections inherit the options of their listener.
func limitBacklog(_, _ string, listener syscall.RawConn) error {
	var refusal error
	err := listener.Control(func(fd uintptr) {
		refusal = errors.Join(
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds())),
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes))
	})
	if errors.Is(refusal, unix.ENOPROTOOPT) {
		return err // An emulated kernel may lack them, and serves all the same.
	}
	return errors.Join(err, refusal)
}

// excuseStalls lifts that limit for one connection, or sets it again.
func excuseStalls(conn net.Conn, excused bool) {
	limit := stallTimeout
	if excused {
		limit = 0
	}
	stream, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	// These fail only once the client has gone, or on a kernel that has no such limit.
	if raw, err := stream.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
		})
	}
}
