package watch

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// News goes out in about directUpdates datagrams. Beyond that each receiver passes it on to others.
	directUpdates = 48
	// After directRounds of the same news, neighbors pass it on to detourOthers each, in case the direct way is blocked.
	directRounds, detourOthers = 2, 8
	// Each such neighbor is picked from detourDraws.
	detourDraws = 3
	// Up to fewSubscribers need not spread their questions. More ask at answersPerDatagram times the rate of datagrams.
	fewSubscribers, answersPerDatagram = 64, 2
	// The first goodbyes name each subscriber farewellCopies times, in up to farewellBytes each.
	farewellCopies, farewellBytes = 6, 200
)

// repeatGaps follow each round of the same news. No subscriber acknowledges it, as thousands could not.
var repeatGaps = [...]base.Time{time.Second, 3 * time.Second, 12 * time.Second}

// Then come lateRounds, from lateGap apart and doubling, for those who have asked nothing since. They may be too wide or too many for a roll call.
const lateRounds, lateGap = 5, 8 * time.Second

// Publisher serves the gateways that watch this one.
type Publisher struct {
	*Parts
	// returns counts the outages that this run has come back from.
	run, returns uint32
	profile      []byte
	// revised is as in an update.
	revised uint32
	// joinedAt is the last turn at which this gateway was not acknowledged. Its place is no measure of that, since a heal has it found anew.
	joinedAt base.Time
	// subscribers is sorted by address. pending: some may be due an update.
	subscribers []subscriber
	pending     bool

	// told is what is being sent, or was last.
	told        wire.Surroundings
	toldRelayed bool
	toldRevised uint32
	// departed is the adjacent neighbor on each side that last said goodbye, until it is back.
	departed [2]wire.Departure
	// silent is the silence that goes on at each side, and longSilence the last long one that has ended.
	silent, longSilence [2]silence
	heard               [2]heardRun
	// repeats counts the rounds since the last change. The next is due at repeatAt.
	repeats  uint8
	repeatAt base.Time
	limiter  limiter
}

// seniorAfter is how soon after its join a gateway is found by all within reach.
const seniorAfter = 30 * time.Second

type subscriber struct {
	to    netip.AddrPort
	until base.Time
	// question is zero once it has been answered.
	question wire.Subscribe
	due      bool
	// behind: it has not asked since the last change.
	behind bool
}

func compareSubscribers(a, b subscriber) int { return a.to.Compare(b.to) }

// NewPublisher returns the publisher of a gateway that has just started.
func NewPublisher(parts *Parts, profile []byte) Publisher {
	return Publisher{Parts: parts, run: max(parts.Self.Random.Uint32(), 1), profile: profile, joinedAt: parts.Self.Now, repeatAt: base.Never}
}

// Run returns the number by which watchers tell this run from others.
func (p *Publisher) Run() uint32 { return p.run }

// HasSubscribers reports whether any gateway watches this one.
func (p *Publisher) HasSubscribers() bool { return len(p.subscribers) > 0 }

// OnSubscribe grants or renews a subscription. The answer waits for its turn, so that a crowd neither
// fills the queue that lookups need nor has to ask again.
func (p *Publisher) OnSubscribe(from netip.AddrPort, m *wire.Subscribe) {
	if p.Port.Disowns(m.At) || !p.Self.Joined && p.Tenure.Place.Contested() {
		return // the answer would prove that address
	}
	if len(p.subscribers) == 0 {
		p.told, p.toldRelayed, p.toldRevised, p.repeatAt = p.look(), p.relayed(), p.revised, base.Never
	}
	p.countReturns(m.Run, m.Returns)
	s := subscriber{to: from, until: p.Self.Now + base.Time(m.Seconds)*time.Second, question: *m, due: true}
	switch i, found := slices.BinarySearchFunc(p.subscribers, s, compareSubscribers); {
	case found:
		p.subscribers[i], p.pending = s, true
	case len(p.subscribers) < MaxWatchers:
		p.subscribers, p.pending = slices.Insert(p.subscribers, i, s), true
	case p.limiter.opensAt <= p.Self.Now:
		refusal := p.update(m)
		refusal.Full = true
		p.limiter.post(p.Parts, from, &refusal)
	}
}

// PassOn sends a popular gateway's update to the recipients that came with it.
func (p *Publisher) PassOn(m *wire.Update) {
	passed := *m
	for _, to := range m.Others {
		passed.Nonce, passed.Others = to.Nonce, nil
		p.Pacer.Post(pacer.Notices, to.Address, &passed)
	}
}

