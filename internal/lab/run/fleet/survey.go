package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Survey is a quick look at a running fleet, for warm-ups and live progress. It
// takes no account of partitions. The verdict is the checker's.
type Survey struct {
	Running, Joined int
	// Exact counts the gateways that hold their SKIP+ neighbors and nothing else.
	Exact int
	// Unsure counts the hosts that do not listen yet.
	Unsure int

	// The rest is known only of gateways that share a process, where asking costs little.

	// Untrusted counts those that have no trusted roster.
	Untrusted int
	// Datagrams is how many they have sent since they started.
	Datagrams uint64
	WorstLag  time.Duration
}

// Settled reports whether all running gateways are joined and exact, all hosts listen, and none is known to lack its roster.
func (s Survey) Settled() bool {
	return s.Joined == s.Running && s.Exact == s.Running && s.Unsure == 0 && s.Untrusted == 0
}

func (s Survey) String() string {
	text := fmt.Sprintf("%d running, %d joined, %d exact", s.Running, s.Joined, s.Exact)
	if s.Unsure > 0 {
		text += fmt.Sprintf(", %d hosts that are not sure of their leaves yet", s.Unsure)
	}
	if s.Datagrams > 0 {
		text += fmt.Sprintf(", %d rosters, %d datagrams each, lag %.1f s", s.Running-s.Untrusted, s.Datagrams/uint64(s.Running), s.WorstLag.Seconds())
	}
	return text
}

func (s *Survey) add(other Survey) {
	s.Running += other.Running
	s.Joined += other.Joined
	s.Exact += other.Exact
	s.Unsure += other.Unsure
	s.Untrusted += other.Untrusted
	s.Datagrams += other.Datagrams
	s.WorstLag = max(s.WorstLag, other.WorstLag)
}

func (s *Survey) addVitals(v gateway.Vitals) {
	s.add(Survey{Datagrams: v.SentDatagrams, WorstLag: v.Lag})
	if !v.RosterTrusted {
		s.Untrusted++
	}
}

// Survey looks at this player's gateways.
func (p *Player) Survey(ctx context.Context) (survey Survey, _ error) {
	for id, neighbors := range p.expectation() {
		survey.Running++
		m := p.members[id]
		l := m.life.Load()
		if l == nil {
			continue
		}
		joined, exact := l.watch.state(neighbors)
		if joined {
			survey.Joined++
		}
		if exact {
			survey.Exact++
		}
		if !p.settings.Hasty && unsure(ctx, m, l) {
			survey.Unsure++
		}
		if embedded, ok := l.Instance.(interface{ Vitals() gateway.Vitals }); ok && !m.Role.IsLeaf() {
			survey.addVitals(embedded.Vitals())
		}
	}
	return survey, nil
}

// expectation has the SKIP+ neighbors of each of a player's gateways that should be running. A leaf has none.
type expectation map[skipplus.ID][]scenario.Pointer

func (p *Player) expectation() expectation {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.expected != nil {
		return p.expected
	}
	p.expected = expectation{}
	running := maps.Clone(p.world.slots)
	for _, g := range p.scenario.Fleet {
		if _, up := running[g.ID]; up && g.Role.IsLeaf() {
			delete(running, g.ID)
			if p.members[g.ID] != nil {
				p.expected[g.ID] = nil
			}
		}
	}
	ids := slices.Sorted(maps.Keys(running))
	for i, places := range oracle.Fleet(skipplus.DefaultNetwork, ids) {
		if p.members[ids[i]] == nil {
			continue
		}
		neighbors := make([]scenario.Pointer, len(places))
		for j, place := range places {
			neighbors[j] = scenario.Pointer{ID: ids[place], Slot: p.world.slots[ids[place]]}
		}
		p.expected[ids[i]] = neighbors
	}
	return p.expected
}
