package keyring

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// An exposed key is replaced after replaceAfter, or replaceAfterEach for each gateway of the fleet. All who drop the authority meanwhile share that change.
	replaceAfter, replaceAfterEach = 5 * time.Second, 20 * time.Millisecond
	// Its successor's id is lower by up to idStep, which leaves room for thousands more. That takes some 65,000 draws, of which a turn makes drawsATurn.
	idStep, drawsATurn = 1 << 48, 2048
)

// exposure is that of a gateway which has just dropped an authority. Until then it gave the key to that one's gateways, so the key must change.
// No revocation says so. But of two keys that fit, every release takes the one with the lower id.
type exposure struct {
	// held has a check, or junk would have the fleet change its key.
	held base.Checked[bool]
	// key was the fleet's best when this gateway had joined it, at since. It may have given that one away too.
	key            uint64
	since, drawnAt base.Time
	// last: the next change ends the exposure. Another's first does not if it comes soon after a start, as the last run may have had that key.
	last bool
	// made is the last key of its own making.
	made uint64
}

// A gateway that still trusts the old authority may die, or lose its disk, and so never call for the last change.
// So after the handover it names that authority to its neighbors, and those that have dropped it call for one if none has followed its last word.
const (
	// oldestTopic is that of a Digest whose sum is that name. It has no register.
	oldestTopic wire.Topic = 15
	// laggardLasts outlasts the gaps between a neighbor's Syncs.
	laggardLasts = time.Minute
)

// laggard is when a neighbor last named an authority that this gateway has dropped, and the last key that it may have had.
type laggard struct {
	at  base.Time
	key uint64
}

func (k *Keyring) nameOldest() {
	if trust := k.Own.Trust; trust.Changing() && len(trust.Revokers()) == 0 && k.successor() != "" && k.Port.Room() > session.MaxMessageBytes/8 {
		k.Port.Put(&wire.Digest{Topic: oldestTopic, Sum: uint32(trust.Oldest())})
	}
}

func (k *Keyring) hearOldest(m *wire.Digest) {
	if !k.Own.Trust.Has(credential.Root(m.Sum)) {
		k.laggard.Set(laggard{k.Self.Now, k.ring.best().ID})
	}
}

func (k *Keyring) followLaggard() {
	if !k.laggard.Held() {
		return
	}
	last, best := k.laggard.Get(), k.ring.best().ID
	switch age := (k.Self.Now - last.at).Abs(); {
	case age < safety.LongestRoundTrip:
		k.laggard.Set(laggard{last.at, best})
	case age < laggardLasts:
	case last.key == best:
		k.exposure.held.Set(true)
		k.changed()
		fallthrough
	default:
		k.laggard = base.Checked[laggard]{}
	}
}

// replaceExposed makes a better key once it is this gateway's turn, unless one has come by then.
func (k *Keyring) replaceExposed() base.Time {
	e, best, now := &k.exposure, k.ring.best(), k.Self.Now
	switch {
	case !e.held.Get() || !k.inFleet() || k.Lenient() || !k.fits(best.KeyName) || k.Revoked(k.Own.Number):
		return base.Never
	case e.key == 0:
		e.key, e.since = best.ID, now
	case k.ring.next.ID != 0:
		cameAt := k.ring.next.at - spreadTakes
		e.last = e.last || cameAt > e.since && cameAt-k.Self.BeganAt >= spreadTakes
		return base.Never
	case best.ID != e.key && best.ID != e.made && !e.last:
		e.key, e.last = best.ID, true
	case best.ID != e.key:
		*e = exposure{}
		k.changed()
		return base.Never
	}
	e.since, e.drawnAt = min(e.since, now), min(e.drawnAt, now)
	// The turns begin anew at each change, or all who fell due while it spread would make a key at once.
	dueAt := max(e.since+base.Time(k.Overlay.FleetSize())*replaceAfterEach, max(e.since, k.changedAt)+replaceAfter) + k.turn()/2
	if dueAt = max(dueAt, e.drawnAt+k.Self.Round); now < dueAt {
		return dueAt
	}
	e.drawnAt = now
	for range drawsATurn {
		if key := newKey(k.drawSecret(), k.set, established); key.ID < best.ID && best.ID-key.ID <= idStep {
			k.adopt(key)
			e.made = key.ID
			return k.ring.next.at
		}
	}
	return now + k.Self.Round
}
