// Package veto keeps a gateway from being denied while another still reaches it.
//
// A verdict rests on helpers that would have reached the suspect. Where only a bridge can, and has more asked of it than it can carry,
// the verdict shows no death. So whoever hears a gateway that others have given up lodges a veto on its id. That spreads among those who
// could deny the id, and lapses unless it is renewed. It names only gateways that were just heard, so a needless one holds up no answer.
package veto

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxLeases caps the vetoes that are kept, and maxNamed the ids of one message.
	maxLeases, maxNamed = 512, 96
	// closerKin is how many ways a veto takes toward those who could deny its id.
	closerKin = 2
	// maxHops is enough to climb to an id's kin in the largest fleet, and to go round its neighbors.
	maxHops = 12
)

// Parts are the layers that vetoes work with.
type Parts struct {
	Self     *base.Self
	Port     *session.Port
	Pacer    *pacer.Pacer
	Table    *overlay.Table
	Detector *detector.Detector
}

// Vetoes are those that have been lodged with this gateway, and those that it has cause to lodge.
type Vetoes struct {
	Parts
	leases   []lease
	holes    []hole
	disputes []dispute
	bridge
	// word is the veto that this gateway last lodged, and untold are still to be handed it.
	words  [2]wire.Veto
	untold []netip.AddrPort
	// reviewedAt, lodgedAt and maydayAt are when each was last done.
	reviewedAt, lodgedAt, maydayAt base.Time
}

// New returns no vetoes.
func New(parts Parts) Vetoes {
	return Vetoes{Parts: parts, bridge: bridge{swampedUntil: base.LongAgo, drowningSince: base.Never, drownedUntil: base.LongAgo, inTouchUntil: base.LongAgo, bridgingUntil: base.LongAgo}, reviewedAt: base.LongAgo, lodgedAt: base.LongAgo, maydayAt: base.LongAgo}
}

type lease struct {
	id skipplus.ID
	// The veto holds here until a time. The last one that was passed on ends at passedUntil.
	until, passedUntil base.Time
	// missedAt is the first try that it left unanswered here, if it has been presumed dead since. Otherwise it is long ago.
	missedAt base.Time
	// unexplained: no narrow link or lag accounts for that.
	unexplained bool
	// apartSince is when another first heard it, while it should have been a neighbor here and did not answer. Otherwise it is never.
	apartSince base.Time
}

// Names reports whether an id must not be denied.
func (v *Vetoes) Names(id skipplus.ID) bool {
	l := v.find(id)
	return l != nil && v.Self.Now < l.until
}

// All yields the ids that must not be denied.
func (v *Vetoes) All() iter.Seq[skipplus.ID] {
	return func(yield func(skipplus.ID) bool) {
		for _, l := range v.leases {
			if v.Self.Now < l.until && !yield(l.id) {
				return
			}
		}
	}
}

// OnEcho follows a neighbor's answer. One that is new, or has restarted, could gain tenure between two renewals, so it is handed the vetoes.
func (v *Vetoes) OnEcho(n *overlay.Neighbor) {
	now := v.Self.Now
	if v.Lift(n.ID); !n.Joining && n.HeldSince < now {
		return
	}
	m := wire.Veto{Lasts: wire.SpanOf(safety.LongestVeto), Untried: true, Hops: maxHops}
	for _, l := range v.leases {
		if l.apartSince != base.Never && now < l.until && len(m.Named) < maxNamed {
			m.Named = append(m.Named, wire.Named{ID: l.id, Ago: wire.SpanOf(now + safety.LongestVeto - l.until)})
		}
	}
	if len(m.Named) > 0 {
		v.post(n.Address, &m)
	}
}

// Lift ends the veto on a gateway that has answered this one, or said goodbye.
func (v *Vetoes) Lift(id skipplus.ID) {
	v.leases = slices.DeleteFunc(v.leases, func(l lease) bool { return l.id == id })
}

func (v *Vetoes) find(id skipplus.ID) *lease {
	if i := slices.IndexFunc(v.leases, func(l lease) bool { return l.id == id }); i >= 0 {
		return &v.leases[i]
	}
	return nil
}

