package watch

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// heraldLoad is the part of the budget that news and words may take.
	heraldLoad = 0.5
	// News goes out in at most directNews datagrams, as long as their receivers can pass it on to the rest.
	directNews = 48
	// maxOthers addresses fit one datagram on IPv4. On IPv6 a third do.
	maxOthers = 54
	// maxErrands is how many pieces of others' news may wait to be passed on.
	maxErrands = 8
	// maxFarewells is how many watchers get a goodbye of their own. The rest hear from the neighbors.
	maxFarewells = 64
)

// repeatGaps follow each round of the same news. No watcher acknowledges it, as thousands could not.
var repeatGaps = [...]base.Time{time.Second, 3 * time.Second, 12 * time.Second}

// Herald serves the gateways that watch this one.
type Herald struct {
	*Parts
	run     uint32
	profile []byte
	// leases is sorted by address.
	leases []lease
	// owed lists the leases whose hails wait for an answer.
	owed []netip.AddrPort

	// told is the outlook that is being sent, or was last.
	told [2]wire.Adjacent
	// departed is the adjacent neighbor on each side that last said goodbye, until it is back.
	departed [2]wire.Bound
	// The round under way has untold leases to go, from the one at cursor.
	cursor, untold int
	// repeats counts the rounds since the last change. The next is due at repeatAt.
	repeats  uint8
	repeatAt base.Time
	errands  []wire.News
	pace     pace
}

type lease struct {
	to    netip.AddrPort
	until base.Time
	// hail is zero once it has been answered.
	hail wire.Hail
}

// NewHerald returns the herald of a gateway that has just started.
func NewHerald(parts *Parts, profile []byte) Herald {
	return Herald{Parts: parts, run: max(parts.Self.Random.Uint32(), 1), profile: profile, repeatAt: base.Never}
}

// Watchers counts the leases.
func (h *Herald) Watchers() int { return len(h.leases) }

// OnHail grants or renews a lease. The answer waits for its turn, so that a crowd neither
// fills the queue that lookups need nor has to ask again.
func (h *Herald) OnHail(from *session.Sender, m *wire.Hail) {
	if len(h.leases) == 0 {
		h.told = h.look()
	}
	granted := lease{to: from.Address, until: h.Self.Now + base.Time(m.LeaseSeconds)*time.Second, hail: *m}
	i, found := slices.BinarySearchFunc(h.leases, granted, compareLeases)
	if !found && len(h.leases) >= MaxWatchers {
		if h.pace.take(h.Parts, heraldLoad) {
			h.answer(&granted, true)
		}
		return
	}
	if !found {
		if h.leases = slices.Insert(h.leases, i, lease{}); h.untold > 0 {
			h.untold++
		}
	}
	if h.leases[i].hail.Nonce == 0 && len(h.owed) < MaxWatchers {
		h.owed = append(h.owed, granted.to)
	}
	h.leases[i] = granted
}

func (h *Herald) answer(l *lease, full bool) {
	word := wire.Word{Nonce: l.hail.Nonce, At: l.hail.At, Run: h.run, Full: full, Outlook: wire.Outlook{Sides: h.look(), Watchers: uint16(len(h.leases))}}
	if l.hail.Run != h.run {
		word.Profile = h.profile
	}
	l.hail = wire.Hail{}
	h.Pacer.Post(pacer.Queries, l.to, &word)
}

// answerAny picks at random, so that each of a crowd soon hears from some member how large it is.
func (h *Herald) answerAny() {
	last, pick := len(h.owed)-1, h.Self.Random.IntN(len(h.owed))
	if i, found := slices.BinarySearchFunc(h.leases, lease{to: h.owed[pick]}, compareLeases); found {
		h.answer(&h.leases[i], false)
	}
	h.owed[pick] = h.owed[last]
	h.owed = h.owed[:last]
}

func compareLeases(a, b lease) int { return a.to.Compare(b.to) }

