package session

import (
	"cmp"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// enoughReturns is how many tests must come back by one IP version, and none by the other, to show that the other has failed.
const enoughReturns = 3

// VersionsFor returns this gateway's address and the machine's own of the other IP version, if a peer is reached by that other version.
// A Sync that the peer is asked to pass to each tests them.
func (p *Port) VersionsFor(peer netip.AddrPort) []netip.AddrPort {
	own, other := p.address.current, p.machine.SourceFor(peer)
	if p.advertise.IsValid() || !base.Routable(own) || !base.Routable(other) || p.address.sameVersion(other) || p.machine.Owns(peer) || p.Disowns(other) {
		return nil
	}
	return []netip.AddrPort{own, other}
}

// LeaveFailedVersion moves to an address of the other IP version, if only that one's tests have come back. It reports whether it has.
func (p *Port) LeaveFailedVersion(other netip.AddrPort) bool {
	own, returns := p.address.current, p.reach.returns.Get()
	if returns[versionOf(own)] > 0 || returns[versionOf(other)] < enoughReturns {
		return false
	}
	p.address = ownAddress{current: other, previous: own, changedAt: p.self.Now, pinned: true, reachedAt: p.self.Now}
	p.ForgetVersionTests()
	return true
}

// testsAfterFall are an audit apart. They allow for the loss of some.
const testsAfterFall = 2 * enoughReturns

// fall is how many gateways were last in reach, and how many tests are left since that has fallen.
type fall struct {
	reach     int
	testsLeft uint8
}

// ReachHasFallen is told how many are in reach, of how many. It reports whether the versions are to be tested for a recent fall.
func (p *Port) ReachHasFallen(reach, fleet int) bool {
	last := p.reach.fall.Get()
	next := fall{reach, max(last.testsLeft, 1) - 1}
	if reach < cmp.Or(last.reach, fleet) {
		next.testsLeft = testsAfterFall
		p.ForgetVersionTests() // What came back before says nothing now.
	}
	p.reach.fall.Set(next)
	return next.testsLeft > 0
}

// ForgetVersionTests begins the count anew.
func (p *Port) ForgetVersionTests() { p.reach.returns = base.Checked[[2]uint8]{} }

// noteReturn counts the datagram being taken in as a test that has come back.
func (p *Port) noteReturn() {
	returns := p.reach.returns.Get()
	count := &returns[versionOf(p.source)]
	*count = min(*count, enoughReturns) + 1
	p.reach.returns.Set(returns)
}
