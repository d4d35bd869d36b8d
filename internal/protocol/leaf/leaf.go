// Package leaf is the whole core of a gateway that can only call out, or pays for each byte.
// It has no table, and routes and
// witnesses for nobody. It keeps a lease at one host in each of two sites, answers their calls, and asks through them.
//
// It is a deterministic state machine, and is driven like a [gateway.Gateway]: one method at a time,
// with Advance after any batch of calls, and again no later than the time returned.
package leaf

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leafkey"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Config is all that a leaf knows when it starts. The driver validates it.
type Config struct {
	ID      skipplus.ID
	Network string
	// Keys are all accepted, and the first one seals. With Credentials, they are only for hosts that have none.
	Keys        []wire.Key
	Credentials *credential.Credentials
	// Seeds are addresses of hosts. Hosts is what Leaf.Hosts returned in an earlier run.
	Seeds []netip.AddrPort
	Hosts []wire.Pointer
	// Advertise, if valid, is the address that answers give.
	// Otherwise that is the machine's own, unless a NAT hides it.
	Advertise netip.AddrPort
	Machine   Machine
	// Ways is nil if the machine has only one to each host.
	Ways Ways
	Settings
	// Profile is returned, unread, with each found answer about this leaf.
	Profile []byte
	// Traits returns the rest of what an operator is told, with these warnings. It must not call the leaf.
	Traits func([]base.Warning) wire.Traits
	// Budget is the most datagrams sent in any stretch of time one Round long.
	Round  time.Duration
	Budget int
	// Entropy must be fresh and secret at each start.
	Entropy [32]byte
}

// Settings are those that only a leaf has.
type Settings struct {
	Keepalive time.Duration
	Plan      Plan
}

// Machine is the one that a leaf runs on. It must not call the leaf.
type Machine interface {
	// SourceFor returns the address from which it now sends to a host.
	SourceFor(host netip.AddrPort) netip.AddrPort
	// Reached is told of each answer from a host.
	Reached(host netip.AddrPort)
}

// Ways are a machine's uplinks and ports. It must not call the leaf.
type Ways interface {
	// Choose comes before each try of a host, with how long those before have gone unanswered.
	// With direct, its site has last seen the leaf with no NAT.
	Choose(host netip.AddrPort, unanswered base.Time, direct bool)
	// Taken says how the way now differs from what [Machine.SourceFor] gives. The usual uplink is not valid.
	Taken(host netip.AddrPort) (uplink netip.Addr, otherPort bool)
	// Answered is told of each datagram from a host.
	Answered(host netip.AddrPort)
}

// oneWay has nothing to choose.
type oneWay struct{}

func (oneWay) Choose(netip.AddrPort, base.Time, bool)  {}
func (oneWay) Taken(netip.AddrPort) (netip.Addr, bool) { return netip.Addr{}, false }
func (oneWay) Answered(netip.AddrPort)                 {}

// Driver carries out a leaf's decisions, as it does a gateway's. It must not call back into the leaf.
type Driver interface {
	Send(to netip.AddrPort, datagram []byte)
	Answer(search.Answer)
	Notice(base.Event)
}

// Leaf is one such gateway.
type Leaf struct {
	config  Config
	driver  Driver
	entropy rand.ChaCha8
	self    base.Self
	port    port
	hosts   hosts
	memory
	// check covers hosts and memory. All of that is soon learned again, so junk in any of it has the leaf begin anew.
	check   base.Check
	errands errands
	leaving bool
}

// memory is the state of the leases.
type memory struct {
	sites [hostid.Sites]site
	// phase is a time at which a keep-alive is due, at both sites. turn numbers the renewals.
	phase base.Time
	turn  uint8
	// The seeds are next tried at seedAt, and have been so many times since a host was held.
	seedAt    base.Time
	seedTries uint8
	// A seed that is no known host may take the leaf for running until seedsLeasedUntil.
	seedsLeasedUntil base.Time
	// checkAt is when they are next tried though a host holds the leaf.
	checkAt base.Time
	// askAt is when a seed is next asked whether its hosts are revoked. askedSeeds gives each its turn.
	askAt      base.Time
	askedSeeds uint8
	pairing    pairing
	// hurriedUntil is when it will have saved up for the times that it has spoken early.
	hurriedUntil base.Time
	// It began at startedAt, and last heard a host at heardAt.
	startedAt, heardAt base.Time
	// revoked: a host has shown that its certificate is. It then sends nothing more.
	revoked bool
	// located is its signature for an address.
	located location
}

