package keyring

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/session"
)

const (
	// A new key is accepted at once, and seals after spreadTakes. The old one is accepted for lingerFor after that, for those who got it late.
	spreadTakes, lingerFor = 12 * time.Second, 25 * time.Second
	// A key is made makeAfter the last revocation, and turnTakes later for each neighbor with lower bits. Only one gateway has none.
	makeAfter, turnTakes = time.Second, 2 * time.Second
	// refillTakes is how long a gateway waits for revocations that junk has taken.
	refillTakes = 30 * time.Second
	maxFormer   = 4
)

// ring is the keys that are accepted.
type ring struct {
	current Key
	// next, if there is one, seals from its time on.
	next timed
	// former are accepted until their times, the newest first. One that was overtaken before it could seal has no time yet.
	former []timed
}

type timed struct {
	Key
	at base.Time
}

func (r *ring) best() Key {
	if r.next.ID != 0 {
		return r.next.Key
	}
	return r.current
}

func (r *ring) all() []timed {
	return slices.DeleteFunc(slices.Concat([]timed{{r.current, base.Never}, r.next}, r.former), func(t timed) bool { return t.ID == 0 })
}

func (r *ring) has(id uint64) bool {
	return slices.ContainsFunc(r.all(), func(t timed) bool { return t.ID == id })
}

func (r *ring) keep(old timed) {
	if !r.has(old.ID) && old.Rank != lone {
		r.former = slices.Insert(r.former[:min(len(r.former), maxFormer-1)], 0, old)
	}
}

// dropNext gives up a key that has been overtaken, since those who heard that first will never take it.
// It stays accepted if others seal with it, or may be about to.
func (r *ring) dropNext(now base.Time) {
	next := r.next
	switch r.next = (timed{}); {
	case next.ID == 0:
	case next.at-now < spreadTakes*3/4:
		r.keep(timed{next.Key, base.Never})
	case next.Rank >= established:
		r.keep(timed{next.Key, now + lingerFor})
	}
}

// seal makes a key the current one, and sets an end to all others.
func (r *ring) seal(now base.Time, key Key) {
	old := r.current
	r.current, r.former = key, slices.DeleteFunc(r.former, func(t timed) bool { return t.ID == key.ID })
	r.keep(timed{old, base.Never})
	for i := range r.former {
		r.former[i].at = min(r.former[i].at, now+lingerFor)
	}
}

func (r *ring) audit(now base.Time) {
	if r.next.at = min(r.next.at, now+spreadTakes); !r.next.sound() {
		r.next = timed{}
	}
	r.former = slices.DeleteFunc(r.former, func(t timed) bool {
		return !t.sound() || t.at > now+lingerFor && t.Count < r.current.Count
	})
}

// turnRing lets the keys whose times have come seal, or go.
func (k *Keyring) turnRing() base.Time {
	r, now, next := &k.ring, k.Self.Now, base.Never
	if due := r.next; due.ID != 0 && due.at <= now {
		if r.next = (timed{}); due.sound() {
			r.seal(now, due.Key)
			k.changed()
		}
		k.changedAt = now // After an interim key, the turns to make the next begin.
		k.tellPort()
	} else if due.ID != 0 {
		next = due.at
	}
	if over := func(t timed) bool { return t.at <= now }; slices.ContainsFunc(r.former, over) {
		r.former, k.dissent = slices.DeleteFunc(r.former, over), dissent{}
		k.tellPort()
	}
	for _, t := range r.former {
		next = min(next, t.at)
	}
	return next
}

// makeKey makes the next key once it is this gateway's turn, unless one has come by then.
func (k *Keyring) makeKey() base.Time {
	if k.fits(k.ring.best().KeyName) || k.interim(k.ring.next.KeyName) || k.Revoked(k.Own.Number) {
		return base.Never
	}
	dueAt := k.changedAt + makeAfter + k.turn()
	switch {
	case int(k.ring.current.Count) > int(k.set.count)+k.asideSummary.Len:
		dueAt += refillTakes
	case k.revocations.Fetching() || !k.inFleet():
		dueAt += spreadTakes
	}
	if k.Self.Now < dueAt {
		return dueAt
	}
	k.adopt(newKey(k.drawSecret(), k.set, shared))
	return k.ring.next.at
}

