package register

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// News is told to fanOut neighbors in each of so many rounds, which misses about one gateway in 8,000.
	fanOut, rounds = 3, 3
	roundEvery     = 400 * time.Millisecond
	// newsTakes is how long a copy that differs may only be a moment behind.
	newsTakes = 2 * time.Second
	// After a change, each Sync shows the digest for showFor. At rest one in showOneIn does, which is 2 bytes a second.
	showFor, showOneIn = 10 * time.Second, 8
	// entryRoom is what a message has for its entries.
	entryRoom = session.MaxMessageBytes - 32
	// fewNews take about as many bytes as fetching them would.
	fewNews = 3
)

// gossip is what is being told.
type gossip struct {
	news []rumor
	// bulkRounds are left in which to tell of a change that news could not carry.
	bulkRounds uint8
	// tellAt is when the next round may be, and answerAt when a lighter copy may next be shown this one.
	tellAt, answerAt base.Time
}

type rumor struct {
	item
	told uint8
}

func newGossip() gossip { return gossip{tellAt: base.LongAgo, answerAt: base.LongAgo} }

// spread has new entries told. If they are more than one message holds, only the digest is, and those who hear it fetch them.
func (r *Register) spread(entries []Entry) {
	g := &r.gossip
	if len(entries) == 0 {
		return
	}
	if len(entries) <= math.MaxUint8 {
		news := slices.Clone(g.news)
		for _, e := range entries {
			news = append(slices.DeleteFunc(news, func(old rumor) bool { return old.Key == e.Key }), rumor{item: r.table.item(e.Key)})
		}
		slices.SortFunc(news, func(a, b rumor) int { return cmp.Compare(a.Key, b.Key) })
		if len(r.fittingNews(news)) == len(news) {
			g.news = news
			return
		}
	}
	g.bulkRounds = rounds
}

// fittingNews returns as much of some news as a message holds, less any junk.
func (r *Register) fittingNews(news []rumor) []wire.AgedEntry {
	entries, _ := r.fitting(func(yield func(item) bool) {
		for i, n := range news {
			if i > 0 && n.Key <= news[i-1].Key || !yield(n.item) {
				return
			}
		}
	}, skipplus.WholeLine)
	return entries
}

// digest gives a full table the highest weight, since one that has dropped keys may be lighter than a copy that lacks its own.
func (r *Register) digest() wire.Digest {
	s := r.table.summary
	if s.Len >= MaxEntries {
		s.Weight = math.MaxUint64
	}
	return wire.Digest{Topic: r.config.Topic, Sum: s.Sum, Weight: s.Weight, Urgent: r.config.Urgent}
}

func (r *Register) tell() base.Time {
	g, now := &r.gossip, r.Self.Now
	if len(g.news) == 0 && g.bulkRounds == 0 || len(r.Overlay.Neighbors) == 0 || r.config.Private {
		return base.Never
	}
	if now < g.tellAt {
		return g.tellAt
	}
	bare := r.digest()
	bare.Bulk = g.bulkRounds > 0
	full := bare
	full.News = r.fittingNews(g.news)
	for range fanOut {
		// News comes from many sides at once, so one on a slow link fetches it at its own pace.
		n, pressing := r.Overlay.Draw(), r.config.Urgent && len(full.News) <= fewNews
		if n.Slowed && !pressing {
			r.Pacer.Post(pacer.Notices, n.Address, &bare)
		} else {
			r.Pacer.Post(pacer.Notices, n.Address, &full)
		}
	}
	for i := range g.news {
		g.news[i].told++
	}
	g.news = slices.DeleteFunc(g.news, func(n rumor) bool { return n.told >= rounds })
	g.bulkRounds = min(max(g.bulkRounds, 1), rounds) - 1
	g.tellAt = now + r.roundTakes()
	return g.tellAt
}

// roundTakes leaves most of a small budget or a slow link to others.
func (r *Register) roundTakes() base.Time { return max(roundEvery, r.Pacer.Takes(16*fanOut)) }

// Accompany may add the digest to the datagram of a Sync, unless others might need the room.
func (r *Register) Accompany(n *overlay.Neighbor) {
	if len(r.table.pieces) == 0 || !r.hasRoom() {
		return
	}
	// An edge that is new or in trouble may lead to a copy that has missed anything.
	fresh := n.Joining || !r.Self.Joined || !n.InOrder()
	if fresh || r.Self.Now-r.changedAt < showFor || r.Self.Random.IntN(showOneIn) == 0 {
		r.Port.Put(new(r.digest()))
	}
}

func (r *Register) hasRoom() bool { return r.Port.Room() >= session.MaxMessageBytes/2 }

func (r *Register) onDigest(from netip.AddrPort, m *wire.Digest) {
	r.spread(r.hear(m.News))
	own, now := r.digest(), r.Self.Now
	switch {
	case m.Weight == own.Weight && m.Sum == own.Sum:
	case m.Weight >= own.Weight:
		r.noteOffer(from, m)
	case now-r.changedAt > newsTakes && now >= r.gossip.answerAt:
		r.gossip.answerAt = now + r.roundTakes()
		r.Pacer.Post(pacer.Notices, from, &own)
	}
}

func (r *Register) auditGossip() {
	g, soon := &r.gossip, r.Self.Now+r.roundTakes()
	g.tellAt, g.answerAt = min(g.tellAt, soon), min(g.answerAt, soon)
}
