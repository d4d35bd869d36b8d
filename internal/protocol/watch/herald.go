package watch

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// News goes out in at most directNews datagrams, as long as their receivers can pass it on to the rest.
	directNews = 48
	// After directRounds of the same news, neighbors pass it on to detourNews watchers each, in case the direct way is blocked.
	directRounds, detourNews = 2, 8
	// maxOthers addresses fit one datagram on IPv4. On IPv6 a third do.
	maxOthers = 54
	// A word takes one more watcher along for each directWords that wait, up to maxHailers of at most hailerBytes.
	directWords, maxHailers, hailerBytes = 24, 16, 24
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

	// told is the outlook that is being sent, or was last, less the count of watchers.
	told wire.Outlook
	// departed is the adjacent neighbor on each side that last said goodbye, until it is back.
	departed [2]wire.Departure
	// The round under way has untold leases to go, from the one at cursor.
	cursor, untold int
	// repeats counts the rounds since the last change. The next is due at repeatAt.
	repeats  uint8
	repeatAt base.Time
	lull     lull
	errands  []errand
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
	return Herald{Parts: parts, run: max(parts.Self.Random.Uint32(), 1), profile: profile, repeatAt: base.Never, lull: lull{base.Never}}
}

// crowd counts the leases, and more than once each if this gateway is slower than the default.
func (h *Herald) crowd() uint16 {
	crowd := base.Time(len(h.leases)) * h.interval() / usualInterval
	if h.Self.Round > base.DefaultRound {
		crowd = max(crowd, fewWatchers+h.Self.Round*hailsPerSecond/time.Second) // even one word may wait a round
	}
	return uint16(min(crowd, MaxWatchers))
}

