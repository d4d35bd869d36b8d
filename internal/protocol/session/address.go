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

// ownAddress is where peers reach this gateway. It is learned from them, since it can change unannounced.
type ownAddress struct {
	current, previous netip.AddrPort
	changedAt         base.Time
	// pinned: peers are told to use current, whatever address a datagram leaves from.
	pinned bool
	// reachedAt is when a datagram last came over the IP version of current.
	reachedAt base.Time
}

// mustBeStated reports whether a datagram to this peer would seem to come from another address.
// An address of the other IP version is stated only while that is in use: no peer could answer to a wrong one, and so correct it.
func (own *ownAddress) mustBeStated(now base.Time, to netip.AddrPort) bool {
	if base.Local(to) && base.Routable(own.current) {
		return true
	}
	if base.Local(own.current) && !base.Local(to) {
		return false // the answer would never leave the peer's machine
	}
	return own.pinned || base.Usable(own.current) && !own.sameVersion(to) && (now-own.reachedAt).Abs() < reachedWithin
}

func (own *ownAddress) sameVersion(other netip.AddrPort) bool {
	return own.current.Addr().Is4() == other.Addr().Is4()
}

func (own *ownAddress) heardFrom(now base.Time, source netip.AddrPort) {
	if own.sameVersion(source) {
		own.reachedAt = now
	}
}

// Address returns where peers reach this gateway, as far as it knows.
func (p *Port) Address() netip.AddrPort { return p.address.current }

// Disowns reports whether an address that reaches this gateway must not be given as its own.
func (p *Port) Disowns(address netip.AddrPort) bool {
	return base.Local(address) && base.Routable(p.address.current)
}

// LearnAddress notes where a peer has just reached this gateway, and reports whether that is news.
func (p *Port) LearnAddress(address netip.AddrPort) bool {
	own := &p.address
	// Every machine has loopback as a second address, and any other is better.
	better := base.Local(own.current) && base.Routable(address) && !p.advertise.IsValid()
	if address == own.current || own.pinned && !better || p.Disowns(address) || !base.Usable(address) {
		return false
	}
	// Reached at two addresses in turn, it has both, and its peers must agree on one.
	own.pinned = !better && address == own.previous && (p.self.Now-own.changedAt).Abs() < pinWithin
	own.previous, own.current, own.changedAt = own.current, address, p.self.Now
	return true
}

// StatesAddress reports whether a datagram to this peer says where it is from, which may be wrong.
func (p *Port) StatesAddress(to netip.AddrPort) bool {
	return p.advertise.IsValid() || p.address.mustBeStated(p.self.Now, to)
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

// ForgetAddress goes back to the address of the start.
func (p *Port) ForgetAddress() {
	p.address = ownAddress{current: p.listen}
	p.UnpinAddress()
}

// Audit restores the advertised address, and pulls the timers back into their range.
func (p *Port) Audit() {
	p.auditPaths()
	p.mayProtestAt = min(p.mayProtestAt, p.self.Now+protestEvery)
	if p.advertise.IsValid() {
		p.UnpinAddress()
	}
}
