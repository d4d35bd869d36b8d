package node

import (
	"net/netip"
	"slices"
)

// tendStaleFlows takes the search for a router's stale translation one step on, and reports whether the core was called.
func (n *Node) tendStaleFlows() (stirred bool) {
	o := &n.outlet
	if !o.flows.TrialOver(n.now) {
		return false
	}
	silent := slices.DeleteFunc(slices.Clone(n.coreConfig.Seeds), func(seed netip.AddrPort) bool {
		return !o.Network().IsRouted(seed.Addr()) || !n.role.AnySeedSilent([]netip.AddrPort{seed})
	})
	seed, fresh, rest := o.flows.Next(n.now, n.socket.Address().Addr(), silent)
	if rest > 0 {
		n.log.Warn("a seed answers any port but this gateway's: leaving it alone, so that a router forgets a stale translation",
			"seed", seed, "for", rest)
	}
	if fresh == nil {
		return false
	}
	n.stir()
	o.aside = fresh
	n.core.Ping(n.now, seed)
	o.aside = nil
	return true
}
