package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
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
		n := &Node{log: slog.New(slog.DiscardHandler)}
		n.followSeedName(ctx, endpoint{name: "seeds.test", port: 9}, netip.IPv4Unspecified(), func(addresses []netip.AddrPort) { last = addresses })
		if queries < 2 || fmt.Sprint(last) != "[10.0.0.1:9]" {
			t.Errorf("after %d queries it has %v", queries, last)
		}
	})
}