// turn is how long this gateway leaves the making of a key to its neighbors.
func (k *Keyring) turn() (wait base.Time) {
	for _, n := range k.Overlay.Neighbors {
		if n.Bits < k.Self.Bits && !n.Doubted() {
			wait += turnTakes
		}
	}
	return wait
}

// inFleet reports whether others rely on being able to read this gateway.
func (k *Keyring) inFleet() bool {
	return k.Self.Joined && k.ring.current.Rank >= established && slices.ContainsFunc(k.Overlay.Neighbors, func(n *overlay.Neighbor) bool { return !n.Doubted() })
}

// adopt makes a key the next one, and tells the neighbors.
func (k *Keyring) adopt(key Key) {
	k.ring.dropNext(k.Self.Now)
	k.ring.next = timed{key, k.Self.Now + spreadTakes}
	k.tellPort()
	k.changed()
	k.offerToAll()
	k.Self.RepairSoon()
}

// takeRing takes in another gateway's keys, whose best is better than this one's. Outside a fleet there is nobody to wait for, so it does as the giver does.
func (k *Keyring) takeRing(given ring) {
	now, own := k.Self.Now, k.ring.current
	if own.Rank == filed {
		k.outdated, k.rotated = own.ID, false
	}
	if k.interim(given.next.KeyName) {
		k.stream.beganAt = min(k.stream.beganAt, now-insistAfter)
	}
	// A newcomer's key may be the only one that fits. A joiner that took it for its ring would lose the fleet's.
	unproved := given.next.ID == 0 && given.current.Rank < established && own.Rank >= established
	if k.inFleet() || unproved && len(k.Overlay.Neighbors) > 0 {
		if given.next.ID != 0 && given.current.noOlderThan(own) {
			k.ring.keep(timed{given.current, now + lingerFor}) // It has missed the one that seals meanwhile.
		}
		k.adopt(given.best())
		return
	}
	if k.ring = given; k.fits(own.KeyName) {
		k.ring.keep(timed{own, now + lingerFor})
	}
	k.tellPort()
	k.changed()
	k.Rekeyed()
}

// takeSealing accepts the key with which another seals until their common best does, unless that is older than this gateway's.
// A newcomer whose key the fleet has taken for its next has shut nobody out yet.
func (k *Keyring) takeSealing(key Key) {
	own := k.ring.current
	newcomer := !k.Self.Joined && own.Rank < established && k.ring.next.ID == 0
	if key.sound() && key.Rank != filed && key.Count <= k.set.count && (newcomer || key.noOlderThan(own)) {
		k.ring.keep(timed{key, k.Self.Now + lingerFor})
		k.tellPort()
	}
}

// Opened takes in the sender of a datagram that a group key has opened.
func (k *Keyring) Opened(from *session.Sender) {
	r, secret := &k.ring, k.Port.OpenedWith()
	if from.ID == k.Self.ID {
		return
	}
	if r.current.Rank < established && secret == r.current.Secret && k.Self.Joined {
		r.current.Rank = established
		k.changed()
	}
	if r.next.ID != 0 && secret == r.next.Secret && !from.Via.IsValid() {
		k.exchange.ahead.Put(from.Address, r.next.ID, maxStrangers)
	}
	for i := range k.loan.keys {
		each := &k.loan.keys[i]
		if each.ID != 0 && secret == each.Secret && !from.Via.IsValid() {
			k.exchange.ahead.Put(from.Address, each.ID, maxStrangers)
		}
	}
	// A key was overtaken here just as it began to seal elsewhere, where the current one is now about to end.
	if i := slices.IndexFunc(r.former, func(t timed) bool { return t.at == base.Never && t.Secret == secret }); i >= 0 {
		r.seal(k.Self.Now, r.former[i].Key)
		k.tellPort()
		k.changed()
	}
}
