package veto

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const maxHidden = 16

// hidden is word that a gateway runs, and answers no direct try on this side. It goes to all who have lost another in the same stretch.
// It needs no proof and no second witness, since it holds only those losses, and only until some gateway in between has answered.
type hidden struct {
	wire.Pointer
	// It first came at since, and holds until a time. The last that was passed on ends at passedUntil.
	since, until, passedUntil base.Time
	// waited is how long it may have lain unread here. That is taken off when it is passed on, or beside laggards it would go round as news.
	waited base.Time
	basis  basis
}

// basis is what such word rests on.
type basis uint8

const (
	// onHearing: it has been heard through another.
	onHearing basis = iota
	// onListing: a gateway that is short of CPU still lists it. Word that has waited on such a machine comes back as news,
	// so it holds each loss only for so long after that one's own first missed try.
	onListing
	// hidesNobody is word of the opposite.
	hidesNobody
)

func basisOf(m *wire.Hidden) basis {
	switch {
	case m.Alone:
		return hidesNobody
	case m.Presumed:
		return onListing
	}
	return onHearing
}

// givenUntil is when it ends by its witness's word.
func (h *hidden) givenUntil() base.Time { return h.until - min(max(h.waited, 0), base.MaxLag) }

// Hiders find such gateways, and tell of them.
type Hiders struct {
	*Load
	*Leases
	*Flanks
	*Bridge
	soughtAt base.Time
}

// LostBeside reports whether any former neighbor that has gone silent lies in a stretch, other than at its middle.
type LostBeside func(Stretch) bool

// Stretch is the part of the ring around an id that has no neighbor which answers directly.
type Stretch struct {
	id    skipplus.ID
	reach [2]uint64
}

func (s Stretch) has(id skipplus.ID) bool {
	return away(s.id, id, base.Left) < s.reach[base.Left] || away(s.id, id, base.Right) < s.reach[base.Right]
}

// Beside reports whether an id lies in it, and is not the one at its middle.
func (s Stretch) Beside(id skipplus.ID) bool { return id != s.id && s.has(id) }

func (v *Hiders) stretchAround(id skipplus.ID) Stretch {
	s := Stretch{id: id}
	for _, side := range base.BothSides {
		s.reach[side] = away(id, v.Self.ID, side)
		for _, n := range v.Table.Neighbors {
			if far := away(id, n.ID, side); far < s.reach[side] && n.Challenge().Tries <= 1 && v.answersDirectly(n) {
				s.reach[side] = far
			}
		}
	}
	return s
}

// hasCompany reports whether this gateway misses another in the stretch around one.
func (v *Hiders) hasCompany(s Stretch, lost LostBeside) bool {
	return lost(s) || slices.ContainsFunc(v.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Doubted() && s.Beside(n.ID) })
}

// onSmallSide reports whether this gateway may be behind a block. Word of who answers directly must not cross that, since it is false on the other side.
// Each word that comes or goes asks, and a storm changes the views between any two.
func (v *Hiders) onSmallSide() bool {
	return v.MissesMost() || v.wellRelayed() || !v.Clear() && v.CutOff()
}

// OnHidden takes in another gateway's word.
func (v *Hiders) OnHidden(from *session.Sender, m *wire.Hidden) {
	sentAt, apart := v.Self.Now-v.transit(from.ID), v.onSmallSide()
	if from.Via.IsValid() || m.Alone && apart {
		return
	}
	if ago := m.DirectAgo.Duration(); ago < safety.LongestVeto && !apart && !v.lags(from.ID) {
		v.reached.Renew(m.Subject.ID, sentAt-ago, maxFlanks)
	}
	v.hide(m.Subject, sentAt+min(m.Lasts.Duration(), safety.LongestVeto), v.Self.Lag, basisOf(m))
}

