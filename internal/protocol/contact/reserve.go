package contact

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The reserve holds the addresses for which the lost peers have no room, since any of them may be a last link.
// One is knocked on every reserveKnock, or every isolatedReserveKnock by a gateway that has no neighbor.
const reserveKnock, isolatedReserveKnock = 10 * time.Second, 500 * time.Millisecond

// wholePass is the longest that such a gateway, or one that is cut off from its fleet, takes over its whole reserve, so that it is back within the bound on repair.
const wholePass = time.Minute

// cutOffPass is how long a gateway that is cut off takes over a full table of lost peers. If only one link comes back,
// that leaves the proof of a tie 10 s of the 30 s after which nobody may be denied. Half a table also has time for a lost knock.
const cutOffPass = 20 * time.Second

// putInReserve adds a peer, which waits for all the others.
func (t *table) putInReserve(peer wire.Pointer) {
	t.takeFromReserve(peer.Address)
	t.reserve = append(t.reserve, peer)
	t.trimReserve()
}

// takeFromReserve reports whether an address was there, or in the backlog.
func (t *table) takeFromReserve(address netip.AddrPort) bool {
	i := slices.IndexFunc(t.reserve, func(peer wire.Pointer) bool { return peer.Address == address })
	if i >= 0 {
		t.reserve = slices.Delete(t.reserve, i, i+1)
	}
	return t.backlog.take(address) || i >= 0
}

// room is what the cap on pointers leaves to the backlog and the reserve.
func (t *table) room() int { return maxHeld + maxUnheld - len(t.active) - len(t.stable.Neighbors) }

// trimReserve leaves both only the room that other pointers do not need. The backlog goes first.
func (t *table) trimReserve() {
	b := &t.backlog
	b.retrials = b.retrials[:min(len(b.retrials), max(t.room()+b.excess, 0))]
	t.reserve = t.reserve[:min(len(t.reserve), max(t.room()-len(b.retrials), 0))]
}

// KnockOnReserve tries the next address of the reserve, if that is due, and those of the backlog. cutOff reports whether the gateway lacks most of its fleet.
func (ks *Knocks) KnockOnReserve(share pacer.Share, cutOff func() bool) {
	ks.knockOnBacklog(share)
	t, every := ks.candidates, reserveKnock
	switch quick := wholePass / time.Duration(1+len(t.reserve)); {
	case len(ks.table.Neighbors) == 0:
		every = min(isolatedReserveKnock, quick)
	case quick < every && cutOff():
		every = quick
	}
	t.reserveKnockedAt = min(t.reserveKnockedAt, ks.self.Now)
	if len(t.reserve) == 0 || !ks.pacer.MaySend(t.reserveKnockedAt+every, share) {
		return
	}
	peer, address := t.reserve[0], t.reserve[0].Address
	t.reserve, t.reserveKnockedAt = t.reserve[1:], ks.self.Now
	ks.self.RepairBy(ks.self.Now + every)
	if !base.Usable(address) {
		return
	}
	t.reserve = append(t.reserve, peer)
	ks.knockAt(address, share)
}

// SeekFleet brings forward the knocks of a gateway that has lost more neighbors than it has, and is cut off.
func (ks *Knocks) SeekFleet(cutOff func() bool) {
	lost := ks.candidates.lost
	every := max(minKnock, cutOffPass*base.Time(len(lost))/maxLost)
	overdue := func(k *candidate) bool { return k.state != spared && ks.self.Now-k.sentAt >= every }
	if len(lost) <= len(ks.table.Neighbors) || !slices.ContainsFunc(lost, overdue) || !cutOff() {
		return
	}
	for _, k := range lost {
		if overdue(k) {
			k.stretch = 0
		}
	}
}

// knockAt tries a bare address. The cookie is all that its echo needs.
func (ks *Knocks) knockAt(address netip.AddrPort, share pacer.Share) {
	m := ks.NewSync(0)
	m.Nonce, m.At, m.Knock = ks.cookies.challenge(address).Nonce, address, true
	ks.port.Begin()
	ks.port.Put(&m)
	ks.pacer.Send(address, share)
}
