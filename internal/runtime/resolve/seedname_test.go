package resolve_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/resolve"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

func TestASiteThatHasFormedStillResolvesTheNameOfItsFleet(t *testing.T) {
	system := *resolve.LookupHost
	t.Cleanup(func() { *resolve.LookupHost = system })
	for name, atFirst := range map[string]error{"the name server is down": errors.New("down"), "the name is stale": nil} {
		t.Run(name, func(t *testing.T) {
			fleet, site := nodetest.Start(t, node.Config{ID: 1}), nodetest.Fleet(t, 2, node.Config{})[0]
			var mended atomic.Bool
			*resolve.LookupHost = func(context.Context, string, string) ([]netip.Addr, error) {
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

func TestASeedIsReachedByTheOtherIPVersionOfItsName(t *testing.T) {
	nodetest.NeedIPv6(t)
	seed, system := nodetest.Start(t, node.Config{ID: 1}), *resolve.LookupHost
	t.Cleanup(func() { *resolve.LookupHost = system })
	*resolve.LookupHost = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		return []netip.Addr{netip.IPv6Loopback(), seed.Address().Addr()}, ctx.Err()
	}
	_, port, _ := net.SplitHostPort(seed.Address().String())
	dropsIPv6 := node.Faults{Blocks: transport.Blocks{To: func(to netip.AddrPort) bool { return to.Addr().Is6() }}}
	n := nodetest.Start(t, node.Config{ID: 2, Listen: ":0", Seeds: []string{"seed.test:" + port}, Faults: dropsIPv6})
	nodetest.AwaitStable(t, []*node.Node{seed, n})
}

func TestASeedsNameIsResolvedAgain(t *testing.T) {
	fleet := nodetest.Fleet(t, 2, node.Config{})
	system := *resolve.LookupHost
	t.Cleanup(func() { *resolve.LookupHost = system })
	var queries atomic.Int32
	*resolve.LookupHost = func(context.Context, string, string) ([]netip.Addr, error) {
		if queries.Add(1) == 1 {
			return nil, errors.New("DNS is down")
		}
		return []netip.Addr{netip.IPv6Loopback(), fleet[0].Address().Addr()}, nil
	}
	_, port, _ := net.SplitHostPort(fleet[0].Address().String())
	nodetest.AwaitFound(t, fleet[1], nodetest.Start(t, node.Config{ID: 1, Seeds: []string{"seed.test:" + port}}))
}
