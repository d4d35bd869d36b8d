// Package merge keeps two fleets that have just met from denying each other's members.
//
// Their tenures know nothing of the other fleet, and repair takes seconds to show it to all. So a member names its fleet
// in its first datagram to a gateway that may be of another. Whoever hears of members that its roster lacks doubts those ids,
// and tells its neighbors. An origin then searches again, and gives no answer that leaves them out, until the meetings have ceased.
// The word dies out among those whose rosters have the ids, so a restart or a join holds nothing up.
// If the fleets then fail to merge, as where datagrams pass one way only, such answers are marked while the other goes on calling.
package merge

import (
	"cmp"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A fleet of up to maxNamed is named in full, and a larger one by a sample.
	maxNamed, sampled = 32, 8
	// maxDoubts are kept apart. Any more become one wide doubt.
	maxDoubts = 64
	// fanOut is how many neighbors are told, besides the two adjacent ones, who see to it that nobody is missed.
	fanOut = 6
)

// Parts are the layers that a merge works with.
type Parts struct {
	Self   *base.Self
	Port   *session.Port
	Pacer  *pacer.Pacer
	Table  *overlay.Table
	Roster *roster.Roster
	// Link returns what the gateway has measured of itself.
	Link func() safety.Link
	// Novice reports whether it started with no memory of a fleet.
	Novice func() bool
}

// Merge is what a gateway has heard of other fleets.
type Merge struct {
	Parts
	doubts []doubt
	// inherited is what the neighbors had heard when this gateway joined.
	inherited doubt
	outsiders []base.Checked[outsider]
}

// lasts is how long a doubt outlasts a meeting. One that names all its gateways holds up no answer once they are found, so it allows for a fade too.
func (m *Merge) lasts(sample bool) base.Time {
	if sample {
		return m.Link().NextMeeting()
	}
	return m.Link().NextMeeting() + safety.LongestFade
}

// lacks reports whether an id is not of this gateway's fleet. One that is on its way back goes by its disk, and a newcomer cannot tell.
func (m *Merge) lacks(id skipplus.ID) bool {
	return m.Roster.Lacks(id) || !m.Self.Joined && !m.Novice() && !m.Roster.Saved().Known.Has(id)
}

// Greet names this gateway's fleet in the datagram that is being built, if its receiver may be of another. The id of a seed is not known.
func (m *Merge) Greet(id skipplus.ID, seed bool) {
	if !seed && !m.Roster.Lacks(id) {
		return
	}
	// One that stopped just before it was acknowledged may have left others who were.
	if m.Self.Joined || !m.Novice() || m.Roster.Recalls() {
		m.Port.Put(m.ownFleet(true))
	}
}

func (m *Merge) ownFleet(ask bool) *wire.Fleet {
	known := m.Roster.Saved().Known
	word := &wire.Fleet{More: known.Len() > maxNamed, Ask: ask, Size: uint32(known.Len())}
	if !word.More {
		word.IDs = slices.Collect(known.Within(skipplus.WholeLine))
		return word
	}
	for i := range sampled {
		word.IDs = append(word.IDs, known.At(i*(known.Len()-1)/(sampled-1)))
	}
	return word
}

// OnFleet takes in a member's word of its own fleet, or a neighbor's of another.
func (m *Merge) OnFleet(from *session.Sender, word *wire.Fleet) {
	m.hear(wire.Fleet{IDs: word.IDs[:min(len(word.IDs), maxNamed)], More: word.More, Size: word.Size}, word.Lasts.Duration(), from.Address)
	if !word.Ask || !m.Self.Joined {
		return
	}
	d := m.about(m.holds, from.ID)
	if d == nil {
		return
	}
	m.Pacer.Post(pacer.Notices, from.Address, m.ownFleet(false))
	if d.firstAt == m.Self.Now {
		m.repeatFirstWord(d)
	}
}

// repeatFirstWord has the first to hear of a fleet tell its neighbors twice, if they are few. Their other ways to that word may all be slow.
func (m *Merge) repeatFirstWord(d *doubt) {
	if len(m.Table.Neighbors) > fanOut {
		return
	}
	for _, n := range m.Table.Neighbors {
		word := m.wordFor(n, d)
		if word.Lasts > 0 && d.listed(n.ID) && m.Pacer.Waiting(pacer.Notices) < m.Self.Budget {
			m.Pacer.PostApart(pacer.Notices, n.Address, word)
		}
	}
}

// OnStranger follows the Sync of an acknowledged gateway that is no neighbor. One of another fleet that is to become one shows that the merge is still going on.
func (m *Merge) OnStranger(from *session.Sender) {
	if d := m.about(m.holds, from.ID); d != nil {
		if m.Table.Rule().Wants(from.ID, m.Self.BitsOf(from.ID)) {
			m.renew(d, m.lasts(d.word.More), from.Address)
		}
	} else if m.Self.Joined && m.Roster.Lacks(from.ID) {
		word := wire.Fleet{IDs: []skipplus.ID{from.ID}}
		if d := m.about(m.unmerged, from.ID); d != nil && !d.wide {
			word = d.word // a wide one would hold all ranges again, while a long roster is on its way
		}
		m.hear(word, 0, from.Address)
		m.Pacer.Post(pacer.Notices, from.Address, m.ownFleet(true))
	}
}

