package gateway

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// mixed is a fleet in which the members with low ids pass for those of a release that knows no leaves.
type mixed struct {
	*wired
	older skipplus.Range
}

const listedLeaf = 55

func newMixed(t *testing.T, hosts bool) mixed {
	m := mixed{&wired{t: t}, skipplus.Range{To: 1000}}
	ids := repairtest.Span(10, 200, 10)
	for i, id := range ids {
		m.start(id, coretest.Peer(id).Address, coretest.Peer(ids[(i+1)%len(ids)]).Address)
	}
	if hosts {
		m.running = append(m.running, New(m.now, Config{
			ID: hostid.Reserved.From, Network: skipplus.DefaultNetwork, Address: coretest.Peer(250).Address, Keys: repairtest.Keys,
			Round: DefaultRound, Budget: DefaultBudget, Seeds: []netip.AddrPort{coretest.Peer(10).Address}, Host: &HostConfig{},
			LeafList: leaflist.Listing(nil, []leaflist.Leaf{{ID: listedLeaf, Keepalive: time.Hour}}),
		}, plug{m.wired, coretest.Peer(250).Address}))
	}
	m.run(time.Minute)
	return m
}

// run gives each datagram its turn, and then undoes all that an older member would not have done.
func (m mixed) run(period time.Duration) {
	for range period / wireTakes {
		m.now += wireTakes
		arrived := m.inFlight
		m.inFlight = nil
		for _, g := range m.running {
			for _, f := range arrived {
				if f.to == g.config.Address {
					g.Receive(m.now, f.from, f.datagram)
					m.age(g)
				}
			}
			g.Advance(m.now)
		}
	}
}

func (m mixed) age(g *Gateway) {
	if m.isOlder(g.self.ID) {
		g.leaves = nil
		return
	}
	for _, n := range g.table.Neighbors {
		if m.isOlder(n.ID) {
			n.Revision = 1
		}
	}
}

func (m mixed) isOlder(id skipplus.ID) bool { return m.older.Contains(id) && id%10 == 0 }

// upgraded starts a group of gateways, and has each ask for the leaf from its start on.
func (m mixed) upgraded(period time.Duration) (synced []watch.Event) {
	group := repairtest.Span(11, 16, 1)
	for _, id := range group {
		m.start(id, coretest.Peer(id).Address, coretest.Peer(30).Address)
		_ = m.running[len(m.running)-1].Watch(m.now, watch.Request{Ranges: []skipplus.Range{skipplus.Only(listedLeaf)}, Emit: func(e watch.Event) {
			if e.Kind == watch.Synced {
				synced = append(synced, e)
			}
		}})
		for range 3 * time.Second / (5 * wireTakes) {
			m.running[len(m.running)-1].Lookup(m.now, search.LookupRequest{Tag: uint64(m.now), ID: listedLeaf, Timeout: 10 * time.Second})
			m.run(5 * wireTakes)
		}
	}
	m.run(period)
	return synced
}

func (m mixed) count(outcome search.Outcome, marked bool) int {
	other := func(a search.Answer) bool { return a.Outcome != outcome || a.Partitioned != marked }
	return len(slices.DeleteFunc(slices.Clone(m.answers), other))
}

func TestGatewaysAmidOlderMembersDenyNoLeaf(t *testing.T) {
	for name, hostRuns := range map[string]bool{"the host runs": true, "the host is off": false} {
		m := newMixed(t, true)
		if !hostRuns {
			m.running = m.running[:len(m.running)-1]
			m.run(15 * time.Second)
		}
		synced := m.upgraded(30 * time.Second)
		if unmarked := m.count(search.NotFound, false); unmarked > 0 || m.count(search.NotFound, true) == 0 {
			t.Errorf("%s, and %d of %d lookups are denied with no mark, or none with it", name, unmarked, len(m.answers))
		}
		if len(synced) == 0 || slices.ContainsFunc(synced, func(e watch.Event) bool { return !e.Partitioned }) {
			t.Errorf("%s, and the watches are synced as %+v", name, synced)
		}
	}
}

func TestGatewaysAmidOlderMembersRefuseNothingInAFleetWithNoHost(t *testing.T) {
	m := newMixed(t, false)
	synced := m.upgraded(5 * time.Second)
	if denied := m.count(search.NotFound, false); denied == 0 || denied != len(m.answers) || len(synced) != 6 {
		t.Errorf("%d of %d lookups are denied, and %d watches are synced", denied, len(m.answers), len(synced))
	}
}