// Departing notes a neighbor's goodbye, before it is removed.
func (p *Publisher) Departing(n *overlay.Neighbor, goodbye *wire.Goodbye) {
	if side := base.SideOf(p.Self.ID, n.ID); n == p.Table.Adjacent(side) && len(p.subscribers) > 0 {
		p.departed[side] = wire.Departure{ID: n.ID, Boot: goodbye.Boot, Power: goodbye.Power}
	}
}

// Farewells returns the subscribers that are to get this gateway's goodbye. The rest hear from the neighbors.
func (p *Publisher) Farewells() (addresses []netip.AddrPort) {
	// The first few also pass it on, and could not for a whole feeder, so each gateway begins elsewhere.
	start := p.Self.Random.IntN(max(len(p.subscribers), 1))
	for i := range min(len(p.subscribers), fewSubscribers) {
		addresses = append(addresses, p.subscribers[(start+i)%len(p.subscribers)].to)
	}
	return addresses
}

// FarewellNews returns news of this gateway's goodbye, for whoever gets the goodbye of this number to pass on to some subscribers.
// A last gasp has only one round's budget, and the neighbors that would tell the rest may be losing power too.
// It is nil if that budget or the earlier numbers reach them all, or the link has no room for more.
func (p *Publisher) FarewellNews(goodbye *wire.Goodbye, number int) *wire.Update {
	count := len(p.subscribers)
	if count <= p.Self.Budget/4 || p.Pacer.Slowed() {
		return nil
	}
	share := min(count, farewellBytes/wire.Recipient{Address: p.subscribers[0].to}.Bytes())
	if number < 0 || number*share >= farewellCopies*count {
		return nil
	}
	m := &wire.Update{From: p.Self.ID, Surroundings: p.look(), Spread: p.spread()}
	m.Sides[base.Left].Departed = wire.Departure{ID: goodbye.ID, Boot: goodbye.Boot, Power: goodbye.Power}
	for i := range share {
		m.Others = append(m.Others, wire.Recipient{Address: p.subscribers[(number*share+i)%count].to})
	}
	return m
}

// Advance sends the updates that are due, and returns when it is next needed.
func (p *Publisher) Advance() base.Time {
	if !p.Self.Joined || p.joinedAt > p.Self.Now {
		p.joinedAt = p.Self.Now
	}
	if len(p.subscribers) == 0 {
		return base.Never
	}
	p.followRelays()
	p.followSilences()
	p.startRound()
	for p.pending {
		if p.limiter.opensAt > p.Self.Now {
			return p.limiter.opensAt
		}
		p.send()
	}
	return p.repeatAt
}

// tellSparingly is for a change that is not urgent. Each subscriber is told once, and then in the late rounds until it asks.
func (p *Publisher) tellSparingly() {
	for i := range p.subscribers {
		p.subscribers[i].behind, p.subscribers[i].due = true, true
	}
	p.pending = true
	if int(p.repeats) >= len(repeatGaps) || p.repeatAt == base.Never {
		p.repeats = uint8(len(repeatGaps))
		p.repeatAt = p.Self.Now + p.Self.Jitter(p.repeatGap())
	}
}

// outOfTouch reports whether this gateway may have missed a neighbor's next run, as after a stall or a fade.
func (p *Publisher) outOfTouch() bool {
	return len(p.Table.Neighbors) > 0 && !p.Tenure.Holds(tenure.Recent)
}

func (p *Publisher) look() wire.Surroundings {
	seen := wire.Surroundings{Twin: p.Self.TwinAt()}
	for _, side := range base.BothSides {
		a := &seen.Sides[side]
		if gone := &p.departed[side]; gone.Boot != 0 && (p.Table.Neighbors.Find(gone.ID) != nil || p.outOfTouch()) {
			*gone = wire.Departure{}
		}
		a.Vouched, a.Departed = p.Tenure.Vouches(side), p.departed[side]
		if n := p.Table.Adjacent(side); n != nil {
			a.Pointer, a.Mark, a.Doubted = n.Pointer, bootMark(n.Boot, n.Twinned), n.Doubted()
		}
	}
	return seen
}

