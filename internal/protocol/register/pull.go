package register

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// firstPiece is the entries in the first piece of a Fetch. Each further one has twice as many, so few rounds find a lone difference.
	firstPiece = 16
	// maxExcerpts answer one Fetch. A pull begins with one, and asks for one more each time that all have come and brought something.
	maxExcerpts = 8
)

// offer is another gateway's copy. Its source is not valid if there is none.
type offer struct {
	source netip.AddrPort
	sum    uint32
	weight uint64
	// bulk: what it has is new to the fleet.
	bulk bool
	// dueAt is when its pull may begin, and then when to ask again.
	dueAt base.Time
}

// pull is a pass over another copy, for the entries that this one lacks.
type pull struct {
	offer
	from            skipplus.ID
	tries, excerpts uint8
	// gained: the answer under way has brought something. untold: the pull has, and no neighbor has been told.
	gained, untold bool
	// asking: nothing was offered, and the source may have no more.
	asking bool
	// stalled: a Fetch has gone unanswered, and nothing has come since.
	stalled bool
}

// noteOffer gives news its time before it fetches anything, unless none can be expected.
func (r *Register) noteOffer(from netip.AddrPort, m *wire.Digest) {
	o, dueAt := &r.offer, r.Self.Now+newsTakes
	if m.Bulk || !r.caughtUp {
		dueAt = r.Self.Now
	}
	switch {
	case r.pull.source.IsValid() && r.pull.weight == m.Weight && r.pull.sum == m.Sum:
		if p := &r.pull; p.stalled && r.config.Urgent {
			p.source, p.tries, p.dueAt, p.stalled = from, 0, r.Self.Now, false // a drawn neighbor may lack the entries too
		}
	case !o.source.IsValid() || !r.mayLack(*o):
		*o = offer{from, m.Sum, m.Weight, m.Bulk, dueAt}
	case m.Weight >= o.weight:
		*o = offer{from, m.Sum, m.Weight, m.Bulk || o.bulk, min(dueAt, o.dueAt)}
	}
}

// mayLack is false for a lighter copy too. That fetches from this one first, and is the heavier if it had anything of its own.
func (r *Register) mayLack(o offer) bool {
	own := r.digest()
	return o.weight > own.Weight || o.weight == own.Weight && o.sum != own.Sum
}

// Advancing reports whether it is fetching, and has lost no answer.
func (r *Register) Advancing() bool { return r.Fetching() && !r.pull.stalled }

// patience is how long a Fetch waits for its answer.
func (r *Register) patience() base.Time {
	takes := base.SlowRoundTrip
	for _, n := range r.Overlay.Neighbors {
		if n.Address == r.pull.source {
			takes = n.EchoTakes()
		}
	}
	return 2 * r.Pacer.Timeout(takes)
}

func (r *Register) advancePull() base.Time {
	p, now := &r.pull, r.Self.Now
	if r.offer.source.IsValid() && !r.mayLack(r.offer) {
		r.offer = offer{}
	}
	if !p.source.IsValid() {
		if !r.offer.source.IsValid() {
			return base.Never
		}
		if r.offer.dueAt > now {
			return r.offer.dueAt
		}
		*p, r.offer = pull{offer: r.offer}, offer{}
	}
	if p.dueAt > now {
		return p.dueAt
	}
	if p.stalled = p.stalled || p.tries > 0; p.tries >= base.BriefTries {
		r.changeSource()
		return r.advancePull()
	}
	// A mere question is small, and a complete outage list waits for its answer.
	if p.dueAt = now + r.patience(); !r.yields() || p.asking && p.from == 0 {
		r.fetch()
	}
	return p.dueAt
}

// yields reports whether fetching must wait for the lookups.
func (r *Register) yields() bool { return !r.config.Urgent && r.Pacer.State() >= pacer.Full }

func (r *Register) lane() pacer.Lane {
	if r.config.Urgent {
		return pacer.Notices
	}
	return pacer.Queries
}