func (h *Herald) look() (sides [2]wire.Adjacent) {
	for _, side := range base.BothSides {
		a := &sides[side]
		if gone := &h.departed[side]; gone.Kind != wire.BoundNone && h.Table.Neighbors.Find(gone.ID) != nil {
			*gone = wire.Bound{}
		}
		a.Vouched, a.Departed = h.Self.Joined && h.Claims.Vouches(side), h.departed[side]
		if n := h.Table.Adjacent(side); n != nil {
			a.Pointer, a.Mark, a.Doubted = n.Pointer, uint16(n.Boot), n.Doubted()
		}
	}
	return sides
}

// Departing notes a neighbor's goodbye, before it is removed.
func (h *Herald) Departing(n *overlay.Neighbor) {
	if side := base.SideOf(h.Self.ID, n.ID); n == h.Table.Adjacent(side) && len(h.leases) > 0 {
		h.departed[side] = wire.BoundAt(n.ID)
	}
}

// Farewells returns the watchers that are to get this gateway's goodbye.
func (h *Herald) Farewells() (watchers []netip.AddrPort) {
	for _, l := range h.leases[:min(len(h.leases), maxFarewells)] {
		watchers = append(watchers, l.to)
	}
	return watchers
}

// OnNews takes on the errand that comes with another gateway's news, if there is one.
func (h *Herald) OnNews(m *wire.News) {
	if len(m.Others) > 0 && len(h.errands) < maxErrands {
		h.errands = append(h.errands, wire.News{From: m.From, Outlook: m.Outlook, Others: slices.Clone(m.Others)})
	}
}

// Advance sends the news that is due, and returns when it is next needed.
func (h *Herald) Advance() base.Time {
	if len(h.leases) == 0 && len(h.errands) == 0 {
		return base.Never
	}
	h.review()
	for h.untold > 0 || len(h.errands)+len(h.owed) > 0 {
		switch {
		case !h.pace.take(h.Parts, heraldLoad):
			return h.pace.opensAt(h.Parts)
		case len(h.owed) > 0 && (h.untold <= 0 && len(h.errands) == 0 || h.Self.Random.IntN(4) == 0):
			h.answerAny()
		case h.untold > 0:
			h.announce()
		default:
			h.runErrand()
		}
	}
	return h.repeatAt
}

// review starts a round of news if the outlook has changed or a repeat is due.
func (h *Herald) review() {
	switch sides := h.look(); {
	case len(h.leases) == 0:
		h.untold, h.repeatAt = 0, base.Never
		return
	case sides != h.told:
		h.told, h.repeats = sides, 0
	case h.untold == 0 && h.repeatAt <= h.Self.Now:
		h.repeats++
	default:
		return
	}
	if h.untold == 0 {
		h.cursor = h.Self.Random.IntN(len(h.leases)) // so that others pass it on this time
	}
	if h.untold, h.repeatAt = len(h.leases), base.Never; int(h.repeats) < len(repeatGaps) {
		h.repeatAt = h.Self.Now + h.Self.Jitter(repeatGaps[h.repeats])
	}
}

// announce sends one datagram of the round under way.
func (h *Herald) announce() {
	next := func() netip.AddrPort {
		h.cursor, h.untold = int(uint(h.cursor+1)%uint(len(h.leases))), h.untold-1
		return h.leases[h.cursor].to
	}
	news := wire.News{From: h.Self.ID, Outlook: wire.Outlook{Sides: h.told, Watchers: uint16(len(h.leases))}}
	to, room := next(), maxOthers
	for len(news.Others) < (len(h.leases)-1)/directNews && h.untold > 0 && room > 0 {
		other := next()
		if news.Others, room = append(news.Others, other), room-1; other.Addr().Is6() {
			room -= 2
		}
	}
	h.Pacer.Post(pacer.Queries, to, &news)
}

func (h *Herald) runErrand() {
	e := &h.errands[0]
	h.Pacer.Post(pacer.Queries, e.Others[0], &wire.News{From: e.From, Outlook: e.Outlook})
	if e.Others = e.Others[1:]; len(e.Others) == 0 {
		h.errands = slices.Delete(h.errands, 0, 1)
	}
}
