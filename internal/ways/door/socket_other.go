//go:build !linux

package door

import (
	"math"
	"net"
	"syscall"
	"time"
)

func limitBacklog(_, _ string, _ syscall.RawConn) error { return nil }

func bindFreely(_, _ string, _ syscall.RawConn) error { return nil }

func excuseStalls(net.Conn, bool) {}

// Unread returns 0, since only Linux tells.
func (*Guest) Unread() time.Duration { return 0 }

// HungUp returns false, for the same reason.
func (*Guest) HungUp() bool { return false }

func fileLimit() int { return math.MaxInt32 }

// waitingBytes is not known here.
func (*Guest) waitingBytes() int { return 0 }

// receipt is not known here, so only a failed write tells.
func (*Guest) receipt() (taken, open bool) { return true, true }
