package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestASocketMayNotBroadcast(t *testing.T) {
	allowed, err := unix.GetsockoptInt(listen(t, "127.0.0.1:0").Descriptor(), unix.SOL_SOCKET, unix.SO_BROADCAST)
	if allowed != 0 || err != nil {
		t.Errorf("SO_BROADCAST is %d; error %v", allowed, err)
	}
}