// New returns a leaf that has sent nothing yet.
func New(now base.Time, config Config, driver Driver) *Leaf {
	l := &Leaf{config: config, driver: driver}
	if config.Ways == nil {
		l.config.Ways = oneWay{}
	}
	l.entropy.Seed(config.Entropy)
	l.self = base.NewSelf(now, config.ID, config.Network, config.Round, config.Budget, &l.entropy, driver.Notice)
	l.port = newPort(&l.self, config.Keys, driver.Send)
	l.makeBadge()
	l.errands.serial = l.self.Random.Uint32()
	l.forget()
	l.seal()
	return l
}

// forget goes back to what the leaf knew at its start.
func (l *Leaf) forget() {
	now, random := l.self.Now, &l.self.Random
	l.memory = memory{
		phase: now + base.Time(random.Int64N(int64(l.config.Keepalive))), turn: uint8(random.Uint32()), seedAt: now,
		checkAt: now, askAt: now + DefaultKeepalive, hurriedUntil: now, seedsLeasedUntil: now, startedAt: now, heardAt: now,
	}
	l.pairing.servedAt = now // It mostly will, and new terms would take a renewal in full.
	for i := range l.sites {
		l.sites[i].number = i
	}
	if l.hosts = nil; l.port.keys != nil {
		l.port.keys.Reset()
	}
	l.learnHosts(l.config.Hosts)
}

// enter begins each call that reads the state. One that changes it ends with seal.
func (l *Leaf) enter(now base.Time) {
	l.self.Now = now
	if l.check != l.sum() {
		l.forget()
		l.self.Audit()
		l.seal()
	}
	if keys := l.port.keys; keys != nil && keys.Boot() != l.port.header.Boot {
		l.makeBadge()
		l.seal()
	}
}

func (l *Leaf) seal() { l.check = l.sum() }

func (l *Leaf) sum() base.Check {
	sum := base.CheckOf(l.memory)
	if l.port.keys != nil {
		sum += l.port.keys.Sum()
	}
	for _, h := range l.hosts {
		sum = 31*sum + base.CheckOf(h)
	}
	return sum
}

// Receive takes in one datagram. It may overwrite the bytes, and does not keep them.
func (l *Leaf) Receive(now base.Time, source netip.AddrPort, datagram []byte) {
	l.enter(now)
	defer l.seal()
	source = base.Unmapped(source)
	if len(datagram) == wire.TockBytes {
		l.onTock(source, datagram)
		return
	}
	opened, message := l.port.open(source, datagram, l.hosts.lastHeader)
	header := opened.Header
	if l.leaving || l.revoked || !hostid.Valid(header.Sender) {
		return
	}
	sender := wire.Pointer{ID: header.Sender, Address: source}
	if message == nil {
		l.onGreeting(sender, opened)
		return
	}
	if held, ok := message.(*wire.Held); ok && len(held.Hosts) > 0 && l.heedsList(sender) {
		l.learnHosts(held.Hosts)
	}
	from := l.hosts.find(header.Sender)
	if from == nil {
		// A new host lists the leaf, and has it called, before it names itself.
		if ring, ok := message.(*wire.Ring); ok {
			l.port.post(sender, &wire.Rung{Stamp: ring.Stamp}, true)
		}
		return
	}
	restarted := from.last.Boot != header.Boot
	from.source, from.last = source, header
	l.noteReached(source)
	switch m := message.(type) {
	case *wire.Held:
		l.noteLease(from)
		if m.Stamp != 0 {
			l.port.post(from.reach(), &wire.Rung{Stamp: m.Stamp}, true)
		}
		s := l.siteOf(from.ID)
		awaited := s.state == trying
		if l.onHeld(from.ID, m); awaited && s.state == held {
			l.noteAddress(s, m.Direct)
		}
	case *wire.Ring:
		l.port.post(from.reach(), &wire.Rung{Stamp: m.Stamp}, true)
		l.onRing(l.siteOf(from.ID), restarted && l.siteOf(from.ID).holder == from.ID)
		if s := l.siteOf(from.ID); m.OtherSiteBack {
			l.noteCover(s, s.covers, false)
		}
	case *wire.Outcome:
		l.onOutcome(from.ID, m)
	}
}

func (l *Leaf) noteReached(host netip.AddrPort) {
	l.errands.unanswered, l.heardAt = 0, l.self.Now
	l.config.Machine.Reached(host)
	l.config.Ways.Answered(host)
}

// Advance does the work that is due, sends what the budget allows, and returns when to call it next.
func (l *Leaf) Advance(now base.Time) base.Time {
	l.enter(now)
	defer l.seal()
	next := now + l.config.Keepalive
	if l.revoked {
		next = min(next, l.runErrands())
	} else if !l.leaving {
		for i := range l.sites {
			l.review(&l.sites[i])
		}
		l.chooseWays()
		l.tryPaired()
		for i := range l.sites {
			next = min(next, l.tend(&l.sites[i]))
		}
		l.reviewJoin()
		next = min(next, l.knock(), l.runErrands())
	}
	return max(min(next, l.port.flush()), now+time.Millisecond)
}

