//go:build !linux

package rawio

import (
	"net"
	"time"
)

// Conn is an ordinary connection here.
type Conn struct{ net.Conn }

// Wrap returns conn with raw calls.
func Wrap(conn net.Conn) Conn { return Conn{conn} }

// TryWrite writes what the kernel takes at once, which here is nothing.
func (*Conn) TryWrite([]byte) (count int) { return 0 }

// SinceArrival is not known here.
func (*Conn) SinceArrival() time.Duration { return 0 }
