package resolve

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestASeedKeepsItsAddressesWhileDNSFails(t *testing.T) {
	system, queries := lookupHost, 0
	t.Cleanup(func() { lookupHost = system })
	lookupHost = func(context.Context, string, string) ([]netip.Addr, error) {
		if queries++; queries > 1 {
			return nil, errors.New("DNS is down")
		}
		return []netip.Addr{netip.MustParseAddr("10.0.0.1")}, nil
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var last []netip.AddrPort
		f := Follower{Log: slog.New(slog.DiscardHandler), Holds: func([]netip.AddrPort) time.Duration { return 0 }}
		f.follow(ctx, endpoint{name: "seeds.test", port: 9}, netip.IPv4Unspecified(), func(addresses []netip.AddrPort) { last = addresses })
		if queries < 2 || fmt.Sprint(last) != "[10.0.0.1:9]" {
			t.Errorf("after %d queries it has %v", queries, last)
		}
	})
}

func TestASeedsNameCountsBeforeItIsResolved(t *testing.T) {
	seeds, err := ParseSeeds([]string{"a.invalid:1", "10.0.0.1:7470", "b.invalid:1"}, netip.IPv6Unspecified())
	if got, want := seeds.Addresses(), []netip.AddrPort{netip.MustParseAddrPort("10.0.0.1:7470"), {}, {}}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}
