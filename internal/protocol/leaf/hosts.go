package leaf

import (
	"cmp"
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
	maxHosts = hostid.Sites * hostid.PerSite
	// checkSeedsEvery costs under 0.2 MB a month for each seed.
	checkSeedsEvery = time.Hour
)

// hosts are those that serve this leaf, in the order in which a host has listed them.
type hosts []host

type host struct {
	wire.Pointer
	// It has last answered from source, with this header.
	source netip.AddrPort
	last   wire.Header
	// It may take the leaf for running until leasedUntil, though it is not the holder.
	leasedUntil base.Time
}

// address prefers the one that has worked, as a seed's may where the listed one does not.
func (h *host) address() netip.AddrPort { return cmp.Or(h.source, h.Address) }

func (h *host) reach() wire.Pointer { return wire.Pointer{ID: h.ID, Address: h.address()} }

// noteLease is for each sign that a host has a lease, or may get one. It takes nil for a seed.
func (l *Leaf) noteLease(h *host) {
	until := l.self.Now + l.config.Keepalive + safety.Grace + safety.LongestRoundTrip
	if h != nil {
		h.leasedUntil = until
	} else {
		l.seedsLeasedUntil = until
	}
}

func (all hosts) find(id skipplus.ID) *host {
	for i := range all {
		if all[i].ID == id {
			return &all[i]
		}
	}
	return nil
}

func (all hosts) lastHeader(source netip.AddrPort) (wire.Header, bool) {
	for _, h := range all {
		if h.source == source {
			return h.last, true
		}
	}
	return wire.Header{}, false
}

// in returns the ids of one site, the best first.
func (all hosts) in(leaf skipplus.ID, site int) []skipplus.ID {
	ids := make([]skipplus.ID, len(all))
	for i, h := range all {
		ids[i] = h.ID
	}
	ranking := hostid.Rank(leaf, ids)
	return ranking.In(site)
}

// Hosts returns what to keep on disk.
func (l *Leaf) Hosts() []wire.Pointer {
	pointers := make([]wire.Pointer, len(l.hosts))
	for i, h := range l.hosts {
		pointers[i] = h.Pointer
	}
	return pointers
}

func (l *Leaf) learnHosts(pointers []wire.Pointer) {
	var next hosts
	for _, p := range pointers[:min(len(pointers), maxHosts)] {
		known := host{Pointer: p}
		if old := l.hosts.find(p.ID); old != nil && old.Pointer == p {
			known = *old
		}
		if hostid.Valid(p.ID) && base.Usable(p.Address) {
			next = append(next, known)
		}
	}
	// A new host's first list may lack the other site, which has named itself and answers.
	listed := next
	for _, h := range l.hosts {
		inSite := func(other host) bool { return hostid.Site(other.ID) == hostid.Site(h.ID) }
		if h.source.IsValid() && l.siteOf(h.ID).state != lost && !slices.ContainsFunc(listed, inSite) {
			next = append(next, h)
		}
	}
	changed := !slices.Equal(next, l.hosts)
	l.hosts = next
	if changed {
		l.config.Hosts = l.Hosts()
		l.driver.Notice(base.Event{Kind: base.EventHostsChanged})
	}
}

// knock tries the seeds while no site answers, at first quickly. Any host says who this leaf's are.
// It returns when it is next needed.
func (l *Leaf) knock() base.Time {
	now := l.self.Now
	if slices.ContainsFunc(l.sites[:], func(s site) bool { return s.state == held || s.state == trying }) {
		l.seedAt, l.seedTries = min(l.seedAt, now), 0
		return l.checkSeeds()
	}
	if now < l.seedAt {
		return l.seedAt
	}
	for _, seed := range l.config.Seeds {
		known := slices.ContainsFunc(l.hosts, func(h host) bool { return h.Address == seed })
		if seed.IsValid() && !known {
			l.config.Ways.Choose(seed, base.Time(l.seedTries)*time.Second, false)
			l.knockAt(wire.Pointer{Address: seed})
		}
	}
	l.seedAt = now + l.self.Jitter(min(time.Second<<min(l.seedTries/2, 5), safety.SlowTryEvery*4/5))
	l.seedTries = max(l.seedTries+1, l.seedTries)
	return l.seedAt
}

func (l *Leaf) knockAt(seed wire.Pointer) {
	eagerness := leafkey.IfNew
	if l.seedTries%describeEvery != 0 {
		eagerness = leafkey.Never
	}
	l.postInFull(seed, wire.Hold{Described: true, Unanswered: l.seedTries > quickSlowTries}, eagerness)
}

// checkSeeds tries them now and then while a site is missing. A stolen host, which can pass for only one site,
// may have taken the others off the list. It returns when it is next needed.
func (l *Leaf) checkSeeds() base.Time {
	now := l.self.Now
	if !slices.ContainsFunc(l.sites[:], func(s site) bool { return s.state == empty || s.state == lost }) {
		return l.askSeedsAboutHosts()
	}
	if now >= l.checkAt {
		l.checkAt = now + checkSeedsEvery
		l.knockAtUntried()
	}
	return l.checkAt
}

func (l *Leaf) knockAtUntried() {
	for _, seed := range l.untriedSeeds() {
		l.knockAt(wire.Pointer{Address: seed})
	}
}

// knockAtStrangers is for a site that has yet to answer this run. A seed that is no known host's address may be the way there.
func (l *Leaf) knockAtStrangers(s *site) {
	if slices.ContainsFunc(l.ranked(s), func(id skipplus.ID) bool { return l.hosts.find(id).source.IsValid() }) {
		return
	}
	for _, seed := range l.strangers() {
		l.knockAt(wire.Pointer{Address: seed})
	}
}

func (l *Leaf) strangers() []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(l.config.Seeds), func(seed netip.AddrPort) bool {
		return !seed.IsValid() || slices.ContainsFunc(l.hosts, func(h host) bool { return h.Address == seed || h.source == seed })
	})
}

func (l *Leaf) untriedSeeds() []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(l.config.Seeds), func(seed netip.AddrPort) bool { return !seed.IsValid() || l.isTried(seed) })
}

// isTried reports whether the host at an address gets keep-alives, or slow tries.
func (l *Leaf) isTried(address netip.AddrPort) bool {
	return slices.ContainsFunc(l.hosts, func(h host) bool {
		s := l.siteOf(h.ID)
		tried := s.holder == h.ID || s.state == lost && slices.Contains(l.ranked(s), h.ID)
		return tried && h.address() == address
	})
}

// heedsList reports whether a host may say who the leaf's hosts are. One that has been taken off the list may not.
func (l *Leaf) heedsList(from wire.Pointer) bool {
	return l.hosts.find(from.ID) != nil || slices.Contains(l.config.Seeds, from.Address) || !l.isHeld()
}