// Added tells a new neighbor, which may have been alone, or have been this gateway's only way to the rest.
func (m *Merge) Added(n *overlay.Neighbor) {
	for i := range m.doubts {
		if d := &m.doubts[i]; m.holds(d) && len(m.Table.Neighbors) <= fanOut && d.listed(n.ID) {
			m.tell(n, d)
		}
	}
}

// hear begins a doubt if the word names gateways that are news, and renews the one that it has begun before. lasts is zero for a member's own word.
func (m *Merge) hear(word wire.Fleet, lasts base.Time, from netip.AddrPort) {
	now, firstAt := m.Self.Now, m.Self.Now
	if i := slices.IndexFunc(m.doubts, func(d doubt) bool { return d.isOf(word) }); i >= 0 {
		d := &m.doubts[i]
		if isOverflow(word) {
			d.widen(word)
			word = d.word
		}
		if now <= d.until+safety.LongestRoundTrip {
			m.renew(d, cmp.Or(lasts, m.lasts(word.More)), from)
			return
		}
		if m.unmerged(d) {
			firstAt = d.firstAt
		}
		m.doubts = slices.Delete(m.doubts, i, i+1) // a new call, and no echo of the last
	}
	lacked := slices.DeleteFunc(slices.Clone(word.IDs), func(id skipplus.ID) bool { return !m.lacks(id) })
	if len(m.doubts) >= maxDoubts {
		m.Audit()
	}
	full := len(m.doubts) >= maxDoubts && !isOverflow(word)
	standsForIt := func(d *doubt) bool { return d.mayStandFor(word) && (m.holds(d) || full && m.unmerged(d)) }
	if firstAt == now && !slices.ContainsFunc(lacked, func(id skipplus.ID) bool { return m.about(standsForIt, id) == nil }) {
		return
	}
	if full {
		m.hear(wire.Fleet{IDs: ends(lacked), More: true}, lasts, from)
		return
	}
	word.IDs = slices.Clone(word.IDs)
	m.doubts = append(m.doubts, doubt{
		word: word, wide: isOverflow(word) || word.More && 2*len(lacked) > len(word.IDs), listed: m.Roster.Saved().Known.Has, foreign: 2*len(lacked) >= len(word.IDs),
		knew: m.Roster.Saved().Known.Len(), firstAt: firstAt, began: now, until: base.LongAgo, toldUntil: base.LongAgo,
	})
	d := &m.doubts[len(m.doubts)-1]
	d.size.Set(word.Size)
	// The first datagram is not yet a meeting. Its answer may be lost in a fade, and a seed is knocked on slowly.
	m.renew(d, cmp.Or(lasts, m.lasts(false)), from)
}

// renew has a doubt last for a time at least, and passes that on if it has gained much since it last was.
func (m *Merge) renew(d *doubt, lasts base.Time, from netip.AddrPort) {
	d.until = max(d.until, m.Self.Now+lasts)
	d.heardUntil.Set(m.Self.Now + d.nextCall())
	gain := safety.NextCall / 3
	if m.holds(d) {
		gain = m.lasts(d.word.More) / 3
	}
	if d.until < d.toldUntil+gain {
		return
	}
	d.toldUntil = d.until
	m.toSome(from, func(n *overlay.Neighbor) bool { return d.listed(n.ID) }, func(n *overlay.Neighbor) { m.tell(n, d) })
}

// toSome tells enough of the fit neighbors for a word to reach all, but not the one that it came from.
func (m *Merge) toSome(from netip.AddrPort, fit func(*overlay.Neighbor) bool, tell func(*overlay.Neighbor)) {
	neighbors, told := m.Table.Neighbors, 0
	for _, i := range m.Self.Random.Perm(len(neighbors)) {
		n := neighbors[i]
		adjacent := n == m.Table.Adjacent(base.Left) || n == m.Table.Adjacent(base.Right)
		needless := told >= fanOut || n.Doubted()
		if n.Address == from || !fit(n) || (needless && !adjacent) {
			continue
		}
		if tell(n); !adjacent {
			told++
		}
	}
}

func (m *Merge) tell(n *overlay.Neighbor, d *doubt) {
	word := m.wordFor(n, d)
	if word.Lasts > 0 {
		m.Pacer.Post(pacer.Notices, n.Address, word)
	}
}

// wordFor takes the time of the way off the word, which could otherwise keep itself alive in a circle.
func (m *Merge) wordFor(n *overlay.Neighbor, d *doubt) *wire.Fleet {
	word := d.word
	word.Size, word.Lasts = d.size.Get(), wire.SpanOf(d.until-m.Self.Now-n.RoundTrip())
	return &word
}

// Audit drops the doubts that have lapsed, and junk. One that has had its whole time stays while word of it is about, so that it does not begin anew.
func (m *Merge) Audit() {
	m.auditOutsiders()
	now := m.Self.Now
	m.doubts = append([]doubt(nil), slices.DeleteFunc(m.doubts, func(d doubt) bool {
		return d.listed == nil || max(d.firstAt, d.began) > now || d.until <= now && !m.unmerged(&d) || max(d.until, d.toldUntil) > now+safety.LongestMerge
	})...)
}
