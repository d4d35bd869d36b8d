package hostname

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

var errDown = errors.New("the name server is down")

// taking returns a lookup that ends after a time, each call with the next of some errors.
func taking(takes time.Duration, errs ...error) lookup {
	next := make(chan error, len(errs))
	for _, err := range errs {
		next <- err
	}
	return func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		select {
		case <-time.After(takes):
			return nil, <-next
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func TestALookupEndsWithTheFirstSuccessOrTheLastFailure(t *testing.T) {
	const s = time.Second
	notFound := &net.DNSError{IsNotFound: true}
	for name, c := range map[string]struct {
		system, fallback lookup
		takes            time.Duration
		err              error
	}{
		"all is well":           {taking(s, nil), nil, s, nil},
		"no such name":          {taking(s, notFound), nil, s, notFound},
		"two servers are dead":  {taking(11*s, nil), taking(time.Minute, nil), 11 * s, nil},
		"EDNS is rejected":      {taking(0, errDown), taking(s, nil), s, nil},
		"the server is slow":    {taking(10*s, errDown), taking(12*s, nil), 14 * s, nil},
		"the server comes late": {taking(s, errDown, nil), taking(time.Minute, errDown), 12 * s, nil},
		"the server is down":    {taking(10*s, errDown), taking(0, errors.New("other")), 10 * s, errDown},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := race(t.Context(), "ip", "seeds.test", c.system, c.fallback)
			if took := time.Since(began); took != c.takes || !errors.Is(err, c.err) {
				t.Errorf("%s: got %v after %v", name, err, took)
			}
		})
	}
}

// serveWithoutEDNS answers queries for A records, and rejects any with EDNS.
func serveWithoutEDNS(server net.PacketConn) {
	buffer := make([]byte, 1500)
	for {
		size, asker, err := server.ReadFrom(buffer)
		var m dnsmessage.Message
		if err != nil || m.Unpack(buffer[:size]) != nil {
			return
		}
		m.Response, m.RecursionAvailable = true, true
		if len(m.Additionals) > 0 {
			m.RCode = dnsmessage.RCodeFormatError
		} else {
			header := dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}
			m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{10, 0, 0, 1}}}}
		}
		answer, _ := m.Pack()
		_, _ = server.WriteTo(answer, asker)
	}
}

func startServer(t *testing.T) dialer {
	t.Helper()
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	go serveWithoutEDNS(server)
	return func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}
}

func TestAServerThatRejectsEDNSIsAskedWithout(t *testing.T) {
	dial := startServer(t)
	system := &net.Resolver{PreferGo: true, Dial: dial}
	if ips, err := system.LookupNetIP(t.Context(), "ip4", "seeds.test."); err == nil {
		t.Fatalf("Go's own resolver got %v", ips)
	}
	ips, err := race(t.Context(), "ip4", "seeds.test.", system.LookupNetIP, plainResolver(dial).LookupNetIP)
	if err != nil || fmt.Sprint(ips) != "[10.0.0.1]" {
		t.Errorf("got %v, %v", ips, err)
	}
}

func TestAnAnswerIsTakenAfterTheTimeoutOfItsTry(t *testing.T) {
	conn, err := plainResolver(startServer(t)).Dial(t.Context(), "udp", "")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	question := dnsmessage.Question{Name: dnsmessage.MustNewName("seeds.test."), Type: dnsmessage.TypeA}
	query, _ := (&dnsmessage.Message{Questions: []dnsmessage.Question{question}}).Pack()
	_, writeErr := conn.Write(query)
	deadlineErr := conn.SetDeadline(time.Now())
	_, err = conn.Read(make([]byte, 1500))
	if err = errors.Join(writeErr, deadlineErr, err); err != nil {
		t.Error(err)
	}
}
