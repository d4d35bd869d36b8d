package dns

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/semaphore"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/door"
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

// stuck holds a lookup of the id dead until its context ends.
type stuck struct{ Directory }

func (s stuck) Lookup(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	if id != 0xdead {
		return s.Directory.Lookup(ctx, id)
	}
	<-ctx.Done()
	return fernmoor.Found{}, ctx.Err()
}

func newHandler(t *testing.T, directory Directory) *handler {
	return &handler{ctx: t.Context(), tally: new(door.Tally), held: new(atomic.Int64), gateway: door.Unattended{}, slots: semaphore.NewWeighted(MaxQueries), resolver: resolver{suffix[1:], directory}}
}

func pack(t *testing.T, query *dns.Msg) []byte {
	t.Helper()
	text, err := query.Pack()
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// handOver gives a handler a datagram from an address, with no socket.
func handOver(t *testing.T, h *handler, address string, text []byte) <-chan *dns.Msg {
	replies := make(chan *dns.Msg, 1)
	h.serve(text, asker{remote: netip.MustParseAddr(address), send: func(text []byte) {
		reply := new(dns.Msg)
		if err := reply.Unpack(text); err != nil {
			t.Error(err)
		}
		replies <- reply
	}})
	return replies
}

func TestQueriesPastTheLimitFailAtOnceAndTakeNoGoroutine(t *testing.T) {
	h, query := newHandler(t, stuck{testFleet()}), pack(t, question("0xdead", dns.TypeA).SetEdns0(MaxUDPBytes, false))
	for range MaxQueries {
		if len(handOver(t, h, "::1", query)) > 0 {
			t.Fatal("a query within the limit was refused")
		}
	}
	replies := handOver(t, h, "::1", query)
	if len(replies) == 0 {
		t.Fatal("the refusal was left for later")
	}
	if reply := <-replies; reply.Rcode != dns.RcodeServerFailure || !strings.Contains(reply.String(), "already waiting") {
		t.Error(reply)
	}
}

func TestOnlyAllowedClientsAreAnswered(t *testing.T) {
	h := newHandler(t, testFleet())
	h.allow = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/25")}
	for address, want := range map[string]int{"::1": dns.RcodeSuccess, "192.0.2.1": dns.RcodeSuccess, "192.0.2.200": dns.RcodeRefused} {
		if reply := <-handOver(t, h, address, pack(t, question("0101000000000001", dns.TypeA))); reply.Rcode != want {
			t.Errorf("%s: got\n%s", address, reply)
		}
	}
}

func TestKnownBigAnswerGoesToTCPUnasked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := testFleet()
		h, query := newHandler(t, fleet), pack(t, question("0102000000000000-16.feeder", dns.TypeA))
		for range 3 {
			if reply := <-handOver(t, h, "::1", query); !reply.Truncated || fleet.Pages.Load() != 1 {
				t.Fatalf("after %d pages:\n%s", fleet.Pages.Load(), reply)
			}
		}
		fleet.Members = fleet.Members[:MaxMembers+2]
		time.Sleep(oversizedFor)
		if reply := <-handOver(t, h, "::1", query); len(reply.Answer) != 2 {
			t.Fatalf("after the feeder shrank:\n%s", reply)
		}
	})
}

func TestARangeThatIsTooWideForADatagramGoesToTCPUnlisted(t *testing.T) {
	for expected, pages := range map[int]int{mostInDatagram: 1, mostInDatagram + 1: 0} {
		fleet := testFleet()
		h := newHandler(t, fleet)
		h.expected = func(_ fernmoor.Range, most int) int { return min(expected, most) }
		reply := <-handOver(t, h, "::1", pack(t, question("_fernmoor._udp.0102000000000000-16.feeder", dns.TypeSRV)))
		if !reply.Truncated || int(fleet.Pages.Load()) != pages {
			t.Errorf("with %d expected, after %d pages:\n%s", expected, fleet.Pages.Load(), reply)
		}
	}
}

func TestErrorsKeepToRFC6891(t *testing.T) {
	h := newHandler(t, testFleet())
	spoiled := func(spoil func(*dns.Msg)) []byte {
		query := question("0101000000000001", dns.TypeA).SetEdns0(MaxUDPBytes, false)
		spoil(query)
		return pack(t, query)
	}
	withOption := spoiled(func(m *dns.Msg) {
		m.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_LOCAL{Code: 65001, Data: []byte("data")}}
	})
	for name, c := range map[string]struct {
		text          []byte
		code, options int
	}{
		"an unknown option": {withOption, dns.RcodeSuccess, 1},
		"a cut option":      {withOption[:len(withOption)-2], dns.RcodeFormatError, 1},
		"two OPT":           {spoiled(func(m *dns.Msg) { m.SetEdns0(512, false) }), dns.RcodeFormatError, 1},
		"a named OPT":       {spoiled(func(m *dns.Msg) { m.Extra[0].Header().Name = "x." }), dns.RcodeFormatError, 1},
		"OPT as an answer":  {spoiled(func(m *dns.Msg) { m.Answer, m.Extra = m.Extra, nil }), dns.RcodeFormatError, 1},
		"no question":       {spoiled(func(m *dns.Msg) { m.Question = nil }), dns.RcodeFormatError, 1},
		"two questions":     {spoiled(func(m *dns.Msg) { m.Question = append(m.Question, m.Question...) }), dns.RcodeFormatError, 1},
		"an update":         {spoiled(func(m *dns.Msg) { m.Opcode = dns.OpcodeUpdate }), dns.RcodeNotImplemented, 1},
		"version 1":         {spoiled(func(m *dns.Msg) { m.IsEdns0().SetVersion(1) }), dns.RcodeBadVers, 1},
		"no EDNS":           {spoiled(func(m *dns.Msg) { m.Question, m.Extra = nil, nil }), dns.RcodeFormatError, 0},
	} {
		if reply := <-handOver(t, h, "::1", c.text); reply.Rcode != c.code || countOptions(reply) != c.options {
			t.Errorf("%s: got\n%s", name, reply)
		}
	}
}

