package resolve

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
)

func TestNameResolvesToAllThatTheSocketReaches(t *testing.T) {
	system := lookupHost
	t.Cleanup(func() { lookupHost = system })
	lookupHost = func(context.Context, string, string) (ips []netip.Addr, _ error) {
		for _, text := range []string{"fd00::2", "::ffff:10.0.0.1", "fd00::1", "0.0.0.0"} {
			ips = append(ips, netip.MustParseAddr(text))
		}
		return ips, nil
	}
	for local, want := range map[string]string{"::": "[[fd00::1]:9 [fd00::2]:9 10.0.0.1:9]", "0.0.0.0": "[10.0.0.1:9]"} {
		got, err := endpoint{name: "seeds.test", port: 9}.resolvePeers(t.Context(), netip.MustParseAddr(local))
		if err != nil || fmt.Sprint(got) != want {
			t.Errorf("from %s: got %v, %v", local, got, err)
		}
	}
}