// hide keeps a word. A full table gives up the one that is nearest its end.
func (v *Hiders) hide(subject wire.Pointer, until, waited base.Time, basis basis) {
	now := v.Self.Now
	if until <= now || subject.ID == v.Self.ID {
		return
	}
	i := slices.IndexFunc(v.hidden, func(h hidden) bool { return h.ID == subject.ID && h.basis == basis })
	if i < 0 {
		if len(v.hidden) >= maxHidden {
			soonest := slices.MinFunc(v.hidden, func(a, b hidden) int { return cmp.Compare(a.until, b.until) })
			v.hidden = slices.DeleteFunc(v.hidden, func(h hidden) bool { return h == soonest })
		}
		i, v.hidden = len(v.hidden), append(v.hidden, hidden{since: now, until: now, passedUntil: base.LongAgo, basis: basis})
	}
	h := &v.hidden[i]
	given := max(h.givenUntil(), until-waited)
	if until > h.until {
		h.Pointer, h.until = subject, until
	}
	h.waited = h.until - given
}

// ReviewHidden looks for such gateways, and passes on what is news. It also drops junk.
func (v *Hiders) ReviewHidden(lost LostBeside) {
	now := v.Self.Now
	if v.hidden = slices.DeleteFunc(v.hidden, func(h hidden) bool {
		return h.until < now-safety.VetoEvery || h.until > now+safety.LongestVeto || h.passedUntil > h.until || h.since > now
	}); len(v.hidden) == 0 {
		v.hidden = nil
	}
	if !v.Self.Joined || v.amongFew() {
		return
	}
	// One whose own link has just come back hears of everybody through others.
	if (now-v.soughtAt).Abs() >= reviewEvery/2 && !v.Detector.Own.Returned() {
		v.soughtAt = now
		v.seekHidden(lost)
	}
	for i := range v.hidden {
		v.passHidden(&v.hidden[i], lost)
		v.Self.RepairBy(now + 2*reviewEvery)
	}
}

// seekHidden goes through those that have been heard through another while they were missed here, and those that answer only through a relay.
func (v *Hiders) seekHidden(lost LostBeside) {
	var renewalTakes base.Time // more than usual, if the word comes through one that is short of CPU
	for _, n := range v.Table.Neighbors {
		if v.lagsAlone(n) && !n.PresumedDead() {
			takes := safety.LaggingWay(n.Shortage().Lag)
			renewalTakes = max(renewalTakes, takes-safety.VetoLasts)
			v.awaitLaggard(n, min(takes, safety.LongestLaggingWay), lost)
		}
	}
	for i := range v.leases {
		switch l, n := &v.leases[i], v.Table.Neighbors.Find(v.leases[i].id); {
		case !l.apart(v.Self.Now) || renewalTakes == 0 && v.awaitsSecondWord(l):
		case n == nil:
			v.witnessHidden(wire.Pointer{ID: l.id, Address: l.address}, l.directAt-v.Pacer.RoundTrip(), l.heardUntil+renewalTakes, lost)
		case n.Doubted():
			v.witnessHidden(n.Pointer, n.DirectAt-n.RoundTrip(), l.heardUntil+renewalTakes, lost)
		}
	}
	for i := 0; i < len(v.Table.Neighbors) && v.Port.HasPaths(); i++ {
		n := v.Table.Neighbors[i]
		if v.testRelayed(n, lost); !n.Doubted() && v.Detector.Ways().Relayed(n) {
			v.witnessRelayed(n, lost)
			v.witnessAlone(n, lost)
		}
	}
}

// awaitsSecondWord reports whether a gateway has yet to be heard after a direct try has had its time.
// Until then it may only have come back from a fade, and died.
func (v *Hiders) awaitsSecondWord(l *lease) bool {
	if l.heardUntil-safety.VetoLasts >= l.apartSince+leastGrace {
		return false
	}
	return !v.firstWordCounts(l.id)
}

// firstWordCounts reports whether a second might come after the verdicts. A quick link that has just faded only passes for lossy.
func (v *Hiders) firstWordCounts(id skipplus.ID) bool {
	return v.wordIsSlow(id) && (v.amongSlowLinks() || !v.Pacer.FadedWithin(safety.VetoLasts))
}

