package leaf

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leafkey"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Tries are tryGap apart, and half that from hurryAfter on.
	// From the wideTry, counting from 0, each goes to all hosts of the site.
	tryGap, hurryAfter, wideTry = time.Second, 5 * time.Second, 2
	// The other site is told of a renewal that has failed for warnAfter, so that word gets round before the lease lapses.
	warnAfter = safety.Grace - 5*time.Second
	// quickSlowTries go to the holder as a site is lost, in case only its answers were.
	quickSlowTries = 3
	// Slow tries may go on for days, so only one in describeEvery has the profile.
	// It is prime, so each host has its turn.
	describeEvery = 7
	// An answer may still come for the last recentTurns renewals.
	recentTurns = 8
	// A new address is worth an early renewal only if the last has held for settlesAfter, which keeps that to a fifth of all.
	settlesAfter = 5
	// longestBetterGap is what the time between tries of a better host grows to.
	longestBetterGap = 15 * time.Minute
)

type state uint8

const (
	// empty: the site has no host.
	empty state = iota
	// trying: a renewal is under way. held: the last was answered. lost: it was not, for the whole grace.
	trying
	held
	lost
)

// site is the lease in one.
type site struct {
	number int
	state  state
	holder skipplus.ID
	// The last renewal has this turn, and began at since. It has had so many tries.
	turn  uint8
	since base.Time
	tries int
	// dueAt is when the next try or renewal is.
	dueAt base.Time
	// failing: that has gone on for warnAfter, or the site is lost.
	failing bool
	// tested: some renewal of this run has ended, one way or the other.
	tested bool
	// listed: the holder has said that every member knows of this leaf. enlisting: it has said that some may not.
	listed, enlisting bool
	// full: the holder has said that the list has no room for it.
	full bool
	// cutOff: it has said that it cannot tell the members of this leaf. uncallable: or that its calls are lost.
	cutOff, uncallable bool
	// covers and otherOff are as it has last said.
	covers, otherOff bool
	// direct, if valid, is the leaf's own address, from which the holder has seen it come. hidden: it has seen another.
	direct netip.AddrPort
	hidden bool
	// member, if valid, is where the holder has found a member with this leaf's id.
	member netip.AddrPort
	// told are the terms that the holder has confirmed, and telling those of the renewal under way.
	told, telling wire.Terms
	// toldTraits and tellingTraits are the sums of the traits and of whom the leaf has met, likewise.
	toldTraits, tellingTraits uint32
	// moves counts the keep-alives in a row that came from a new address.
	// unsettled counts down those from the same one since then.
	moves, unsettled uint8
	roundTrip        base.Time
	// better: the holder has named a better host, which is next tried at betterAt.
	better              bool
	betterAt, betterGap base.Time
}

func (l *Leaf) siteOf(host skipplus.ID) *site { return &l.sites[hostid.Site(host)] }

func (l *Leaf) other(s *site) *site { return &l.sites[(s.number+1)%hostid.Sites] }

func (l *Leaf) ranked(s *site) []skipplus.ID { return l.hosts.in(l.self.ID, s.number) }

// terms are for a datagram to this address.
func (l *Leaf) terms(to netip.AddrPort) wire.Terms {
	terms := wire.Terms{
		Seconds: uint16((l.config.Keepalive + time.Second - 1) / time.Second), Hosts: wire.DigestOfHosts(l.Hosts()),
		Address: l.config.Advertise, Advertised: l.config.Advertise.IsValid(),
		CallEveryMs: uint32(min(l.callEvery()/time.Millisecond, math.MaxUint32)),
	}
	if !terms.Advertised {
		uplink, otherPort := l.config.Ways.Taken(to)
		if terms.Address, terms.OtherPort = l.config.Machine.SourceFor(to), otherPort; uplink.IsValid() {
			terms.Address = netip.AddrPortFrom(uplink, terms.Address.Port())
		}
		// Answers are to have the address whichever site gives them.
		terms.Advertised = slices.ContainsFunc(l.sites[:], func(s site) bool {
			holder := l.hosts.find(s.holder)
			return s.hidden && holder != nil && holder.address() == to && l.other(&s).direct == terms.Address
		}) && terms.Address.IsValid()
	}
	return terms
}

