package roster

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// piecesCompared fit a datagram, whatever their ids.
	piecesCompared = 30
	// A pull that brings up to fewIDs has only overtaken the news.
	fewIDs = 16
	// rest lies between two pulls, and is given to news before a difference is looked into.
	rest = time.Second
)

// pull is a pass over a neighbor's roster, a page at a time, for the ids that this one lacks.
type pull struct {
	// source is not valid between pulls.
	source netip.AddrPort
	// digest is what the source said that it has. A second pull from a roster with the same would bring nothing.
	digest  uint32
	place   wire.RosterPlace
	tries   uint8
	learned int
	// doubtful: some page came from a roster that is not trusted.
	doubtful bool
	// dueAt is when to ask again, or when the next pull may begin.
	dueAt base.Time
	// quietSince is when an id was last added, or a trusted roster last heard of.
	quietSince base.Time
}

// OnStanding compares a neighbor's digest with this roster's.
func (r *Roster) OnStanding(n *overlay.Neighbor, m *wire.Standing) {
	p := &r.pull
	switch {
	case m.Roster == 0:
		return
	case m.Roster == r.digest():
		r.trusted, p.source = true, netip.AddrPort{}
	case !r.trusted && (!p.source.IsValid() || p.doubtful):
		r.beginPull(n, m.Roster)
	case len(r.news) > 0 && r.self.Now-r.news[len(r.news)-1].at < rest:
	case !p.source.IsValid() && p.dueAt <= r.self.Now && (m.Roster != p.digest || r.self.Now-p.dueAt > base.SweepEvery):
		r.beginPull(n, m.Roster)
	}
	p.quietSince = r.self.Now
}

func (r *Roster) beginPull(from *overlay.Neighbor, digest uint32) {
	r.pull = pull{source: from.Address, digest: digest, place: wire.RosterPlace{Generation: r.saved.Generation}, dueAt: r.self.Now, quietSince: r.pull.quietSince}
}

func (r *Roster) advancePull() base.Time {
	p, now := &r.pull, r.self.Now
	switch {
	case !p.source.IsValid() && (r.trusted || !r.self.Joined || len(r.table.Neighbors) == 0):
		return base.Never
	case p.dueAt > now:
		return p.dueAt
	case !p.source.IsValid():
		r.beginPull(r.table.Draw(), 0)
	case p.tries >= base.BriefTries || p.place.Generation != r.saved.Generation:
		p.source, p.digest, p.dueAt = netip.AddrPort{}, 0, now+rest
		return p.dueAt
	}
	if p.dueAt = now + 2*r.pacer.Timeout(0); r.pacer.State() != pacer.Clear {
		return p.dueAt // nothing waits for a roster
	}
	set, m := r.setAt(p.place), wire.Compare{RosterPlace: p.place}
	for i, from := set.pieceOf(m.From), m.From; len(m.Ends) < piecesCompared && (len(m.Ends) == 0 || i < len(set.pieces)); i++ {
		m.Ends, m.Sums = append(m.Ends, set.end(i)), append(m.Sums, set.digest(skipplus.Range{From: from, To: set.end(i)}))
		from = set.end(i) + 1
	}
	p.tries++
	r.pacer.Post(pacer.Queries, p.source, &m)
	return p.dueAt
}

func (r *Roster) setAt(place wire.RosterPlace) Set {
	if place.Renewed {
		return r.saved.Renewed
	}
	return r.saved.Known
}

// OnCompare answers with this roster's ids from the first piece that differs.
func (r *Roster) OnCompare(from *session.Sender, m *wire.Compare) {
	r.enter(m.Generation)
	if r.pacer.State() != pacer.Clear {
		return
	}
	set, page, start := r.setAt(m.RosterPlace), wire.Page{RosterPlace: m.RosterPlace, Trusted: r.caughtUp()}, m.From
	page.Generation = r.saved.Generation
	for i, end := range m.Ends {
		if set.digest(skipplus.Range{From: start, To: end}) != m.Sums[i] {
			part := skipplus.Range{From: start, To: skipplus.MaxID}
			page.IDs, part = wire.FittingIDs(set.Within(part), part, session.MaxMessageBytes-48)
			page.To = part.To
			break
		}
		page.To, start = end, end+1
	}
	r.pacer.Post(pacer.Queries, from.Address, &page)
}

// OnPage takes in the next page of a pull.
func (r *Roster) OnPage(from *session.Sender, m *wire.Page) {
	r.enter(m.Generation)
	p, now := &r.pull, r.self.Now
	if from.Address != p.source || m.RosterPlace != p.place || m.To < m.From {
		return
	}
	added := r.add(m.Renewed, m.IDs...)
	if p.learned += len(added); p.learned <= fewIDs {
		r.announce(added)
	} else if len(added) > 0 {
		r.grewAt = now
	}
	p.doubtful, p.tries, p.dueAt, p.place.From = p.doubtful || !m.Trusted, 0, now, m.To+1
	if m.Trusted {
		p.quietSince = now
	}
	switch {
	case m.To < skipplus.MaxID:
	case !m.Renewed:
		p.place.Renewed = true
		// Where no roster is trusted, as after a black start, those that have stopped growing are.
		r.trusted = r.trusted || !p.doubtful || now-p.quietSince > r.SpreadTakes()
	default:
		p.source, p.dueAt = netip.AddrPort{}, now+rest
	}
}
