package dns

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
)

func TestAFeederIsNeverListedWithoutItsLeavesBehindNAT(t *testing.T) {
	const leaf, feeder = "0101000000000002", "0101000000000000-62.feeder"
	fleet := testFleet()
	fleet.Members[1].Address = netip.AddrPort{}
	fleet.Profiles[fleet.Members[1].ID] = fernmoor.Profile{Ports: map[string]uint16{"dnp3": 20000}}
	server := listen(t, fleet)
	all := "0 0 7470 0101000000000001" + suffix + ", 0 0 0 " + leaf + suffix + ", 0 0 7470 0101000000000003" + suffix
	for _, test := range []struct {
		name       string
		recordType uint16
		code       int
		want       string
		addresses  int
	}{
		{feeder, dns.TypeSRV, dns.RcodeSuccess, all, 2},
		{"_fernmoor._udp." + feeder, dns.TypeSRV, dns.RcodeSuccess, all, 2},
		{feeder, dns.TypeA, dns.RcodeRefused, "", 0},
		{feeder, dns.TypeAAAA, dns.RcodeRefused, "", 0},
		{feeder, dns.TypeANY, dns.RcodeRefused, "", 0},
		{"0101000000000000-63.feeder", dns.TypeA, dns.RcodeSuccess, "10.0.0.1", 0},
		{leaf, dns.TypeA, dns.RcodeSuccess, "", 0},
		{leaf, dns.TypeAAAA, dns.RcodeSuccess, "", 0},
		{"_dnp3._tcp." + leaf, dns.TypeSRV, dns.RcodeSuccess, "0 0 20000 " + leaf + suffix, 0},
	} {
		reply := ask(t, server, "tcp", question(test.name, test.recordType))
		if reply.Rcode != test.code || data(reply.Answer) != test.want || len(reply.Extra) != test.addresses {
			t.Errorf("want %s with %q, got\n%s", dns.RcodeToString[test.code], test.want, reply)
		}
	}
}

// metered has leaves whose plans pay for no call.
type metered struct{ Directory }

func (m metered) Lookup(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	if directory.MaxAgeOf(ctx) != time.Minute {
		return fernmoor.Found{}, &fernmoor.RetryError{Reason: "metered"}
	}
	return m.Directory.Lookup(ctx, id)
}

func TestQueriesHaveTheServersMaxAge(t *testing.T) {
	server, err := Listen(Config{Address: "127.0.0.1:0", Directory: metered{testFleet()}, MaxAge: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	if reply := ask(t, server.Address(), "udp", question("0101000000000001", dns.TypeA)); data(reply.Answer) != "10.0.0.1" {
		t.Error(reply)
	}
}
