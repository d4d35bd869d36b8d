package keyring

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// loanGap spaces the greetings of a gateway that is fetching, which on a jammed link would leave the fetch no room.
	loanGap = 2 * time.Second
	// maxLent has room for the old key, one made halfway through the fetch, and two rivals made after it.
	maxLent = 4
)

// loan is the keys of gateways that have more revocations, for as long as this one is fetching those.
// On a slow link that takes minutes. It cannot tell yet who must not have them, or whether their giver is revoked.
// So it hands them to nobody, and seals with them only for those who do.
type loan struct {
	// keys has the one that was last lent first.
	keys [maxLent]lent
	asks pace
}

type lent struct {
	Key
	giver  credential.Number
	until  base.Time
	sealer *wire.Sealer
}

func (l *loan) all() []lent {
	return slices.DeleteFunc(slices.Clone(l.keys[:]), func(each lent) bool { return each.ID == 0 })
}

// sealerOf returns nil unless the key with an id is lent.
func (l *loan) sealerOf(id uint64) *wire.Sealer {
	for i := range l.keys {
		if l.keys[i].ID == id {
			return l.keys[i].sealer
		}
	}
	return nil
}

func (l *loan) add(key lent) {
	others := slices.DeleteFunc(l.all(), func(each lent) bool { return each.ID == key.ID })
	l.keys = [maxLent]lent{key}
	copy(l.keys[1:], others)
}

func (l *loan) extend(now base.Time) {
	for i := range l.keys {
		l.keys[i].until = now + lingerFor
	}
}

func (l *loan) audit(now base.Time) {
	for i := range l.keys {
		each := &l.keys[i]
		each.until = min(each.until, now+lingerFor)
		if each.ID != 0 && !each.sound() {
			each.until = now
		}
	}
}

// mayBorrow is false for a gateway whose fetches bring nothing, as when it does not trust their signer.
func (k *Keyring) mayBorrow() bool {
	own := k.ring.current.KeyName
	member := own.Rank >= established || k.interim(own)
	return member && k.Self.Joined && k.revocations.Fetching() && (k.Self.Now-k.stream.grewAt).Abs() < lingerFor
}

// lendsTo also holds for a caller with the later key. One that fetches from others who are still fetching
// cannot tell a bulk from a stream. It makes a key halfway, which they will never take.
func (k *Keyring) lendsTo(caller *wire.Keying) bool {
	if caller.Key.Rank == lone || k.behind() {
		return false
	}
	if caller.Key.Count > k.ring.best().Count {
		return k.mustFetch(caller)
	}
	return k.hasMuchToFetch(caller) && caller.Key.ID != k.ring.best().ID
}

func (k *Keyring) borrow(m *wire.Keying, given ring) {
	if !given.current.sound() || !k.mayBorrow() {
		return
	}
	for _, key := range [...]Key{given.current, given.next.Key} {
		if key.ID != 0 {
			sealer := wire.NewSealer(k.Self.Network, []wire.Key{key.Secret})
			k.loan.add(lent{key, credential.Number(m.Number), k.Self.Now + lingerFor, sealer})
		}
	}
	k.tellPort()
}

// endLoan gives up a key once no revocation has come for a while, or that of its giver has.
func (k *Keyring) endLoan() base.Time {
	next := base.Never
	for i := range k.loan.keys {
		switch each := &k.loan.keys[i]; {
		case each.ID == 0:
		case each.until > k.Self.Now && !k.Revoked(each.giver):
			next = min(next, each.until)
		default:
			*each = lent{}
			k.tellPort()
		}
	}
	return next
}