// OnHail grants or renews a lease. The answer waits for its turn, so that a crowd neither
// fills the queue that lookups need nor has to ask again.
func (h *Herald) OnHail(from *session.Sender, m *wire.Hail) {
	if len(h.leases) == 0 {
		h.told, h.untold, h.repeatAt = h.look(), 0, base.Never
	}
	granted := lease{to: from.Address, until: h.Self.Now + base.Time(m.LeaseSeconds)*time.Second, hail: *m}
	i, found := slices.BinarySearchFunc(h.leases, granted, compareLeases)
	if !found && len(h.leases) >= MaxWatchers {
		if h.pace.take(h.Parts) {
			word := h.word(m)
			word.Full = true
			h.post(h.pace.lane(), from.Address, &word)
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

func (h *Herald) word(hail *wire.Hail) wire.Word {
	word := wire.Word{Nonce: hail.Nonce, At: hail.At, Run: h.run, Outlook: h.look(), Twin: h.Self.TwinAt()}
	if word.Outlook.Watchers = h.crowd(); hail.Run != h.run {
		word.Profile = h.profile
	}
	return word
}

// answer sends a word to one that is owed it, to be passed on to some others if many wait.
// It picks at random, so that each of a crowd soon hears from some member how large it is.
func (h *Herald) answer() {
	var first *lease
	var word wire.Word
	for turn := min(1+len(h.owed)/directWords, maxHailers); turn > 0; turn-- {
		last, pick := len(h.owed)-1, h.Self.Random.IntN(len(h.owed))
		i, found := slices.BinarySearchFunc(h.leases, lease{to: h.owed[pick]}, compareLeases)
		switch {
		case !found:
		case first == nil:
			first, word = &h.leases[i], h.word(&h.leases[i].hail)
		case h.leases[i].hail.At != word.At || h.Port.SizeOf(&word)+len(h.profile)-len(word.Profile) > session.MaxMessageBytes-hailerBytes:
			continue
		default:
			word.Others, word.Profile = append(word.Others, wire.Hailer{Address: h.leases[i].to, Nonce: h.leases[i].hail.Nonce}), h.profile
		}
		h.owed[pick] = h.owed[last]
		if h.owed = h.owed[:last]; found {
			h.leases[i].hail = wire.Hail{}
		}
	}
	if first != nil {
		h.post(h.pace.lane(), first.to, &word)
	}
}

func compareLeases(a, b lease) int { return a.to.Compare(b.to) }

func (h *Herald) look() wire.Outlook {
	outlook := wire.Outlook{Twinned: h.Self.TwinAt().IsValid()}
	for _, side := range base.BothSides {
		a := &outlook.Sides[side]
		if gone := &h.departed[side]; gone.Goodbye && h.Table.Neighbors.Find(gone.ID) != nil {
			*gone = wire.Departure{}
		}
		a.Vouched, a.Departed = h.Tenure.Vouches(side), h.departed[side]
		if n := h.Table.Adjacent(side); n != nil {
			a.Pointer, a.Mark, a.Doubted = n.Pointer, uint16(n.Boot), n.Doubted()
		}
	}
	return outlook
}

// Departing notes a neighbor's goodbye, before it is removed.
func (h *Herald) Departing(n *overlay.Neighbor, goodbye *wire.Goodbye) {
	if side := base.SideOf(h.Self.ID, n.ID); n == h.Table.Adjacent(side) && len(h.leases) > 0 {
		h.departed[side] = wire.Departure{ID: n.ID, Goodbye: true, Power: goodbye.Power}
	}
}

// Farewells returns the watchers that are to get this gateway's goodbye.
func (h *Herald) Farewells() (watchers []netip.AddrPort) {
	for _, l := range h.leases[:min(len(h.leases), maxFarewells)] {
		watchers = append(watchers, l.to)
	}
	return watchers
}

// Advance sends the news that is due, and returns when it is next needed.
func (h *Herald) Advance() base.Time {
	if len(h.leases) == 0 && len(h.errands) == 0 {
		return base.Never
	}
	held := h.review()
	for h.untold > 0 || len(h.errands)+len(h.owed) > 0 {
		switch {
		case !h.pace.take(h.Parts):
			return h.pace.opensAt
		case len(h.owed) > 0 && (h.untold <= 0 && len(h.errands) == 0 || h.Self.Random.IntN(4) == 0):
			h.answer()
		case h.untold > 0:
			h.announce()
		default:
			h.runErrand()
		}
	}
	if held {
		return h.Self.Now + h.Self.Round
	}
	return h.repeatAt
}

// review starts a round of news if the outlook has changed or a repeat is due, unless a lull holds that back.
func (h *Herald) review() (held bool) {
	switch outlook := h.look(); {
	case len(h.leases) == 0:
		h.untold, h.repeatAt = 0, base.Never
		return false
	case h.lull.lasts(h.Parts):
		return true
	case outlook != h.told:
		h.told, h.repeats = outlook, 0
	case h.untold == 0 && h.repeatAt <= h.Self.Now:
		h.repeats++
	default:
		return false
	}
	if h.untold == 0 {
		h.cursor = h.Self.Random.IntN(len(h.leases)) // so that others pass it on this time
	}
	if h.untold, h.repeatAt = len(h.leases), base.Never; int(h.repeats) < len(repeatGaps) {
		h.repeatAt = h.Self.Now + h.Self.Jitter(repeatGaps[h.repeats])
	}
	return false
}

// announce sends one datagram of the round under way.
func (h *Herald) announce() {
	next := func() netip.AddrPort {
		h.cursor, h.untold = int(uint(h.cursor+1)%uint(len(h.leases))), h.untold-1
		return h.leases[h.cursor].to
	}
	news := wire.News{From: h.Self.ID, Outlook: h.told}
	news.Outlook.Watchers = h.crowd()
	var to netip.AddrPort
	others, room := (len(h.leases)-1)/directNews, maxOthers
	if neighbors := h.Table.Neighbors; h.repeats >= directRounds && len(neighbors) > 0 {
		to, others = neighbors[h.Self.Random.IntN(len(neighbors))].Address, max(others+1, detourNews)
	} else {
		to = next()
	}
	for len(news.Others) < others && h.untold > 0 && room > 0 {
		other := next()
		if news.Others, room = append(news.Others, other), room-1; other.Addr().Is6() {
			room -= 2
		}
	}
	h.post(h.pace.lane(), to, &news)
}
