package dns

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

const suffix = "." + DefaultZone + "."

// testFleet has feeders of MaxMembers gateways. The third is under repair.
func testFleet() *directorytest.Fake {
	fleet := directorytest.NewFake(3, MaxMembers)
	fleet.Members[1].Address = netip.MustParseAddrPort("[fd00::2]:7470")
	fleet.Profiles[fleet.Members[0].ID] = fernmoor.Profile{
		Name: `<b>"Süd" \065`, Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"=1+1"},
	}
	fleet.Repairing = []fernmoor.Range{fernmoor.Prefix(directorytest.FeederID(3, 1), 16)}
	return fleet
}

func listen(t *testing.T, directory Directory) netip.AddrPort {
	t.Helper()
	server, err := Listen(Config{Address: "127.0.0.1:0", Directory: directory})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := server.Close(); err != nil {
			t.Error(err)
		}
	})
	return server.Address()
}

func ask(t *testing.T, server netip.AddrPort, network string, query *dns.Msg) *dns.Msg {
	t.Helper()
	reply, _, err := (&dns.Client{Net: network, Timeout: 4 * Timeout}).Exchange(query, server.String())
	if err != nil {
		t.Fatal(err)
	}
	return reply
}

func question(name string, recordType uint16) *dns.Msg {
	return new(dns.Msg).SetQuestion(strings.TrimPrefix(name+suffix, "."), recordType)
}

func data(records []dns.RR) string {
	var parts []string
	for _, record := range records {
		parts = append(parts, strings.TrimPrefix(record.String(), record.Header().String()))
	}
	return strings.Join(parts, ", ")
}

func TestAnswers(t *testing.T) {
	const ok, nxdomain, servfail = dns.RcodeSuccess, dns.RcodeNameError, dns.RcodeServerFailure
	server := listen(t, testFleet())
	for _, test := range []struct {
		name       string
		recordType uint16
		code       int
		want       string
	}{
		{"0101000000000001", dns.TypeA, ok, "10.0.0.1"},
		{"0x101000000000001", dns.TypeA, ok, "10.0.0.1"},
		{"0101-0000-0000-000A", dns.TypeA, ok, "10.0.0.10"},
		{"0101000000000002", dns.TypeAAAA, ok, "fd00::2"},
		{"0101000000000001", dns.TypeSRV, ok, "0 0 7470 0101000000000001" + suffix},
		{"_fernmoor._udp.0101000000000001", dns.TypeSRV, ok, "0 0 7470 0101000000000001" + suffix},
		{"_DNP3._tcp.0101000000000001", dns.TypeSRV, ok, "0 0 20000 0101000000000001" + suffix},
		{"0101000000000000-62.feeder", dns.TypeA, ok, "10.0.0.1, 10.0.0.3"},
		{"0101000000000000-62.feeder", dns.TypeAAAA, ok, "fd00::2"},
		{"_fernmoor._udp.0101000000000000-63.feeder", dns.TypeSRV, ok, "0 0 7470 0101000000000001" + suffix},
		{"", dns.TypeSOA, ok, data([]dns.RR{soa("", suffix[1:])})},

		// NODATA, also for names that only have names below them (RFC 8020).
		{"0101000000000001", dns.TypeAAAA, ok, ""},
		{"0101000000000001", dns.TypeMX, ok, ""},
		{"_dnp3._tcp.0101000000000001", dns.TypeA, ok, ""},
		{"_tcp.0101000000000001", dns.TypeSRV, ok, ""},
		{"feeder", dns.TypeA, ok, ""},
		{"", dns.TypeA, ok, ""},

		{"010100000000ffff", dns.TypeA, nxdomain, ""},
		{"010100000000ffff", dns.TypeMX, nxdomain, ""},
		{"_modbus._tcp.0101000000000001", dns.TypeSRV, nxdomain, ""},
		{"www.0101000000000001", dns.TypeA, nxdomain, ""},
		{"101000000000001", dns.TypeA, nxdomain, ""},
		{"printer", dns.TypeA, nxdomain, ""},
		{"0109000000000000-16.feeder", dns.TypeA, nxdomain, ""},
		{"0101000000000001-16.feeder", dns.TypeA, nxdomain, ""},

		{"010300000000ffff", dns.TypeA, servfail, ""},
		{"0103000000000000-16.feeder", dns.TypeA, servfail, ""},
		{"0100000000000000-8.feeder", dns.TypeA, dns.RcodeRefused, ""},
		{"", dns.TypeAXFR, dns.RcodeRefused, ""},
	} {
		reply := ask(t, server, "udp", question(test.name, test.recordType))
		if reply.Rcode != test.code || data(reply.Answer) != test.want {
			t.Errorf("want %s with %q, got\n%s", dns.RcodeToString[test.code], test.want, reply)
		}
		sure := test.code == ok || test.code == nxdomain
		if negative := sure && test.want == ""; reply.Authoritative != sure || negative != (len(reply.Ns) == 1) {
			t.Errorf("wrong authority:\n%s", reply)
		}
		checkUncacheable(t, reply)
	}
}

