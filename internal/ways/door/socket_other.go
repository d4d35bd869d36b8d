//go:build !linux

package door

import (
	"net"
	"syscall"
)

func limitBacklog(_, _ string, _ syscall.RawConn) error { return nil }

func excuseStalls(net.Conn, bool) {}