// renew returns the lease of an id, which now lasts until a time at least. A full table gives up the one that is nearest its end.
func (v *Vetoes) renew(id skipplus.ID, until base.Time) *lease {
	l := v.find(id)
	if l == nil {
		if len(v.leases) >= maxLeases {
			v.Lift(slices.MinFunc(v.leases, func(a, b lease) int { return cmp.Compare(a.until, b.until) }).id)
		}
		v.leases = append(v.leases, lease{id: id, until: until, passedUntil: base.LongAgo, missedAt: base.LongAgo, apartSince: base.Never})
		l = &v.leases[len(v.leases)-1]
	}
	if l.until <= v.Self.Now {
		l.apartSince = base.Never
	}
	l.until = max(l.until, until)
	return l
}

// OnVeto takes in a veto, and passes on what is news. lost reports whether a neighbor has lately gone silent within a stretch.
func (v *Vetoes) OnVeto(from *session.Sender, m *wire.Veto, lost func(skipplus.Range) bool) {
	if slices.ContainsFunc(m.Named, func(named wire.Named) bool { return named.ID == from.ID }) {
		v.onMayday(from.ID)
	}
	transit := v.Pacer.RoundTrip() / 2
	if n := v.Table.Neighbors.Find(from.ID); n != nil {
		transit = max(transit, min(n.EchoTakes(), safety.LongestRoundTrip)/2)
	}
	m.Named, m.Lasts = m.Named[:min(len(m.Named), maxNamed)], min(m.Lasts, wire.SpanOf(safety.LongestVeto)-1)
	for i := range m.Named {
		m.Named[i].Ago = wire.SpanOf(m.Named[i].Ago.Duration() + transit)
	}
	if m.Bridged {
		v.spreadBeyond(m, from.ID, lost)
	}
	v.spread(m, from.ID)
}

// PresumedDead notes when a neighbor fell silent. Word from before then says nothing, even once the neighbor has gone.
func (v *Vetoes) PresumedDead(n *overlay.Neighbor) {
	l := v.renew(n.ID, base.LongAgo)
	l.missedAt, l.unexplained = v.Self.Now-safety.Verdict, !n.Slowed && !n.Lagging() && !v.Pacer.Slowed()
	if n.Probing() {
		l.missedAt = n.Challenge().FirstAt
	}
	if left := n.AwaitedUntil(v.Self.Now, false) - v.Self.Now; n.Slowest() >= distant && left > 0 {
		v.spread(&wire.Veto{Lasts: wire.SpanOf(left), Untried: true, Named: []wire.Named{{ID: n.ID}}}, v.Self.ID)
	}
}

// OnVouched lodges a veto for a suspect that a helper has just heard. One that is not acknowledged yet needs none.
func (v *Vetoes) OnVouched(id skipplus.ID) {
	if n := v.Table.Neighbors.Find(id); n == nil || !n.Joining {
		v.spread(only(id), v.Self.ID)
	}
}

// spread renews the vetoes on some ids, and passes them on to others than the gateway that they came from.
func (v *Vetoes) spread(m *wire.Veto, from skipplus.ID) {
	told := map[*overlay.Neighbor][]wire.Named{}
	for _, named := range m.Named {
		heardAt, until := v.spanOf(m, named)
		// Word that may not be renewed in time, or that claims no hearing, holds however long the silence here has lasted.
		news := named.ID == from || !m.Untried && v.isNews(named.ID, heardAt)
		if named.ID == v.Self.ID || until <= v.Self.Now || !news && (!m.Untried && !m.Swamped || !v.isNews(named.ID, base.Never)) {
			continue
		}
		id, bits := named.ID, v.Self.BitsOf(named.ID)
		wanted, held := v.Table.Rule().Wants(id, bits), until
		if !wanted {
			held = min(until, v.Self.Now+safety.Verdict) // its range may be about to grow, and a renewal will say so
		}
		l := v.renew(id, held)
		if wanted && news {
			l.apartSince = min(l.apartSince, heardAt)
			if m.Swamped {
				l.until = max(l.until, min(until+heardAt-l.apartSince, v.Self.Now+safety.LongestVeto))
			}
		}
		if m.Beyond || !v.passes(m, until, &l.passedUntil) {
			continue
		}
		for _, next := range v.nextFor(id, bits, wanted, from) {
			told[next] = append(told[next], named)
		}
	}
	for _, n := range v.Table.Neighbors {
		if len(told[n]) > 0 {
			word := *m
			word.Hops, word.Named = m.Hops+1, told[n]
			v.post(n.Address, &word)
		}
	}
}