// changeSource goes on with a neighbor, as the first source may have died. With none, the pull ends.
func (r *Register) changeSource() {
	p := &r.pull
	p.source, p.tries = netip.AddrPort{}, 0
	if n := r.Overlay.Draw(); n != nil && !n.Doubted() && !r.config.Private {
		p.source = n.Address
	}
}

func (r *Register) fetch() {
	p := &r.pull
	if !p.gained || r.Pacer.Slowed() {
		p.excerpts = 0
	}
	p.tries, p.excerpts, p.gained = p.tries+1, min(p.excerpts, maxExcerpts-1)+1, false
	m := wire.Fetch{Topic: r.config.Topic, From: p.from, Excerpts: p.excerpts}
	sum, count := uint32(0), 0
	for i := range r.table.items(skipplus.Range{From: p.from, To: skipplus.MaxID}) {
		if count == firstPiece<<len(m.Ends) {
			m.Ends, m.Sums, sum, count = append(m.Ends, i.Key-1), append(m.Sums, sum), 0, 0
		}
		sum, count = sum+i.hash(), count+1
	}
	m.Ends, m.Sums = append(m.Ends, skipplus.MaxID), append(m.Sums, sum)
	r.Pacer.Post(r.lane(), p.source, &m)
}

// differing returns the first pieces in a row that differ.
func (r *Register) differing(m *wire.Fetch) (keys skipplus.Range, found bool) {
	start := m.From
	for i, end := range m.Ends {
		same := r.table.sumOf(skipplus.Range{From: start, To: end}) == m.Sums[i]
		switch {
		case same && found:
			return keys, true
		case found:
			keys.To = end
		case !same:
			keys, found = skipplus.Range{From: start, To: end}, true
		}
		start = end + 1
	}
	return keys, found
}

func (r *Register) onFetch(from netip.AddrPort, m *wire.Fetch) {
	if r.yields() && len(r.table.pieces) > 0 {
		return
	}
	rest, items, differs := r.wanted(m)
	answer := wire.Excerpt{Topic: r.config.Topic, Keys: skipplus.Range{From: m.From, To: skipplus.MaxID}}
	if !differs {
		r.Pacer.Post(r.lane(), from, &answer)
		return
	}
	for left := min(m.Excerpts, maxExcerpts); ; left-- {
		var part skipplus.Range
		answer.Entries, part = r.fitting(items(rest), rest)
		answer.Keys.To, answer.More = part.To, left > 1 && part.To < rest.To && r.Pacer.Afford(maxExcerpts)
		if r.Pacer.Post(r.lane(), from, &answer); !answer.More {
			return
		}
		answer.Keys.From, rest.From = part.To+1, part.To+1
	}
}

// onExcerpt merges whatever comes, and moves on only over what has come without a hole.
func (r *Register) onExcerpt(from netip.AddrPort, m *wire.Excerpt) {
	p, news := &r.pull, r.hear(m.Entries)
	// What is new to the fleet is offered on at once. Anything else may only be what this copy had lost, and waits for the end.
	if len(news) > 0 && p.bulk {
		r.gossip.bulkRounds = rounds
	} else if len(news) > 0 {
		p.untold = true
	}
	if from != p.source || m.Keys.To < p.from {
		return
	}
	follows := m.Keys.From <= p.from
	if own := r.digest(); follows && m.Keys.To == skipplus.MaxID || own.Weight == p.weight && own.Sum == p.sum {
		// What a copy fetches after its start, the fleet has long had.
		if p.untold && r.caughtUp {
			r.gossip.bulkRounds = rounds
		}
		*p = pull{}
		return
	}
	if p.stalled = false; follows {
		p.from, p.tries = m.Keys.To+1, 0
	}
	if p.gained = p.gained || len(news) > 0; !m.More {
		p.dueAt = r.Self.Now
	}
}
