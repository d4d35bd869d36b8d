package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// longestWrite is the most that is written by a raw call. More is a stream, which may keep the processor.
const longestWrite = 8 << 10

// Conn is a connection whose reads and short writes are raw calls, if it is TCP.
// One goroutine at a time may read, and one may write.
type Conn struct {
	net.Conn

	// raw is nil if the connection is not TCP.
	raw    syscall.RawConn
	streak Streak
}

// Wrap returns conn with raw calls.
func Wrap(conn net.Conn) Conn {
	c := Conn{Conn: conn}
	if stream, ok := conn.(*net.TCPConn); ok {
		c.raw, _ = stream.SyscallConn() // It fails only for a nil connection.
	}
	return c
}

func (c *Conn) Read(into []byte) (int, error) {
	if c.raw == nil || len(into) == 0 {
		return c.Conn.Read(into)
	}
	var result struct {
		count uintptr
		errno unix.Errno
	}
	err := c.raw.Read(func(fd uintptr) bool {
		result.count, _, result.errno = unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&into[0])), uintptr(len(into)), 0, 0, 0)
		c.streak.Note(result.errno != unix.EAGAIN)
		return result.errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case result.errno != 0:
		return 0, os.NewSyscallError("recvfrom", result.errno)
	case result.count == 0:
		return 0, io.EOF
	}
	return int(result.count), nil
}

// TryWrite writes what the kernel takes at once, which may be nothing. It needs no deadline, and leaves errors for Write to find.
func (c *Conn) TryWrite(data []byte) (count int) {
	if c.raw == nil || len(data) == 0 || len(data) > longestWrite {
		return 0
	}
	_ = c.raw.Control(func(fd uintptr) {
		sent, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			count = int(sent)
		}
	})
	return count
}

// SinceArrival returns how long ago the kernel took in the connection's latest data.
func (c *Conn) SinceArrival() time.Duration {
	var info unix.TCPInfo
	if c.raw != nil {
		_ = c.raw.Control(func(fd uintptr) { // It fails only once the client has gone.
			size := uint32(unsafe.Offsetof(info.Last_ack_recv))
			_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		})
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