// chooseWays comes before the terms of the holders' tries are taken, which have the way's address.
func (l *Leaf) chooseWays() {
	for i := range l.sites {
		if s := &l.sites[i]; s.state == trying && l.self.Now >= s.dueAt {
			l.config.Ways.Choose(l.hosts.find(s.holder).address(), l.self.Now-s.since, s.direct.IsValid())
		}
	}
}

// hurry makes the next try at once and in full. A lost site gets a few.
func (s *site) hurry(now base.Time) {
	if s.told, s.dueAt = (wire.Terms{}), now; s.state == lost {
		s.tries = 0
	}
}

// review moves a site to the state that the time and the hosts call for.
func (l *Leaf) review(s *site) {
	now, ranked := l.self.Now, l.ranked(s)
	switch {
	case len(ranked) == 0:
		*s = site{number: s.number}
	case !slices.Contains(ranked, s.holder):
		s.holder, s.told = ranked[0], wire.Terms{}
		l.renew(s)
	case s.state == held && now >= s.dueAt:
		l.renew(s)
	case s.state == trying && now-s.since >= safety.Grace && s.tries > wideTry:
		l.lose(s)
	case s.state == trying && now-s.since >= warnAfter && !s.failing:
		s.failing = true
		if other := l.other(s); other.state == held {
			l.renew(other)
		}
	}
}

// renew begins the tries for a lease.
func (l *Leaf) renew(s *site) {
	l.turn = l.turn%math.MaxUint8 + 1 // seeds are tried with zero
	s.state, s.turn, s.since, s.tries, s.dueAt = trying, l.turn, l.self.Now, 0, l.self.Now
}

// onRing renews at a site that is back, or whose holder has restarted and so has no lease.
func (l *Leaf) onRing(s *site, forgotten bool) {
	if s.state == lost || s.state == held && forgotten {
		l.restate(s)
	}
}

// restate renews in full, for a holder that may know nothing of this run.
func (l *Leaf) restate(s *site) {
	s.told = wire.Terms{}
	l.renew(s)
}

// lose goes on slowly.
func (l *Leaf) lose(s *site) {
	s.state, s.tries, s.dueAt, s.told, s.tested = lost, 0, l.self.Now, wire.Terms{}, true
	s.enlisting, s.member = false, netip.AddrPort{}
	l.checkAt = l.self.Now + l.scatter(checkSeedsEvery) // All leaves may have lost it at once.
	for _, id := range l.ranked(s) {
		l.port.allowKeyFile(id)
	}
	switch other := l.other(s); {
	case other.state == held && !s.failing:
		l.renew(other)
	case other.state == lost:
		other.dueAt = min(other.dueAt, l.self.Now+strandedGap)
	}
	s.failing = true
}

// tend sends what a site is due, and returns when it is next needed.
func (l *Leaf) tend(s *site) base.Time {
	now := l.self.Now
	switch {
	case s.state == empty:
		return base.Never
	case now < s.dueAt:
	case s.state == trying:
		l.try(s)
		gap := s.gapAfter(now)
		if s.tries == wideTry { // Leaves that have started together would otherwise overrun a host with each try.
			gap = l.scatter(gap)
		}
		s.tries, s.dueAt = s.tries+1, now+gap
	case s.state == lost:
		l.trySlowly(s)
	}
	return s.dueAt
}

// scatter returns any time up to a gap.
func (l *Leaf) scatter(gap base.Time) base.Time {
	return base.Time(l.self.Random.Int64N(int64(gap))) + 1
}

func (s *site) gapAfter(now base.Time) base.Time {
	switch {
	case s.tries == 0:
		return min(max(s.roundTrip*5/4, tryGap), safety.LongestRoundTrip+tryGap/4)
	case now-s.since < hurryAfter:
		return tryGap
	}
	return tryGap / 2
}