// startRound makes all subscribers due if the surroundings have changed, or it is time to repeat them.
func (p *Publisher) startRound() {
	switch seen := p.look(); {
	case seen != p.told || p.revised != p.toldRevised:
		p.told, p.toldRevised, p.repeats = seen, p.revised, 0
	case p.repeatAt <= p.Self.Now:
		p.repeats++
	default:
		return
	}
	for i := range p.subscribers {
		s := &p.subscribers[i]
		s.behind = s.behind || p.repeats == 0
		s.due = s.due || s.behind || int(p.repeats) <= len(repeatGaps)
	}
	p.pending, p.repeatAt = true, base.Never
	if gap := p.repeatGap(); gap > 0 {
		p.repeatAt = p.Self.Now + p.Self.Jitter(gap)
	}
}

// repeatGap is the time from this round to the next, or zero after the last.
func (p *Publisher) repeatGap() base.Time {
	switch late := int(p.repeats) - len(repeatGaps); {
	case late < 0:
		return repeatGaps[p.repeats]
	case late < lateRounds:
		return lateGap << late
	}
	return 0
}

func (p *Publisher) spread() wire.Span {
	spread := (p.Pacer.Takes(2*len(p.subscribers)) - 2*fewSubscribers*base.DefaultRound/base.DefaultBudget) / answersPerDatagram
	if p.Self.Round > base.DefaultRound {
		spread = max(spread, p.Self.Round) // even one answer may wait a round
	}
	return wire.SpanOf(spread)
}

func (p *Publisher) update(question *wire.Subscribe) wire.Update {
	m := wire.Update{From: p.Self.ID, Surroundings: p.look(), Spread: p.spread(), Narrow: narrowLink(p.Pacer), Capacity: capacity(p.Pacer), Nonce: question.Nonce, At: question.At, Run: p.run, Boot: p.Port.Boot()}
	m.Returns, m.Revised, m.Marks = p.returns, p.revised, p.MarksAt(question.At)
	m.Marks.Translated = m.Marks.Translated && question.Nonce != 0
	for _, side := range base.BothSides {
		if n := p.Table.Adjacent(side); n != nil && n.Doubted() && n.Probing() {
			m.Missed[side] = wire.SpanOf(p.Self.Now - n.Challenge().FirstAt + lateBy(n))
		} else if n != nil && !n.Doubted() {
			m.Missed[side] = p.missed(side, n.ID)
		}
	}
	m.Senior = p.Self.Joined && p.joinedAt < p.Self.Now-seniorAfter
	if question.Run != p.run {
		m.Profile = p.profile
	}
	return m
}

// detour returns a neighbor to pass news on. It is the farthest of a few, since those nearby tend to lie behind the same block.
func (p *Publisher) detour() netip.AddrPort {
	farthest := p.Table.Draw()
	for range detourDraws - 1 {
		if n := p.Table.Draw(); skipplus.Distance(n.ID, p.Self.ID) > skipplus.Distance(farthest.ID, p.Self.ID) {
			farthest = n
		}
	}
	return farthest.Address
}

// send sends one datagram, to a subscriber that is due and through it to some that want the same.
// It starts at a random one, so that no subscriber always has that work.
func (p *Publisher) send() {
	var m wire.Update
	var to netip.AddrPort
	others, room := (len(p.subscribers)-1)/directUpdates, 0
	p.pending = false
	start := p.Self.Random.IntN(len(p.subscribers))
	for turn := range p.subscribers {
		s := &p.subscribers[(start+turn)%len(p.subscribers)]
		recipient := wire.Recipient{Address: s.to, Nonce: s.question.Nonce}
		switch {
		case !s.due:
			continue
		case !to.IsValid():
			m, to = p.update(&s.question), s.to
			room = session.MaxMessageBytes - p.Port.SizeOf(&m) - len(p.profile) + len(m.Profile) - recipient.Bytes()
			if m.Nonce == 0 && p.repeats >= directRounds && len(p.Table.Neighbors) > 0 {
				to, m.Others, others = p.detour(), []wire.Recipient{recipient}, max(others+1, detourOthers)
			}
		case len(m.Others) >= others || room < recipient.Bytes() || s.question.At != m.At:
			p.pending = true
			continue
		default:
			m.Others, room = append(m.Others, recipient), room-recipient.Bytes()
			if s.question.Run != p.run {
				m.Profile = p.profile
			}
		}
		s.due, s.question = false, wire.Subscribe{}
	}
	if !to.IsValid() {
		return
	}
	p.limiter.post(p.Parts, to, &m)
	// A detour has two legs to be lost on, and the next comes much later.
	if m.Nonce == 0 && p.repeats == directRounds && len(p.subscribers) <= detourOthers && len(p.Table.Neighbors) > 0 && p.Pacer.Afford(1) {
		if other := p.detour(); other != to {
			p.limiter.post(p.Parts, other, &m)
		}
	}
}