// testRelayed adds direct tries of a neighbor that has just begun to need a relay. Where its first echo counts, one lost test must not make it hidden.
func (v *Hiders) testRelayed(n *overlay.Neighbor, lost LostBeside) {
	young := v.Port.Relays(n.Address) && v.Self.Now-v.Port.RelayedSince(n.Address) < roundGap
	if young && v.firstWordCounts(n.ID) && !v.swamped() && !v.MissesMost() && v.hasCompany(v.stretchAround(n.ID), lost) {
		v.tryFlank(n.Pointer, reviewEvery)
		v.Self.RepairBy(v.Self.Now + reviewEvery)
	}
}

// witnessRelayed goes by a neighbor's echo through a relay, if that came after the direct way had failed its test. The dead fail it too.
func (v *Hiders) witnessRelayed(n *overlay.Neighbor, lost LostBeside) {
	triedAt := n.EchoedAt() - n.RelayedAfter.Duration() - min(n.EchoTakes(), safety.UsualRoundTrip)
	if v.Port.NeedsRelay(n.Address, triedAt) || v.firstWordCounts(n.ID) {
		v.witnessHidden(n.Pointer, n.DirectAt-n.RoundTrip(), n.EchoedAt()+safety.VetoLasts, lost)
	} else if v.hasCompany(v.stretchAround(n.ID), lost) {
		v.Detector.Probe(n)
	}
}

// awaitLaggard takes a suspect for hidden while a neighbor that is short of CPU still lists it, and has not had the turns in which to say that it runs.
// That one may be the only way to a whole stretch, where others know nothing of it. The dead of each storm beside it wait too, so only the first count.
func (v *Hiders) awaitLaggard(way *overlay.Neighbor, takes base.Time, lost LostBeside) {
	for _, n := range v.Table.Neighbors {
		if !n.Accused() || n.Lagging() || !v.Table.Hints.Holds(way.Slot, n.ID) {
			continue
		}
		missedAt := n.Challenge().FirstAt
		if until := missedAt + takes; until > v.Self.Now && !v.inStorm(missedAt) && v.hasCompany(v.stretchAround(n.ID), lost) {
			v.hide(n.Pointer, until, 0, onListing)
		}
	}
}

// witnessHidden gives this gateway's own word. That grows with the block's age, so a false one is brief, and a full link can miss renewals.
// It holds no loss from before the gateway's last direct answer, or each survivor of a moving storm would hold all its dead.
func (v *Hiders) witnessHidden(subject wire.Pointer, directAt, until base.Time, lost LostBeside) {
	if !base.Usable(subject.Address) || v.returned(subject.ID) || !v.hasCompany(v.stretchAround(subject.ID), lost) {
		return
	}
	lastedUntil := until - safety.VetoLasts
	if v.wordIsSlow(subject.ID) {
		lastedUntil = v.Self.Now
	}
	for _, h := range v.hidden {
		if h.ID == subject.ID && h.basis == onHearing {
			until += max(lastedUntil-h.since, 0) / 3
		}
	}
	if !v.lags(subject.ID) && !v.laggards.Has(subject.ID) { // or the two may miss each other on one side of a block
		v.reached.Renew(subject.ID, directAt, maxFlanks)
	}
	v.hide(subject, min(until, v.Self.Now+safety.LongestVeto), 0, onHearing)
}

// witnessAlone tells of a neighbor behind a relay whose own view has nobody between it and gateways that answer directly. It is the way to nobody.
func (v *Hiders) witnessAlone(n *overlay.Neighbor, lost LostBeside) {
	if !n.InOrder() || !v.hasCompany(v.stretchAround(n.ID), lost) || v.onSmallSide() {
		return
	}
	view, at, beside := v.Table.ViewOf(n), n.EchoedAt(), []*overlay.Neighbor{n}
	if len(view) == 0 {
		return
	}
	for _, side := range base.BothSides {
		next := slices.MinFunc(view, func(a, b wire.Pointer) int { return cmp.Compare(away(n.ID, a.ID, side), away(n.ID, b.ID, side)) })
		if other := v.Table.Neighbors.At(next); other != nil && v.answersDirectly(other) {
			beside, at = append(beside, other), min(at, other.DirectAt-other.RoundTrip())
		} else if next.ID != v.Self.ID && base.SideOf(n.ID, next.ID) == side {
			return
		}
	}
	for _, other := range beside {
		if v.Self.Now-other.EchoedAt() > safety.VetoEvery {
			v.Detector.Probe(other)
		}
	}
	v.reached.Renew(n.ID, at, maxFlanks)
	v.hide(n.Pointer, at+safety.VetoLasts, 0, hidesNobody)
}

