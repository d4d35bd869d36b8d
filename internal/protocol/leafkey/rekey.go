package leafkey

import (
	"crypto/sha256"
	"encoding/binary"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Whoever has a host's old private key has the keys of its leaves, so a new certificate brings a new badge.
// A leaf keeps its old key until it speaks, or the host could not call it. The host then offers the new badge, and takes either key.

// mostOffers of the new badge are made. After that the leaf has no key, as if the host had restarted.
const mostOffers = 7

// hostsOwn is the same in each run, since signing draws no random number.
func hostsOwn(credentials *credential.Credentials) *own {
	number := binary.BigEndian.AppendUint64(nil, uint64(credentials.Number))
	secret := credential.Statement{Purpose: "host's secret", Network: credentials.Trust.Network(), Content: number}
	return newOwn(credentials, 0, sha256.Sum256(credentials.Sign(secret)))
}

// SetCredentials replaces the host's own. Leaves that it no longer trusts are expelled.
func (l *Leaves) SetCredentials(own *credential.Credentials) {
	l.Own, l.own = own, hostsOwn(own)
	l.expel(func(r *run) bool {
		if own.Trust.Has(r.holder.Root) {
			return false
		}
		_, err := own.Trust.Check(r.holder.ID, []byte(r.chain)) // It may go back to two roots.
		return err != nil
	})
}

// opens reports whether a datagram is under a run's key. A run that has taken the host's new badge has a new one from then on.
func (l *Leaves) opens(r *run, open func(*wire.Sealer) bool) bool {
	if r.with == l.own.tag {
		return open(l.sealerOf(r))
	}
	if r.next.with != l.own.tag {
		key, err := l.own.derive(r.holder.ID, []byte(r.public))
		if err != nil {
			return false
		}
		r.next, r.offers = agreed{key, l.own.tag}, reminders{}
		r.seal()
	}
	if open(l.sealers.of(l.own.network, r.next.key)) {
		r.agreed = r.next
		r.seal()
		return true
	}
	return r.offers.count <= mostOffers && open(l.sealerOf(r))
}

// offerBadge says that the host lacks the leaf's, at which a leaf of any release speaks again at once.
func (l *Leaves) offerBadge(r *run) {
	if r.with != l.own.tag && l.desk.greetings.open(l.Self) && r.offers.due(l.Self.Now) {
		l.reply(&l.desk.greetings, r.source, l.own.show(wire.Badge{Boot: r.boot, Holds: allPieces}, 0))
	}
}
