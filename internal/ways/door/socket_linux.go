package door

import (
	"errors"
	"math"
	"net"
	"syscall"
	"time"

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

func bindFreely(_, _ string, socket syscall.RawConn) error {
	// If this is refused, so is the bind.
	return socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_FREEBIND, 1) })
}

// Unread returns for how long the client has had no room for what waits to be sent to it. A slow link does not count.
func (g *Guest) Unread() (full time.Duration) {
	control(g.Conn.Conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Notsent_bytes > 0 && info.Unacked == 0 {
			full = time.Duration(info.Last_data_sent) * time.Millisecond
		}
	})
	return full
}

// waitingBytes returns how much has arrived and is yet to be read.
func (g *Guest) waitingBytes() (count int) {
	control(g.Conn.Conn, func(fd int) { count, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) }) // It fails only once the client has gone.
	return count
}

// HungUp reports whether the client has closed the connection, or its own side of it.
func (g *Guest) HungUp() (gone bool) {
	control(g.Conn.Conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		gone = err == nil && info.State != unix.BPF_TCP_ESTABLISHED
	})
	return gone
}

// receipt reports whether the client's kernel has taken all that was written, and whether more can be.
func (g *Guest) receipt() (taken, open bool) {
	control(g.Conn.Conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			taken, open = info.Unacked == 0, info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_ESTABLISHED
		}
	})
	return taken, open
}

// control calls use with the descriptor of a TCP connection, unless the client has gone.
func control(conn net.Conn, use func(fd int)) {
	if stream, ok := conn.(*net.TCPConn); ok {
		if raw, err := stream.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}

// fileLimit returns how many files the process may have open.
func fileLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// excuseStalls lifts that limit for one connection, or sets it again.
func excuseStalls(conn net.Conn, excused bool) {
	limit := stallTimeout
	if excused {
		limit = 0
	}
	control(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds())) // A kernel may have no such limit.
	})
}