// passHidden tells the neighbors, if the word concerns this gateway, and they have not been told as much of the same stretch.
func (v *Hiders) passHidden(h *hidden, lost LostBeside) {
	now, until := v.Self.Now, h.givenUntil()
	if until < h.passedUntil+max(safety.VetoEvery*2/3, (until-now)/4) || until < now+leastGrace {
		return
	}
	s, first := v.stretchAround(h.ID), h.passedUntil <= now
	for _, other := range v.hidden {
		if h.basis != hidesNobody && other.basis <= h.basis && (other.ID != h.ID || other.basis != h.basis) && other.passedUntil > now && s.has(other.ID) {
			if first = false; until < other.passedUntil+safety.VetoEvery {
				return
			}
		}
	}
	if !s.has(h.ID) || !v.hasCompany(s, lost) || h.basis == onListing && !v.lossesAreYoung() {
		return
	}
	if n := v.Table.Neighbors.Find(h.ID); n != nil && n.Doubted() && !v.wordIsSlow(n.ID) {
		v.reached.Renew(n.ID, v.ranOnUntil(n), maxFlanks) // the witness may have no date. Among poor links, the way to it doubts it by chance too
	}
	h.passedUntil = until
	if !v.Detector.Own.Strained() && v.Pacer.Takes(v.Pacer.Waiting(pacer.Chores)) <= leastGrace { // otherwise it only rides on the Syncs
		v.tellHidden(v.wordOf(h), first)
	}
}

// tellHidden sends a first word to all neighbors on this side, and a renewal to a few.
func (v *Hiders) tellHidden(word *wire.Hidden, first bool) {
	left := farTold
	if v.swamped() || v.Pacer.Slowed() {
		left = fewTold
	} else if first && !word.Presumed { // each neighbor of the laggard begins that, and it is in no hurry
		left = len(v.Table.Neighbors)
	}
	for _, i := range v.Self.Random.Perm(len(v.Table.Neighbors)) {
		if n := v.Table.Neighbors[i]; left > 0 && v.answersDirectly(n) && (first || !n.Lagging()) && v.hasRoom(n, first) {
			v.Pacer.Post(pacer.Chores, n.Address, word)
			left--
		}
	}
	v.Self.RepairSoon()
}

// wordOf rounds the lease down, or it would grow as it goes round.
func (v *Hiders) wordOf(h *hidden) *wire.Hidden {
	ago := safety.LongestVeto + roundGap
	for id, at := range v.reached.All() {
		if id == h.ID && !v.onSmallSide() && (h.basis == hidesNobody || !v.isWayTo(id)) {
			ago = min(ago, v.Self.Now-at)
		}
	}
	return &wire.Hidden{
		Lasts: wire.SpanOf(h.passedUntil-v.Self.Now) - 1, DirectAgo: wire.SpanOf(ago), Subject: h.Pointer,
		Alone: h.basis == hidesNobody, Presumed: h.basis == onListing,
	}
}

// isWayTo reports whether a gateway answers here while others miss it. Its answers then say nothing of their side.
func (v *Hiders) isWayTo(id skipplus.ID) bool {
	n := v.Table.Neighbors.Find(id)
	return n != nil && v.answersDirectly(n) && slices.ContainsFunc(v.complaints, func(c complaint) bool { return c.id == id })
}

// repeatHidden adds a few to the Sync that is under way.
func (v *Hiders) repeatHidden() {
	left := fewWays
	for i := range v.hidden {
		if h := &v.hidden[i]; left > 0 && h.passedUntil > v.Self.Now+leastGrace && h.passedUntil <= v.Self.Now+safety.LongestVeto {
			v.Port.Put(v.wordOf(h))
			left--
		}
	}
}
