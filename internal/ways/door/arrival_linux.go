package door

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// sinceArrival returns how long ago the kernel took in the connection's latest data.
func sinceArrival(conn net.Conn) (age time.Duration) {
	stream, ok := conn.(*net.TCPConn)
	if !ok {
		return 0
	}
	if raw, err := stream.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only once the client has gone.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				age = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return age
}
