package outlet

import (
	"net/netip"
	"slices"
)

// tendStaleFlows takes the search for a router's stale translation one step on, and reports whether the core was called.
func (o *Outlet) tendStaleFlows() (stirred bool) {
	if !o.flows.TrialOver(o.gateway.Now()) {
		return false
	}
	silent := slices.DeleteFunc(slices.Clone(o.gateway.Seeds()), func(seed netip.AddrPort) bool {
		return !o.routes.Network().IsRouted(seed.Addr()) || !o.gateway.Role().AnySeedSilent([]netip.AddrPort{seed})
	})
	seed, fresh, rest := o.flows.Next(o.gateway.Now(), o.socket.Address().Addr(), silent)
	if rest > 0 {
		o.log.Warn("a seed answers any port but this gateway's: leaving it alone, so that a router forgets a stale translation",
			"seed", seed, "for", rest)
	}
	if fresh == nil {
		return false
	}
	o.gateway.Stir()
	o.aside = fresh
	o.gateway.Core().Ping(o.gateway.Now(), seed)
	o.aside = nil
	return true
}
