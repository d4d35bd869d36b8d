package node_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestASiteThatHasFormedStillResolvesTheNameOfItsFleet(t *testing.T) {
	system := *node.LookupHost
	t.Cleanup(func() { *node.LookupHost = system })
	for name, atFirst := range map[string]error{"the name server is down": errors.New("down"), "the name is stale": nil} {
		t.Run(name, func(t *testing.T) {
			fleet, site := nodetest.Start(t, node.Config{ID: 1}), nodetest.Fleet(t, 2, node.Config{})[0]
			var mended atomic.Bool
			*node.LookupHost = func(context.Context, string, string) ([]netip.Addr, error) {
				if mended.Load() {
					return []netip.Addr{fleet.Address().Addr()}, nil
				}
				return []netip.Addr{fleet.Address().Addr().Next()}, atFirst
			}
			_, port, _ := net.SplitHostPort(fleet.Address().String())
			tie := nodetest.Start(t, node.Config{ID: 3, Seeds: append(nodetest.Seeds(site), "seeds.test:"+port)})
			nodetest.Eventually(t, "the site has formed", func() bool { return tie.Status().Joined })
			mended.Store(true)
			nodetest.AwaitFound(t, fleet, tie)
		})
	}
}
