package transport

import (
	"bytes"
	"net/netip"
	"testing"
	"time"
)

func listen(t testing.TB, address string) *Socket {
	t.Helper()
	socket, err := Listen(netip.MustParseAddrPort(address))
	if err != nil && address[0] == '[' {
		t.Skip("no IPv6 here:", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func newWaiter(t testing.TB, socket *Socket) *Waiter {
	t.Helper()
	waiter, err := NewWaiter(socket)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = waiter.Close() })
	return waiter
}

type received struct {
	From   netip.AddrPort
	Bytes  []byte
	Waited time.Duration
}

// arrivals waits for so many datagrams.
func arrivals(t testing.TB, socket *Socket, count int) (all []received) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	waiter := newWaiter(t, socket)
	for waiter.WakeIn(time.Minute); len(all) < count; {
		if waiter.Wait(); time.Now().After(deadline) {
			t.Fatalf("%d of %d datagrams arrived", len(all), count)
		}
		socket.Receive(func(from netip.AddrPort, datagram []byte, waited time.Duration) {
			all = append(all, received{from, bytes.Clone(datagram), waited})
		})
	}
	return all
}

func send(t testing.TB, from *Socket, to netip.AddrPort, datagram []byte) {
	if err := from.Send(to, datagram); err != nil {
		t.Error(err)
	}
}

func TestDatagramsCrossBothWays(t *testing.T) {
	for _, c := range []struct{ name, client, server string }{
		{"IPv4", "127.0.0.1:0", "127.0.0.1:0"},
		{"IPv6", "[::1]:0", "[::1]:0"},
		{"IPv4 to both", "127.0.0.1:0", "[::]:0"},
		{"IPv6 to both", "[::1]:0", "[::]:0"},
	} {
		t.Run(c.name, func(t *testing.T) {
			client, server := listen(t, c.client), listen(t, c.server)
			to := netip.AddrPortFrom(client.Address().Addr(), server.Address().Port())
			send(t, client, to, []byte("ping"))
			if got := arrivals(t, server, 1)[0]; got.From != client.Address() || string(got.Bytes) != "ping" {
				t.Fatalf("got %v", got)
			}
			send(t, server, client.Address(), []byte("pong"))
			if got := arrivals(t, client, 1)[0]; got.From != to || string(got.Bytes) != "pong" {
				t.Fatalf("got %v", got)
			}
		})
	}
}

func TestBacklogArrivesWholeAndOversizeShows(t *testing.T) {
	client, server := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	for size := range 48 {
		send(t, client, server.Address(), make([]byte, size))
	}
	send(t, client, server.Address(), make([]byte, 9000))
	arrived := arrivals(t, server, 49)
	for size := range 48 {
		if got := arrived[size]; len(got.Bytes) != size {
			t.Fatalf("datagram %d has %d bytes", size, len(got.Bytes))
		}
	}
	if got := arrived[48]; len(got.Bytes) != bufferBytes {
		t.Errorf("the oversized datagram has %d bytes", len(got.Bytes))
	}
}

func TestWaitLeavesTheDatagramAndEndsAtTheDeadline(t *testing.T) {
	server := listen(t, "127.0.0.1:0")
	waiter, deadline := newWaiter(t, server), time.Now().Add(time.Millisecond)
	waiter.WakeIn(time.Millisecond)
	if waiter.Wait() || time.Now().Before(deadline) {
		t.Error("the wait ended early, or with a datagram")
	}
	waiter.WakeIn(time.Hour)
	send(t, listen(t, "127.0.0.1:0"), server.Address(), []byte("once"))
	if first, second := waiter.Wait(), waiter.Wait(); !first || !second {
		t.Error("the datagram is not reported while it waits")
	}
	if got := arrivals(t, server, 1); len(got) != 1 || string(got[0].Bytes) != "once" {
		t.Errorf("got %v", got)
	}
}

func TestUnusableDestinationsFail(t *testing.T) {
	socket := listen(t, "127.0.0.1:0")
	for _, to := range []netip.AddrPort{{}, netip.MustParseAddrPort("[::1]:9")} {
		if socket.Send(to, []byte("x")) == nil {
			t.Errorf("sent to %v", to)
		}
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	client, server := listen(b, "127.0.0.1:0"), listen(b, "127.0.0.1:0")
	datagram := make([]byte, 100)
	atClient, atServer := newWaiter(b, client), newWaiter(b, server)
	b.ReportAllocs()
	for b.Loop() {
		send(b, client, server.Address(), datagram)
		atServer.Wait()
		server.Receive(func(from netip.AddrPort, datagram []byte, _ time.Duration) { send(b, server, from, datagram) })
		atClient.Wait()
		client.Receive(func(netip.AddrPort, []byte, time.Duration) {})
	}
}