func checkUncacheable(t *testing.T, reply *dns.Msg) {
	t.Helper()
	for _, record := range append(append(reply.Answer, reply.Ns...), reply.Extra...) {
		if soa, ok := record.(*dns.SOA); record.Header().Ttl != 0 || (ok && soa.Minttl != 0) {
			t.Errorf("may be cached: %s", record)
		}
	}
}

func TestOtherZonesAreRefused(t *testing.T) {
	query := new(dns.Msg).SetQuestion("0101000000000001.not"+DefaultZone+".", dns.TypeA)
	if reply := ask(t, listen(t, testFleet()), "udp", query); reply.Rcode != dns.RcodeRefused {
		t.Fatal(reply)
	}
}

func TestBigAnswerIsWholeOverTCPAndAbsentOverUDP(t *testing.T) {
	server := listen(t, testFleet())
	query := question("0102000000000000-16.feeder", dns.TypeSRV).SetEdns0(dns.MaxMsgSize, false)
	if reply := ask(t, server, "udp", query); !reply.Truncated || len(reply.Answer) != 0 {
		t.Errorf("over UDP: truncated %t, %d records", reply.Truncated, len(reply.Answer))
	}
	if reply := ask(t, server, "tcp", query); reply.Truncated || len(reply.Answer) != MaxMembers || len(reply.Extra) != MaxMembers+1 {
		t.Errorf("over TCP: truncated %t, %d records, %d more", reply.Truncated, len(reply.Answer), len(reply.Extra))
	}
	// Seven SRV records fit 512 bytes, but not with their addresses.
	if reply := ask(t, server, "udp", question("0102000000000000-61.feeder", dns.TypeSRV)); reply.Truncated || len(reply.Answer) != 7 {
		t.Errorf("without room for addresses:\n%s", reply)
	}
}

func TestGoResolver(t *testing.T) {
	server := listen(t, testFleet())
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.String())
	}}
	if hosts, err := resolver.LookupHost(t.Context(), "0101000000000000-16.feeder"+suffix); err != nil || len(hosts) != MaxMembers {
		t.Errorf("got %d hosts, %v", len(hosts), err)
	}
	texts, err := resolver.LookupTXT(t.Context(), "0101000000000001"+suffix)
	if want := `name=<b>"Süd" \065|port=dnp3:20000|tag==1+1`; err != nil || strings.Join(texts, "|") != want {
		t.Errorf("got %q, %v; want %q", texts, err, want)
	}
}

