package dns

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestAClientThatAsksAndNeverReadsIsClosed(t *testing.T) {
	t.Parallel()
	server := listen(t, testFleet())
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1024) })
	}}
	conn, err := dialer.Dial("tcp", server.String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	// The replies to these fill its window within a second, and never the server's buffer.
	client, query := dns.Conn{Conn: conn}, question(directorytest.FeederID(1, 1).String(), dns.TypeA)
	for range 1000 {
		if client.WriteMsg(query) != nil {
			return
		}
		time.Sleep(stallTimeout / 100)
	}
	t.Error("it is still open")
}
