package session

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// pinWithin is how soon an address must come back to be taken for a second one.
	pinWithin = time.Minute
	// reachedWithin is several times the period at which the adjacent neighbors are heard.
	reachedWithin = 8 * time.Second
)

// ownAddress is where peers reach this gateway. They choose it among the machine's, since it can change unannounced.
type ownAddress struct {
	current, previous netip.AddrPort
	changedAt         base.Time
	// pinned: peers are told to use current, whatever address a datagram leaves from.
	pinned bool
	// reachedAt is when a datagram last came from beyond, over the IP version of current.
	reachedAt base.Time
}

func (own *ownAddress) sameVersion(other netip.AddrPort) bool {
	return own.current.Addr().Is4() == other.Addr().Is4()
}

// noteUse takes a datagram as a sign that its IP version works. One from this machine or a side link arrives even when no other does.
func (p *Port) noteUse(source netip.AddrPort, opened bool) {
	own := &p.address
	if base.Routable(own.current) && !p.Beyond(source) {
		return
	}
	if own.sameVersion(source) {
		own.reachedAt = p.self.Now
	}
	if last := &p.reach.lastSource[versionOf(source)]; opened {
		last.source, last.at = source, p.self.Now
	}
}

// Address returns where peers reach this gateway, as far as it knows.
func (p *Port) Address() netip.AddrPort { return p.address.current }

// Disowns reports whether an address that reaches this gateway must not be given as its own.
func (p *Port) Disowns(address netip.AddrPort) bool {
	if p.advertise.IsValid() {
		return address != p.advertise
	}
	return !p.owns(address) || p.onSideLink(address)
}

// Corrects reports whether an address at which a mere caller has reached this gateway must be taken in. The caller may be
// unable to use the present one, or know this gateway by a translation, and so never be proved.
func (p *Port) Corrects(address netip.AddrPort) bool {
	own := p.address.current
	return base.Usable(address) && (!p.owns(address) || base.Usable(own) && p.wider(address, own))
}

// LearnAddress notes where a peer has just reached this gateway, and reports whether that is news.
func (p *Port) LearnAddress(address netip.AddrPort) bool {
	own := &p.address
	if !base.Usable(address) || p.advertise.IsValid() || address == own.previous && !p.owns(address) {
		return false
	}
	misnamed := p.misnamedBy(p.sender.Address)
	if p.noteNamed(address); address == own.current || !p.owns(address) {
		return !misnamed && p.misnamedBy(p.sender.Address)
	}
	if !base.Usable(own.current) {
		address = p.widened(address)
	}
	better := p.wider(address, own.current) || base.Usable(own.current) && !p.owns(own.current)
	if base.Routable(own.current) && !own.sameVersion(address) && !p.onSideLink(address) && !better {
		// A gateway of this machine reaches it by a version that no other does, and must not hold it there.
		if p.sender.Source.Addr() == address.Addr() {
			return false
		}
		better = own.pinned && !p.reached()
	}
	if !better && (own.pinned || p.onSideLink(address)) {
		return false
	}
	// Reached at two addresses in turn, it has both, and its peers must agree on one.
	own.pinned = !better && address == own.previous && (p.self.Now-own.changedAt).Abs() < pinWithin
	own.previous, own.current, own.changedAt = own.current, address, p.self.Now
	return true
}

// StatesAddress reports whether a datagram to this peer says that it is from this gateway's address, which may be wrong.
// An address of the other IP version is stated only while that is in use: no peer could answer to a wrong one, and so correct it.
func (p *Port) StatesAddress(to netip.AddrPort) bool {
	own := &p.address
	switch {
	case p.advertise.IsValid() || p.onSideLink(to):
		return true
	case base.Local(own.current) && !base.Local(to):
		return false // the answer would never leave the peer's machine
	}
	if base.Usable(own.current) && !own.sameVersion(to) {
		return p.reached() && !p.mayBeOnlyALAN(to) || own.pinned && !base.Routable(own.current)
	}
	return own.pinned
}

// reached reports whether the IP version of this gateway's address is known to work.
func (p *Port) reached() bool { return (p.self.Now - p.address.reachedAt).Abs() < reachedWithin }

// inUse reports whether an address is of the other IP version than a peer's, and the one from which the machine answers another that has just been heard.
// Whatever is remembered of it could be junk, and an alias would keep that alive.
func (p *Port) inUse(address, peer netip.AddrPort) bool {
	other := p.reach.lastSource[versionOf(address)]
	fresh := (p.self.Now - other.at).Abs() < reachedWithin
	return versionOf(address) != versionOf(peer) && fresh && base.Usable(other.source) && p.machine.SourceFor(other.source) == address
}

// versionOf returns 0 for IPv4, and 1 for IPv6.
func versionOf(address netip.AddrPort) int {
	if address.Addr().Is4() {
		return 0
	}
	return 1
}

// stated returns where a datagram to this peer says that it is from. That is not valid if it does not say.
func (p *Port) stated(to netip.AddrPort) netip.AddrPort {
	if p.StatesAddress(to) {
		return p.address.current
	}
	if p.misnamedBy(to) {
		if source := p.machine.SourceFor(to); base.Usable(source) {
			return source
		}
	}
	return netip.AddrPort{}
}

// ReviewAddress gives up an address that the machine no longer has.
func (p *Port) ReviewAddress() {
	if gone := p.address.current; base.Usable(gone) && !p.advertise.IsValid() && !p.owns(gone) {
		p.address = ownAddress{current: p.listen, previous: gone, changedAt: base.LongAgo}
	}
}

// PinAddress has peers use the present address, whatever address a datagram leaves from.
func (p *Port) PinAddress() { p.address.pinned = p.address.pinned || base.Routable(p.address.current) }

// UnpinAddress gives up a pinned address, when nobody answers to it.
func (p *Port) UnpinAddress() {
	p.address.pinned = false
	if p.advertise.IsValid() {
		p.address = ownAddress{current: p.advertise, pinned: true}
	}
}

// ForgetAddress goes back to the address of the start, and to the peers' own.
func (p *Port) ForgetAddress() {
	p.address, p.aliases = ownAddress{current: p.listen}, nil
	p.UnpinAddress()
}

// Audit restores the advertised address, and pulls the timers back into their range.
func (p *Port) Audit() {
	p.sender = Sender{} // What the audit learns is no new word of that one's.
	p.auditPaths()
	p.auditAliases()
	p.ReviewAddress()
	p.mayProtestAt = min(p.mayProtestAt, p.self.Now+protestEvery)
	if p.advertise.IsValid() {
		p.UnpinAddress()
	}
}
