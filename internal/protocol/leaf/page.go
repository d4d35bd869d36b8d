package leaf

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// page is put together from the parts of hosts' answers, which need not be of the same one.
type page struct {
	// Outcome has the parts that follow on from the start. It is definite once there is one.
	wire.Outcome
	// early are those that lie beyond a gap.
	early []*wire.Outcome
	// resumed: the rest has been asked for. narrow: and a second answer too has come only in part.
	// Only then may the page end where the time does, since a command gives the next page as long again.
	resumed, narrow bool
}

// take takes in a part, and reports whether the page is whole. If not, it leaves the request asking for the rest.
func (p *page) take(part *wire.Outcome, rest *wire.Errand) (whole bool) {
	p.early = append(p.early[max(len(p.early)+1-2*wire.MostParts, 0):], part)
	followsOn := func(m *wire.Outcome) bool {
		return m.From <= rest.Range.From && (!m.More || rest.Range.From < m.Next)
	}
	for {
		i := slices.IndexFunc(p.early, followsOn)
		if i < 0 {
			return false
		}
		p.extend(p.early[i], rest)
		if !p.Continued {
			return true
		}
		p.narrow = p.narrow || p.resumed
	}
}

func (p *page) extend(part *wire.Outcome, rest *wire.Errand) {
	p.Definite, p.Partitioned = true, p.Partitioned || part.Partitioned
	p.More, p.Next, p.Continued = part.More, part.Next, part.Continued && part.More
	room := max(rest.Limit, 1)
	for _, g := range part.Gateways {
		if g.ID < rest.Range.From {
			continue
		}
		if room == 0 {
			p.More, p.Next = true, g.ID
			break
		}
		p.Gateways, room = append(p.Gateways, g), room-1
	}
	rest.Range.From, rest.Limit, p.Continued = p.Next, room, p.Continued && room > 0
}
