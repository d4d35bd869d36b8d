package keyring

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// loanGap spaces the greetings of a gateway that is fetching, which on a jammed link would leave the fetch no room.
const loanGap = 2 * time.Second

// loan is the keys of gateways that have many more revocations, for as long as this one is fetching those. On a slow link that takes minutes.
// It cannot tell yet who must not have them, or whether their giver is revoked. So it hands them to nobody, and seals with them only for those who do.
type loan struct {
	current, next lent
	giver         credential.Number
	until         base.Time
	asks          pace
}

type lent struct {
	Key
	sealer *wire.Sealer
}

func (l *loan) all() []lent {
	return slices.DeleteFunc([]lent{l.current, l.next}, func(each lent) bool { return each.ID == 0 })
}

// sealerOf returns nil unless the key with an id is lent.
func (l *loan) sealerOf(id uint64) *wire.Sealer {
	switch id {
	case l.current.ID:
		return l.current.sealer
	case l.next.ID:
		return l.next.sealer
	}
	return nil
}

func (l *loan) audit(now base.Time) {
	if l.until = min(l.until, now+lingerFor); slices.ContainsFunc(l.all(), func(each lent) bool { return !each.sound() }) {
		l.until = now
	}
}

// mayBorrow is false for a gateway whose fetches bring nothing, as when it does not trust their signer.
func (k *Keyring) mayBorrow() bool {
	return k.revocations.Fetching() && k.Self.Joined && k.ring.current.Rank >= established && (k.Self.Now-k.stream.grewAt).Abs() < lingerFor
}

func (k *Keyring) lendsTo(caller *wire.Keying) bool {
	return k.hasMuchToFetch(caller) && caller.Key.Rank > lone && k.ring.best().Count > caller.Key.Count && !k.behind()
}

func (k *Keyring) borrow(m *wire.Keying, given ring) {
	if given.current.sound() && k.mayBorrow() {
		k.loan.current, k.loan.next, k.loan.until = k.lend(given.current), k.lend(given.next.Key), k.Self.Now+lingerFor
		k.loan.giver = credential.Number(m.Number)
		k.tellPort()
	}
}

func (k *Keyring) lend(key Key) lent {
	if key.ID == 0 {
		return lent{}
	}
	return lent{key, wire.NewSealer(k.Self.Network, []wire.Key{key.Secret})}
}

// endLoan does so once no revocation has come for a while, or that of its giver has.
func (k *Keyring) endLoan() base.Time {
	l := &k.loan
	switch {
	case l.current.ID == 0 && l.next.ID == 0:
	case l.until > k.Self.Now && !k.Revoked(l.giver):
		return l.until
	default:
		l.current, l.next = lent{}, lent{}
		k.tellPort()
	}
	return base.Never
}