// mayTick takes the terms for a try, and reports whether that has nothing new to say.
func (l *Leaf) mayTick(s *site) bool {
	s.telling, s.tellingTraits = l.terms(l.hosts.find(s.holder).address()), l.traitsSum()
	asBefore := s.telling == s.told && s.tellingTraits == s.toldTraits
	return asBefore && l.self.Joined && !l.other(s).failing
}

// try sends the least that is likely to do: at first a tick, unless there is something new to say.
func (l *Leaf) try(s *site) {
	holder, ranked := l.hosts.find(s.holder), l.ranked(s)
	full, eagerness := l.fullHold(s), leafkey.IfNew
	if s.tries == wideTry {
		eagerness = leafkey.Always
	}
	ticks := l.mayTick(s)
	asBefore := s.tries == 0 && s.telling == s.told
	switch {
	case asBefore && ticks:
		l.port.postTick(holder.reach(), s.turn, false)
	case asBefore && s.tellingTraits != s.toldTraits:
		l.port.post(holder.reach(), &wire.Hold{Turn: full.Turn, Alone: full.Alone, Traits: l.traits(), Met: l.met()}, false)
	case asBefore:
		l.port.post(holder.reach(), &wire.Hold{Turn: full.Turn, Alone: full.Alone}, false)
	case s.tries < wideTry:
		l.postInFull(holder.reach(), full, eagerness)
	default:
		for _, id := range ranked {
			l.tryEachAddress(s, l.hosts.find(id), full, eagerness)
		}
	}
	if s.tries == wideTry {
		l.knockAtStrangers(s)
	}
	if s.tries == 0 && s.better && s.holder != ranked[0] && l.self.Now >= s.betterAt {
		s.betterGap = min(max(2*s.betterGap, l.config.Keepalive), longestBetterGap)
		s.betterAt = l.self.Now + s.betterGap - tryGap
		l.postInFull(l.hosts.find(ranked[0]).reach(), full, eagerness)
	}
}

// fullHold is a try in the site's present state, but for the terms and the profile.
func (l *Leaf) fullHold(s *site) wire.Hold {
	hold, other := wire.Hold{Turn: s.turn, Described: true, Slow: s.state == lost}, l.other(s)
	if hold.Alone = other.failing; hold.Slow {
		hold.Alone = other.state == lost || other.state == empty
	}
	return hold
}

// trySlowly tries each host in turn, or all at once if the leaf has no other site and has yet to slow down.
func (l *Leaf) trySlowly(s *site) {
	hosts, hold := l.ranked(s), l.fullHold(s)
	gap := l.slowGap(s, hold.Alone)
	switch {
	case s.tries < quickSlowTries:
		hosts, gap = []skipplus.ID{s.holder}, tryGap
	case !hold.Alone || gap == safety.SlowTryEvery:
		hosts = hosts[s.tries%len(hosts):][:1]
	}
	if s.tries == quickSlowTries {
		gap = l.scatter(gap)
	}
	eagerness := leafkey.Always
	if s.tries%describeEvery != 0 {
		hold.Described, eagerness = len(l.config.Profile) == 0, leafkey.Never
	}
	for _, id := range hosts {
		l.tryEachAddress(s, l.hosts.find(id), hold, eagerness)
	}
	if s.tries%describeEvery == 0 && !hold.Alone {
		l.knockAtStrangers(s)
	}
	s.tries, s.dueAt = s.tries+1, l.self.Now+gap
}

// tryEachAddress tries a host where it is listed, and where it last answered, as a seed's address may where that does not.
func (l *Leaf) tryEachAddress(s *site, h *host, hold wire.Hold, eagerness leafkey.Eagerness) {
	for _, address := range slices.Compact([]netip.AddrPort{h.Address, h.address()}) {
		if chosen := s.state == trying && h.ID == s.holder && address == h.address(); !chosen {
			l.config.Ways.Choose(address, l.self.Now-s.since, s.direct.IsValid())
		}
		l.postInFull(wire.Pointer{ID: h.ID, Address: address}, hold, eagerness)
	}
}