func TestDig(t *testing.T) {
	if _, err := exec.LookPath("dig"); err != nil {
		t.Skip("dig is not on PATH")
	}
	server := listen(t, testFleet())
	for name, wants := range map[string][]string{
		"0101000000000001":           {"status: NOERROR", "0 IN A 10.0.0.1"},
		"010100000000ffff":           {"status: NXDOMAIN", "0 IN SOA"},
		"010300000000ffff":           {"status: SERVFAIL", "being repaired"},
		"0102000000000000-16.feeder": {"retrying in TCP mode", "ANSWER: 512"},
		"0100000000000000-8.feeder":  {"status: REFUSED", "more than 512 gateways"},
		"0101-16.feeder":             {"status: NXDOMAIN", "did you mean 0101000000000000/16"},
	} {
		output, err := exec.CommandContext(t.Context(), "dig", "-r", "@127.0.0.1", "-p", strconv.Itoa(int(server.Port())), name+suffix).CombinedOutput()
		for _, want := range wants {
			if err != nil || !strings.Contains(strings.Join(strings.Fields(string(output)), " "), want) {
				t.Errorf("%s: want %q, got %v\n%s", name, want, err, output)
			}
		}
	}
}

// stuck holds every lookup until its context ends.
type stuck struct {
	Directory
	waiting chan struct{}
}

func (s stuck) Lookup(ctx context.Context, _ fernmoor.ID) (fernmoor.Found, error) {
	s.waiting <- struct{}{}
	<-ctx.Done()
	return fernmoor.Found{}, ctx.Err()
}

func TestQueriesPastTheLimitFailAtOnce(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	directory := stuck{waiting: make(chan struct{})}
	h := &handler{ctx: ctx, slots: make(chan struct{}, MaxQueries), resolver: resolver{suffix[1:], directory}}
	admit := func() error {
		_, err := h.admit(question("0xa1", dns.TypeA).Question[0])
		return err
	}
	var queries sync.WaitGroup
	for range MaxQueries {
		queries.Go(func() { _ = admit() })
		<-directory.waiting
	}
	if err := admit(); err == nil || !strings.Contains(err.Error(), "already waiting") {
		t.Errorf("got %v", err)
	}
	cancel()
	queries.Wait()
}

// caller is a query's sender, with no socket.
type caller struct {
	dns.ResponseWriter
	address string
	reply   *dns.Msg
}

func (c *caller) RemoteAddr() net.Addr { return &net.UDPAddr{IP: net.ParseIP(c.address)} }

func (c *caller) WriteMsg(reply *dns.Msg) error {
	c.reply = reply
	return nil
}

func TestOnlyAllowedClientsAreAnswered(t *testing.T) {
	h := &handler{
		ctx: t.Context(), slots: make(chan struct{}, 1), resolver: resolver{suffix[1:], testFleet()},
		allow: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/25")},
	}
	for address, want := range map[string]int{"::1": dns.RcodeSuccess, "192.0.2.1": dns.RcodeSuccess, "192.0.2.200": dns.RcodeRefused} {
		client := &caller{address: address}
		if h.ServeDNS(client, question("0101000000000001", dns.TypeA)); client.reply.Rcode != want {
			t.Errorf("%s: got\n%s", address, client.reply)
		}
	}
}

func TestKnownBigAnswerGoesToTCPUnasked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := testFleet()
		h := &handler{ctx: t.Context(), slots: make(chan struct{}, 1), resolver: resolver{suffix[1:], fleet}}
		client, query := &caller{address: "::1"}, question("0102000000000000-16.feeder", dns.TypeA)
		for range 3 {
			if h.ServeDNS(client, query); !client.reply.Truncated || fleet.Pages.Load() != 1 {
				t.Fatalf("after %d pages:\n%s", fleet.Pages.Load(), client.reply)
			}
		}
		fleet.Members = fleet.Members[:MaxMembers+2]
		time.Sleep(oversizedFor)
		if h.ServeDNS(client, query); len(client.reply.Answer) != 2 {
			t.Fatalf("after the feeder shrank:\n%s", client.reply)
		}
	})
}

func TestBadSettings(t *testing.T) {
	for _, config := range []Config{{Address: ":0"}, {Address: "127.0.0.1"}, {Address: "127.0.0.1:0", Zone: "two words"}} {
		if _, err := Listen(config); !errors.Is(err, fernmoor.ErrInvalid) {
			t.Errorf("%+v: got %v", config, err)
		}
	}
}
