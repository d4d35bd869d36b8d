package transport

import (
	"bytes"
	"net/netip"
	"slices"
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

func watch(t testing.TB, socket *Socket, token int) *Poller {
	t.Helper()
	poller, err := NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = poller.Close() })
	if err := poller.Watch(socket, token); err != nil {
		t.Fatal(err)
	}
	poller.SetDeadline(time.Now().Add(time.Minute))
	return poller
}

type received struct {
	From   netip.AddrPort
	Bytes  []byte
	Waited time.Duration
}

// arrivals waits for so many datagrams.
func arrivals(t testing.TB, socket *Socket, count int) (all []received) {
	t.Helper()
	for poller := watch(t, socket, 0); len(all) < count; {
		if len(poller.Wait()) == 0 {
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

func TestDatagramsWaitInASocketThatIsNotWatched(t *testing.T) {
	const token = 7
	server := listen(t, "127.0.0.1:0")
	poller := watch(t, server, token)
	send(t, listen(t, "127.0.0.1:0"), server.Address(), []byte("once"))
	for range 2 {
		if got := poller.Wait(); !slices.Equal(got, []int{token}) {
			t.Fatalf("an unread datagram was reported as %v", got)
		}
	}
	poller.Forget(server)
	poller.SetDeadline(time.Now().Add(time.Millisecond))
	if got := poller.Wait(); len(got) > 0 {
		t.Errorf("a forgotten socket was reported as %v", got)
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
	serverPoller, clientPoller, datagram := watch(b, server, 0), watch(b, client, 0), make([]byte, 100)
	b.ReportAllocs()
	for b.Loop() {
		send(b, client, server.Address(), datagram)
		serverPoller.Wait()
		server.Receive(func(from netip.AddrPort, datagram []byte, _ time.Duration) { send(b, server, from, datagram) })
		clientPoller.Wait()
		client.Receive(func(netip.AddrPort, []byte, time.Duration) {})
	}
}
