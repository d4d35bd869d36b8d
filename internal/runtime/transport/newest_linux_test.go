package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestAReaderShortOfTimeSkipsOnlyAStaleBacklog(t *testing.T) {
	const backlog = 100
	for _, c := range []struct {
		staleAfter   time.Duration
		first, count int
	}{{time.Hour, 0, fewDatagrams}, {0, backlog - newestDatagrams, newestDatagrams}} {
		client, server := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
		var sent, got []byte
		for i := range byte(backlog) {
			sent = append(sent, i)
			send(t, client, server.Address(), []byte{i})
		}
		server.ReceiveFew(c.staleAfter, func(from netip.AddrPort, datagram []byte, _ time.Duration) {
			if got = append(got, datagram...); from != client.Address() {
				t.Errorf("a datagram came from %v", from)
			}
		})
		if !slices.Equal(got, sent[c.first:][:c.count]) {
			t.Errorf("with datagrams stale after %v, it read %d", c.staleAfter, got)
		}
	}
}