// postInFull adds the terms, and the profile and traits if the Hold is to have those.
// With certificates, a greeting may go first.
func (l *Leaf) postInFull(to wire.Pointer, hold wire.Hold, eagerness leafkey.Eagerness) {
	hold.Terms = l.terms(to.Address)
	if hold.Described {
		hold.Profile = l.config.Profile
	}
	if hold.Described && !hold.Slow {
		hold.Traits, hold.Met = l.traits(), l.met()
	}
	if l.port.keys != nil {
		l.port.keys.Greet(to, eagerness)
		if eagerness != leafkey.Never {
			hold.Located = l.signFor(hold.Terms.Address)
		}
	}
	l.noteLease(l.hosts.find(to.ID))
	l.port.post(to, &hold, false)
}

func (l *Leaf) onHeld(from skipplus.ID, m *wire.Held) {
	s := l.siteOf(from)
	ranked := l.ranked(s)
	// The holder has taken a late datagram of an earlier run for a new run, and no longer knows this one.
	if foreign := m.Turn != 0 && l.turn-m.Turn > recentTurns; foreign && m.Stamp != 0 && s.state == held && from == s.holder {
		l.restate(s)
	}
	if m.Turn != s.turn || s.state == empty || !slices.Contains(ranked, from) {
		return
	}
	switch s.state {
	case lost:
		// The slow lease would keep a death from being known.
		s.holder = from
		l.renew(s)
	case trying:
		l.settle(s, from, m)
	default:
		if slices.Index(ranked, from) < slices.Index(ranked, s.holder) {
			s.holder, s.better = from, m.Better
		}
	}
}

// noteAddress takes in whether a holder has seen the leaf come from its own address. Either site may then need new terms.
func (l *Leaf) noteAddress(s *site, direct bool) {
	if s.direct, s.hidden = (netip.AddrPort{}), !direct; direct {
		s.direct = s.told.Address
	}
	for i := range l.sites {
		s := &l.sites[i]
		holder := l.hosts.find(s.holder)
		if s.state == held && holder != nil && l.terms(holder.address()).Advertised != s.told.Advertised {
			s.dueAt = l.self.Now
		}
	}
}

// settle ends a renewal. The lease runs from no sooner than that began, so the next is at the first phase after then.
func (l *Leaf) settle(s *site, holder skipplus.ID, m *wire.Held) {
	now, period := l.self.Now, l.config.Keepalive
	// After a repeat this is too long if a try was lost, which the next renewal sets right.
	s.roundTrip = now - s.since
	if s.tries > 1 && s.roundTrip > safety.LongestRoundTrip+tryGap/4 {
		s.roundTrip = 0
	}
	s.state, s.holder, s.told, s.tested, s.better = held, holder, s.telling, true, m.Better
	s.failing, s.toldTraits = false, s.tellingTraits
	l.prepareFellows(s)
	s.dueAt = s.since + period - ((s.since-l.phase)%period+period)%period
	s.listed, s.enlisting, s.member = !m.Unlisted, m.Enlisting, m.Member
	l.noteCover(s, m.Covers, m.OtherSiteOff)
	s.full, s.cutOff, s.uncallable = m.Full, m.CutOff, m.Uncallable
	if !l.self.Joined && m.Unlisted && !m.Member.IsValid() && !m.Full {
		s.dueAt = min(s.dueAt, now+l.unlistedGap())
	}
	// A host that fails just after it has learned where the leaf is may have no record of that, and so could not call.
	if m.Stamp != 0 || m.Moved && s.unsettled == 0 {
		s.dueAt = min(s.dueAt, now+DefaultKeepalive)
	}
	if !l.self.Joined && l.other(s).state == empty { // That site may be just as new as this one.
		s.dueAt = min(s.dueAt, now+DefaultKeepalive)
	}
	if m.Moved {
		s.moves, s.unsettled = min(s.moves+1, hostid.ShortBinding), settlesAfter
	} else {
		s.moves, s.unsettled = 0, max(s.unsettled, 1)-1
	}
	if !m.Better {
		s.betterGap = 0
	}
}