func FuzzAnyDatagramGetsAReplyThatParses(f *testing.F) {
	seed, _ := question("0101000000000000-62.feeder", dns.TypeSRV).SetEdns0(MaxUDPBytes, true).Pack()
	f.Add(seed)
	fleet := testFleet()
	f.Fuzz(func(t *testing.T, text []byte) {
		if replies := handOver(t, newHandler(t, fleet), "::1", text); parseQuery(text, asker{}) != nil && !(<-replies).Response {
			t.Error("the reply is none")
		}
	})
}

func TestPipelinedQueriesPassThoseThatWaitAndHaveNoLimit(t *testing.T) {
	const waiting, live = 3, 4 * MaxQueries
	conn, err := dns.Dial("tcp", listen(t, &sometimesBusy{Directory: stuck{testFleet()}}).String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	go func() {
		for i := range waiting + live {
			name := "0101000000000001"
			if i < waiting {
				name = "0xdead"
			}
			_ = conn.WriteMsg(question(name, dns.TypeA)) // A failure shows as a missing reply.
		}
	}()
	for i := range live {
		if reply, err := conn.ReadMsg(); err != nil || data(reply.Answer) != "10.0.0.1" {
			t.Fatalf("reply %d: %v, %v", i, reply, err)
		}
	}
}

// sometimesBusy refuses its tenth lookup.
type sometimesBusy struct {
	Directory
	lookups atomic.Int64
}

func (s *sometimesBusy) Lookup(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	if s.lookups.Add(1) == 10 {
		return fernmoor.Found{}, &fernmoor.RetryError{Reason: errBusy.Error()}
	}
	return s.Directory.Lookup(ctx, id)
}

func TestTheZoneNamesTheServerThatWasAsked(t *testing.T) {
	server, err := Listen(Config{Address: ":0", Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, Directory: testFleet()})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	local := "127.0.0.1"
	if runtime.GOOS == "linux" {
		local = "127.0.0.2" // Not the address that a reply would leave from by itself.
	}
	address := netip.AddrPortFrom(netip.MustParseAddr(local), server.Address().Port())
	for _, network := range []string{"udp", "tcp"} {
		if reply := ask(t, address, network, question("", dns.TypeNS)); data(reply.Answer) != serverLabel+suffix || data(reply.Extra) != local {
			t.Errorf("over %s:\n%s", network, reply)
		}
		if reply := ask(t, address, network, question(serverLabel, dns.TypeA)); data(reply.Answer) != local {
			t.Errorf("over %s:\n%s", network, reply)
		}
	}
}

func TestBadSettings(t *testing.T) {
	for _, config := range []Config{{Address: ":0"}, {Address: "127.0.0.1"}, {Address: "127.0.0.1:0", Zone: "two words"}} {
		if _, err := Listen(config); !errors.Is(err, fernmoor.ErrInvalid) {
			t.Errorf("%+v: got %v", config, err)
		}
	}
}

func TestAGatewayThatIsCutOffDeniesNobody(t *testing.T) {
	island := directorytest.NewFake(1, 2)
	island.Partitioned = true
	server := listen(t, island)
	if reply := ask(t, server, "udp", question("0101000000000002", dns.TypeA)); data(reply.Answer) != "10.0.0.2" {
		t.Errorf("on its own side: got\n%s", reply)
	}
	for _, name := range []string{"0101000000000003", "_dnp3._tcp.0101000000000003", "0101000000000000-16.feeder", "0102000000000000-16.feeder"} {
		reply := ask(t, server, "udp", question(name, dns.TypeSRV).SetEdns0(MaxUDPBytes, false))
		if reply.Rcode != dns.RcodeServerFailure || reply.Authoritative || len(reply.Answer) > 0 || !strings.Contains(reply.String(), "(Network Error): (this gateway is cut off") {
			t.Errorf("got\n%s", reply)
		}
	}
}

func TestTextRecordsHaveTheMarksOfAnAddress(t *testing.T) {
	fleet := testFleet()
	ids := []fernmoor.ID{0x0101000000000001}
	fleet.Marks = fernmoor.AddressMarks{Relayed: ids, Translated: ids}
	server := listen(t, fleet)
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.String())
	}}
	texts, err := resolver.LookupTXT(t.Context(), ids[0].String()+suffix)
	if err != nil || !strings.HasSuffix(strings.Join(texts, "|"), "|mark=relayed|mark=translated") {
		t.Errorf("got %q, %v", texts, err)
	}
}