// spanOf returns when the veto on one gateway begins and ends.
func (v *Vetoes) spanOf(m *wire.Veto, named wire.Named) (heardAt, until base.Time) {
	heardAt = v.Self.Now - named.Ago.Duration()
	return heardAt, heardAt + m.Lasts.Duration()
}

// passes reports whether to pass on a veto that ends at a time, given the end of the last that was, which it then replaces.
// Time in a queue is not counted, so word that went round through a weak gateway would come back as news.
func (v *Vetoes) passes(m *wire.Veto, until base.Time, last *base.Time) bool {
	if m.Hops >= maxHops || m.Hops > 0 && (v.Pacer.Slowed() || v.Detector.Own.Strained()) || until < *last+safety.VetoEvery*2/3 {
		return false
	}
	*last = until
	return true
}

// isNews reports whether word that a gateway was heard at a time says more than this one knows.
// It does not if that is a neighbor which had missed no try here by then.
func (v *Vetoes) isNews(id skipplus.ID, heardAt base.Time) bool {
	n := v.Table.Neighbors.Find(id)
	if n == nil {
		l := v.find(id)
		return l == nil || heardAt > l.missedAt
	}
	return n.Missing(v.Self.Now) && (!n.Probing() || heardAt > n.Challenge().FirstAt)
}

// nextFor returns the neighbors that are told of a veto. Those who could deny an id are those who would be its neighbors.
// One of them tells all the others that it knows, and any other gateway tells closer kin of the id.
func (v *Vetoes) nextFor(id skipplus.ID, bits skipplus.Bits, wanted bool, from skipplus.ID) (next []*overlay.Neighbor) {
	for n := range v.Table.Rule().Referrals(id, bits) {
		if n.ID != from {
			next = append(next, n)
		}
	}
	if wanted && !v.Detector.Own.Strained() {
		return next
	}
	slices.SortStableFunc(next, func(a, b *overlay.Neighbor) int { return skipplus.Level(b.Bits, bits) - skipplus.Level(a.Bits, bits) })
	return next[:min(len(next), closerKin)]
}

func (v *Vetoes) post(to netip.AddrPort, m *wire.Veto) {
	v.Pacer.Post(pacer.Chores, to, v.wordFor(to, m))
	v.Self.RepairSoon()
}

// wordFor returns a veto as its receiver understands it. A neighbor of the last release takes it as word of gateways behind a block.
func (v *Vetoes) wordFor(to netip.AddrPort, m *wire.Veto) wire.Message {
	if !slices.ContainsFunc(v.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Address == to && n.Older() }) {
		return m
	}
	word := new(wire.Suspect)
	for _, named := range m.Named {
		word.Indirect = append(word.Indirect, named.ID)
	}
	return word
}

// only returns the veto on a gateway that has just been heard.
func only(id skipplus.ID) *wire.Veto {
	return &wire.Veto{Lasts: wire.SpanOf(safety.VetoLasts), Named: []wire.Named{{ID: id}}}
}

// Audit drops the vetoes that have lapsed, and junk.
func (v *Vetoes) Audit() {
	now := v.Self.Now
	v.leases = append([]lease(nil), slices.DeleteFunc(v.leases, func(l lease) bool {
		end := max(l.until, l.passedUntil, l.missedAt+safety.LongestVeto)
		return end <= now || end > now+safety.LongestVeto
	})...)
	for _, n := range v.Table.Neighbors {
		n.HeldSince, n.DirectAt = min(n.HeldSince, now), min(n.DirectAt, now)
	}
	v.auditHoles()
	v.disputes = append([]dispute(nil), slices.DeleteFunc(v.disputes, func(d dispute) bool { return max(d.since, d.at, d.heardAt) > now })...)
	for _, until := range []*base.Time{&v.swampedUntil, &v.drownedUntil, &v.inTouchUntil, &v.bridgingUntil} {
		if *until > now+safety.VetoLasts {
			*until = base.LongAgo
		}
	}
}
