package gateway

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// fewUpgraded neighbors may not lead to a host by themselves.
const fewUpgraded = 3

// seekHosts finds the hosts for a gateway that has nearly only older neighbors, which pass no list on.
// Their rosters do have the hosts' ids.
// A member with such an id need not be a host, so it is only asked for its list.
func (g *Gateway) seekHosts() {
	upgraded := 0
	for _, n := range g.table.Neighbors {
		if !leaflist.Older(n) {
			upgraded++
		}
	}
	amidOlder := upgraded < min(fewUpgraded, len(g.table.Neighbors))
	if !g.self.Joined || !amidOlder {
		return
	}
	ids := slices.Collect(g.roster.Within(hostid.Reserved))
	ids = slices.DeleteFunc(ids, func(id skipplus.ID) bool { return !hostid.Valid(id) || id == g.self.ID })
	if len(ids) > 0 {
		id := ids[g.self.Random.IntN(len(ids))]
		g.searches.Lookup(search.LookupRequest{Tag: search.ByHostSeek.Tag(0), ID: id, Timeout: DefaultTimeout})
	}
}

// onHostSought takes in the answer to such a lookup.
func (g *Gateway) onHostSought(answer *search.Answer) {
	switch {
	case answer.Outcome != search.Found:
	case g.leaves == nil:
		g.pacer.Post(pacer.Notices, answer.Gateway.Address, leaflist.Question())
	default:
		g.leaves.list.Differs(answer.Gateway.Address)
	}
}
