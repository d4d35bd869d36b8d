package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestAReaderShortOfTimeSkimsOnlyAStaleBacklog(t *testing.T) {
	const backlog, most = 100, 10
	for _, c := range []struct {
		staleAfter   time.Duration
		first, count int
	}{{time.Hour, 0, fewDatagrams}, {0, backlog - most, most}} {
		client, server := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
		var sent, skimmed, got []byte
		for i := range byte(backlog) {
			sent = append(sent, i)
			send(t, client, server.Address(), []byte{i})
		}
		into := func(bytes *[]byte) Receiver {
			return func(from netip.AddrPort, datagram []byte, _ time.Duration) {
				if *bytes = append(*bytes, datagram...); from != client.Address() {
					t.Errorf("a datagram came from %v", from)
				}
			}
		}
		server.ReceiveFew(c.staleAfter, most, into(&skimmed), into(&got))
		if !slices.Equal(skimmed, sent[:c.first]) || !slices.Equal(got, sent[c.first:][:c.count]) {
			t.Errorf("with datagrams stale after %v, it skimmed %d and read %d", c.staleAfter, skimmed, got)
		}
	}
}

// The simulator's machines go by these costs.
func BenchmarkBacklog(b *testing.B) {
	const backlog, usualBytes = 128, 100
	client, server := listen(b, "127.0.0.1:0"), listen(b, "127.0.0.1:0")
	drop := func(netip.AddrPort, []byte, time.Duration) {}
	var sending, skipping time.Duration
	for datagram := make([]byte, usualBytes); b.Loop(); {
		began := time.Now()
		for range backlog {
			send(b, client, server.Address(), datagram)
		}
		sent := time.Now()
		server.ReceiveFew(0, newestDatagrams, drop, drop)
		sending, skipping = sending+sent.Sub(began), skipping+time.Since(sent)
	}
	b.ReportMetric(float64(sending)/float64(b.N*backlog), "ns/sent")
	b.ReportMetric(float64(skipping)/float64(b.N*backlog), "ns/skipped")
}
