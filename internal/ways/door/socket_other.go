//go:build !linux

package door

import "syscall"

func limitBacklog(_, _ string, _ syscall.RawConn) error { return nil }