// reviewJoin acknowledges the leaf once the members know of it, one site holds it, and the
// other does too or has had its time.
func (l *Leaf) reviewJoin() {
	waits := slices.ContainsFunc(l.sites[:], func(s site) bool { return s.state == trying && !s.tested || s.enlisting })
	listed := slices.ContainsFunc(l.sites[:], func(s site) bool { return s.state == held && s.listed })
	if !l.self.Joined && listed && !waits {
		l.self.Joined = true
		l.driver.Notice(base.Event{Kind: base.EventJoined})
	}
}

func (l *Leaf) isHeld() bool {
	return slices.ContainsFunc(l.sites[:], func(s site) bool { return s.state == held })
}

// Reconnect has the leaf speak at once, since its way to the hosts has just returned or changed.
// A link that keeps doing that is left to the usual tries.
func (l *Leaf) Reconnect(now base.Time) {
	l.enter(now)
	defer l.seal()
	if !l.mayHurry() {
		return
	}
	l.seedAt = now
	for i := range l.sites {
		if s := &l.sites[i]; s.state == held {
			l.restate(s)
		} else {
			s.hurry(now)
		}
	}
}

// restateAll tells the hosts at once of a change in the leaf itself.
func (l *Leaf) restateAll(now base.Time) {
	l.enter(now)
	defer l.seal()
	l.seedAt = now
	for i := range l.sites {
		l.restate(&l.sites[i])
	}
}

// Renew goes on under a new boot number, with fresh entropy. Call it first if this memory may be a copy, as of a resumed snapshot.
func (l *Leaf) Renew(now base.Time, entropy [32]byte) {
	l.entropy.Seed(entropy)
	l.port.renew()
	l.restateAll(now)
}

// SetSeeds replaces Config.Seeds.
func (l *Leaf) SetSeeds(now base.Time, seeds []netip.AddrPort) {
	l.enter(now)
	defer l.seal()
	l.config.Seeds, l.seedAt = seeds, now
}

// SetProfile replaces Config.Profile, and tells the hosts at once. They then get its traits too.
func (l *Leaf) SetProfile(now base.Time, profile []byte) {
	l.config.Profile = profile
	l.restateAll(now)
}

// TryCredentials is [leafkey.Hosts.Try] at the hosts that hold the leaf. It must have credentials.
func (l *Leaf) TryCredentials(now base.Time, next *credential.Credentials) leafkey.Fit {
	l.enter(now)
	var holders []wire.Pointer
	for _, s := range l.sites {
		if holder := l.hosts.find(s.holder); holder != nil && s.state != lost && !l.leaving {
			holders = append(holders, holder.reach())
		}
	}
	return l.port.keys.Try(next, holders)
}

// SetCredentials replaces Config.Credentials. The run goes on, with a new badge.
func (l *Leaf) SetCredentials(now base.Time, own *credential.Credentials) {
	l.enter(now)
	l.revoked = l.revoked && own.Number == l.config.Credentials.Number
	l.config.Credentials, l.located = own, location{}
	last := l.port.keys
	l.makeBadge()
	l.port.keys.Succeed(last)
	l.seal()
	l.restateAll(now)
}

// SetKeys replaces Config.Keys.
func (l *Leaf) SetKeys(keys []wire.Key) { l.port.setKeys(keys) }

// Leave ends all requests and starts saying goodbye. Keep driving the leaf until Left.
func (l *Leaf) Leave(now base.Time) { l.leave(now, false) }

// LastGasp is Leave for a leaf whose power is failing. If the power holds, the driver starts a new leaf.
func (l *Leaf) LastGasp(now base.Time) { l.leave(now, true) }

// leave tells each holder twice, and then any other host that may have a lease, since a new watch asks only one.
// For a lookup, any one that arrives cancels this run's leases at all hosts.
func (l *Leaf) leave(now base.Time, power bool) {
	l.enter(now)
	if l.leaving {
		return
	}
	l.leaving, l.port.waiting = true, nil
	l.endErrands()
	goodbye := wire.Hold{Goodbye: true, Power: power}
	for range 2 {
		for _, s := range l.sites {
			if holder := l.hosts.find(s.holder); holder != nil {
				l.port.post(holder.reach(), &goodbye, false)
			}
		}
	}
	for _, h := range l.hosts {
		if now < h.leasedUntil && h.ID != l.siteOf(h.ID).holder {
			l.port.post(h.reach(), &goodbye, false)
		}
	}
	if now < l.seedsLeasedUntil {
		for _, seed := range l.strangers() {
			l.port.post(wire.Pointer{Address: seed}, &goodbye, false)
		}
	}
}

// Left reports whether the goodbyes are out.
func (l *Leaf) Left() bool { return l.leaving && len(l.port.waiting) == 0 }
