package gateway

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Hosting is what a member knows of its fleet's hosts.
type Hosting struct {
	// Hosts counts those on its list, and Silent those of them that have left it unanswered.
	Hosts, Silent int
}

func (l *leaves) describe(now base.Time, status *Status) {
	if l == nil {
		return
	}
	var missing []base.Warning
	hosts := l.list.Hosts().All()
	for _, host := range hosts {
		if l.searches.Unanswered(now, host.ID) || l.follower.Unanswered(host.ID) {
			missing = append(missing, base.Warning{Code: base.WarnHostMissing, Peer: host.Address})
		}
	}
	status.Hosting = Hosting{len(hosts), len(missing)}
	switch {
	case l.host != nil:
		status.Host = new(l.host.Status())
		status.Warnings = append(status.Warnings, status.Host.Warnings...)
	case len(hosts) == 0 || l.g.Isolated():
	case len(missing) == len(hosts):
		status.Warnings = append(status.Warnings, base.Warning{Code: base.WarnNoHost})
	case l.reachesOnlyHosts():
		status.Warnings = append(status.Warnings, base.Warning{Code: base.WarnHostsOnly})
	default:
		status.Warnings = append(status.Warnings, missing...)
	}
}

// reachesOnlyHosts reports whether this member has other neighbors than hosts, and has long reached each of them only through a relay.
func (l *leaves) reachesOnlyHosts() bool {
	const fewest = 2                 // One blocked pair says nothing of either's network.
	const lasting = 30 * time.Second // After a pause of its own, all ways go through relays for some seconds.
	others := slices.DeleteFunc(slices.Clone(l.g.table.Neighbors), func(n *overlay.Neighbor) bool {
		return hostid.Reserved.Contains(n.ID)
	})
	direct := func(n *overlay.Neighbor) bool { return !l.g.port.Relays(n.Address) }
	longRelayed := func(n *overlay.Neighbor) bool { return l.g.self.Now-l.g.port.RelayedSince(n.Address) >= lasting }
	return len(others) >= fewest && !slices.ContainsFunc(others, direct) && slices.ContainsFunc(others, longRelayed)
}

func (h *hooks) DescribeLeaf(id skipplus.ID) (wire.Condition, bool) {
	host := h.leaves.hosting()
	if host == nil {
		return wire.Condition{}, false
	}
	condition, known := host.DescribeLeaf(id)
	// A leaf cannot know this, and by it an operator tells who has a certificate yet.
	certified := len(condition.Signers) > 0
	if certified && slices.Contains(h.identity.warnings(), base.Warning{Code: base.WarnFleetKey}) {
		condition.Troubles = append(condition.Troubles, wire.Trouble{Code: string(base.WarnFleetKey)})
	}
	return condition, known
}

func (h *hooks) HostsOf(leaf skipplus.ID) (pointers []wire.Pointer) {
	if h.leaves == nil {
		return nil
	}
	hosts, first := h.leaves.list.Hosts(), hostid.FirstSite(leaf)
	ranking := hosts.Rank(leaf)
	for _, id := range slices.Concat(ranking.In(first), ranking.In((first+1)%hostid.Sites)) {
		if host, _ := hosts.Find(id); id != h.self.ID {
			pointers = append(pointers, host.Pointer)
		}
	}
	return pointers
}

// TraitsOf returns what a member and a leaf both tell an operator.
func TraitsOf(config *Config, keys []wire.Key, warnings []base.Warning) wire.Traits {
	traits := wire.Traits{Version: config.Version, Setup: wire.Setup{Settings: config.Settings}}
	if own := config.Credentials; own != nil {
		traits.Signers, traits.Issuer, traits.Serial = own.Trust.Tags(), own.IssuerName, own.Serial
	}
	for _, key := range keys {
		traits.Keys = append(traits.Keys, wire.KeyFingerprint(key))
	}
	for _, warning := range warnings {
		traits.Troubles = append(traits.Troubles, wire.Trouble{Code: string(warning.Code), Peer: warning.Peer})
	}
	return traits
}
