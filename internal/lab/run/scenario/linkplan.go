package scenario

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// AssumedRoundTrip is what the promises' bounds in seconds allow for. Beyond it they grow in proportion.
const AssumedRoundTrip = time.Second

// Path is what lies between a gateway and a typical other one, from some time on.
type Path struct {
	Since     time.Duration
	Own, Peer Link
}

// RoundTrip is the mean one, with empty queues.
func (p Path) RoundTrip() time.Duration { return 2 * (p.Own.lag() + p.Peer.lag()) }

// Loss is that of a datagram, one way.
func (p Path) Loss() float64 { return p.Own.plus(p.Peer).Loss }

func (l Link) lag() time.Duration { return l.Delay + l.Jitter/2 }

func (l Link) plus(extra Link) Link {
	l.Delay, l.Jitter, l.Loss = l.Delay+extra.Delay, l.Jitter+extra.Jitter, 1-(1-l.Loss)*(1-extra.Loss)
	return l
}

// LinkPlan is each gateway's path over the run, with the degrades as scheduled.
// A gateway is its place in id order.
type LinkPlan struct {
	ids   []skipplus.ID
	paths [][]Path
	// slowest is the longest lag of any link at any time.
	slowest time.Duration
}

// LinkPlan works out the paths. The typical gateway has the median link, and the degrades that hit most of the fleet.
func (s *Scenario) LinkPlan() *LinkPlan {
	fleet := slices.SortedFunc(slices.Values(s.Fleet), func(a, b Gateway) int { return cmp.Compare(a.ID, b.ID) })
	p, links := &LinkPlan{paths: make([][]Path, len(fleet))}, make([]Link, len(fleet))
	if len(fleet) == 0 {
		return p
	}
	for i, gateway := range fleet {
		p.ids, links[i] = append(p.ids, gateway.ID), s.Links[gateway.Link]
	}
	median := slices.SortedStableFunc(slices.Values(links), func(a, b Link) int { return cmp.Compare(a.lag(), b.lag()) })[(len(links)-1)/2]
	for place, link := range links {
		p.add(place, Path{Since: -MaxLength, Own: link, Peer: median})
	}
	p.degrade(s)
	return p
}

func (p *LinkPlan) add(place int, path Path) {
	p.paths[place], p.slowest = append(p.paths[place], path), max(p.slowest, path.Own.lag())
}

func (p *LinkPlan) degrade(s *Scenario) {
	faults := slices.DeleteFunc(slices.Clone(s.Faults), func(f Fault) bool { return f.Op != OpDegrade && f.Op != OpUndegrade })
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	extras, groupsOf := map[string]Link{}, make([][]string, len(p.ids))
	var widespread []string
	degraded := func(link Link, groups []string) Link {
		for _, group := range groups {
			link = link.plus(extras[group])
		}
		return link
	}
	for _, f := range faults {
		members := s.Members(f.Group)
		most := 2*len(members) > len(p.ids)
		if _, seen := extras[f.Group]; !seen {
			for _, id := range members {
				groupsOf[p.place(id)] = append(groupsOf[p.place(id)], f.Group)
			}
			if most {
				widespread = append(widespread, f.Group)
			}
		}
		if extras[f.Group] = extras[f.Group].plus(f.Extra); f.Op == OpUndegrade {
			extras[f.Group] = Link{}
		}
		if most {
			members = p.ids
		}
		for _, id := range members {
			place := p.place(id)
			base := p.paths[place][0]
			p.add(place, Path{Since: f.At, Own: degraded(base.Own, groupsOf[place]), Peer: degraded(base.Peer, widespread)})
		}
	}
}

func (p *LinkPlan) place(id skipplus.ID) int {
	place, _ := slices.BinarySearch(p.ids, id)
	return place
}

// Paths returns a gateway's paths in time order. The first began long before t=0.
func (p *LinkPlan) Paths(place int) []Path { return p.paths[place] }

// PathAt returns a gateway's path at one moment.
func (p *LinkPlan) PathAt(place int, at time.Duration) Path {
	paths := p.paths[place]
	last := len(paths) - 1
	for last > 0 && paths[last].Since > at {
		last--
	}
	return paths[last]
}

// Stretch is the factor by which bounds in seconds grow. It is at least 1.
type Stretch float64

// StretchFor returns the factor for a round trip.
func StretchFor(roundTrip time.Duration) Stretch {
	return Stretch(max(1, float64(roundTrip)/float64(AssumedRoundTrip)))
}

// Of stretches a bound.
func (s Stretch) Of(bound time.Duration) time.Duration {
	return time.Duration(float64(bound) * float64(s)).Round(time.Millisecond)
}

// Stretch goes by the round trip from a request's origin to the slowest gateway that it asks about.
func (p *LinkPlan) Stretch(r Request) Stretch {
	if 4*p.slowest <= AssumedRoundTrip {
		return 1
	}
	path := p.PathAt(p.place(r.Origin), r.At)
	for place := p.place(r.Range.From); place < len(p.ids) && p.ids[place] <= r.Range.To; place++ {
		if link := p.PathAt(place, r.At).Own; link.lag() > path.Peer.lag() {
			path.Peer = link
		}
	}
	return StretchFor(path.RoundTrip())
}
