//go:build !linux

package door

import (
	"net"
	"time"
)

// sinceArrival is not known here, so a request counts from when it is read.
func sinceArrival(net.Conn) time.Duration { return 0 }
