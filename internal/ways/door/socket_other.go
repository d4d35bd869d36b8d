//go:build !linux

package door

import (
	"net"
	"syscall"
	"time"
)

func limitBacklog(_, _ string, _ syscall.RawConn) error { return nil }

func limitStalls(net.Conn, time.Duration) {}
