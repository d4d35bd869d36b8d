package keyring

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A gateway whose disk has not answered cannot tell who is revoked, and after a blackout its callers' disks may hang too.
// So it gives no key, and takes one only from a seed or from several who agree. Whoever gives one has read a disk, or has been vouched for so.

// vouchersNeeded are more than a thief or two with one old key.
const vouchersNeeded = 3

// vouchers have had a fleet's key, and no revocation that this gateway lacked.
type vouchers []skipplus.ID

// unvouched reports whether this gateway's revocations rest on nothing yet.
func (k *Keyring) unvouched() bool { return k.ring.current.Rank == lone && k.Unread() }

// askForVoucher is all the answer that a greeting gets meanwhile.
func (k *Keyring) askForVoucher(caller netip.AddrPort, greeting *wire.Keying) {
	if greeting.Key.Rank > lone {
		k.greet(caller, wire.HelloBack)
	}
}

// isVouchedFor counts the giver of a handout, and reports whether its key may be taken.
func (k *Keyring) isVouchedFor(from netip.AddrPort, m *wire.Keying) bool {
	if !k.unvouched() || k.IsSeed(from) {
		return true
	}
	agrees := m.Set == k.set.digest && m.Key.Rank >= established && !k.Fetching()
	if agrees && len(k.vouchers) < vouchersNeeded && !slices.Contains(k.vouchers, m.Sender) {
		k.vouchers = append(k.vouchers, m.Sender)
	}
	return agrees && len(k.vouchers) >= vouchersNeeded
}
