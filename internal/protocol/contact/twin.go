package contact

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Twin settles which of two gateways with one id keeps it.
type Twin struct {
	parts
	contacts *Contacts
	// contestedUntil is when the last word of this id at another address lapses.
	contestedUntil base.Time
	// announced: the neighbors were last told that there is a twin.
	announced bool
	yielding
}

// yielding is the state of a gateway that has given its id up to another that uses it.
// It then speaks only to that twin, and starts afresh if the twin goes silent.
type yielding struct {
	yielded   bool
	address   netip.AddrPort
	challenge base.Challenge
	dueAt     base.Time
}

// witness follows a neighbor's echo, from this run, of a probe that began at askedAt. If a rival had echoed
// by then, the two ran at once, and each is told so: they may be unable to hear, or to read, each other.
func (tw *Twin) witness(n *overlay.Neighbor, boot uint64, askedAt base.Time) {
	for _, other := range slices.Clone(tw.candidates.active) {
		switch {
		case other.ID != n.ID || other.state != rival:
		case other.boot == boot:
			tw.candidates.giveUp(other) // one gateway with two addresses
		case other.holderBoot != boot:
			other.on(contested) // this run may have begun after the rival's ended, so that one must echo again
			other.dueAt, tw.candidates.changed = tw.self.Now, true
		case askedAt < other.echoedAt:
			tw.detector.Probe(n) // this echo may have been its last
		default:
			tw.pacer.Post(pacer.Chores, n.Address, &wire.Twin{Address: other.Address, Boot: other.boot, Witnessed: true})
			tw.pacer.Post(pacer.Chores, other.Address, &wire.Twin{Address: n.Address, Boot: boot, Witnessed: true})
			tw.candidates.giveUp(other)
		}
	}
}

// succeed follows the echo of a neighbor's probe by a new run, from another address. That run has the old one's port,
// so it is no twin, and moves the id once its other address is proved.
func (tw *Twin) succeed(n *overlay.Neighbor, from *session.Sender) {
	n.Boot, n.Counter, n.Revision = from.Boot, from.Counter, from.Revision
	if k := tw.candidates.find(from.Pointer); k != nil && k.state == rival {
		k.on(contested)
		k.dueAt, tw.candidates.changed = tw.self.Now, true
		tw.self.RepairSoon()
	}
}

// putOff makes a rival of a gateway that has echoed while its id may be another's.
func (tw *Twin) putOff(from *session.Sender, owed duty, until base.Time) *candidate {
	k := tw.candidates.insert(from.Pointer, owed)
	k.on(echoedAsRival)
	k.alive, k.boot, k.echoedAt, k.dueAt = true, from.Boot, tw.self.Now, until
	k.holderBoot = 0
	if holder := tw.table.Neighbors.Find(from.ID); holder != nil {
		k.holderBoot = holder.Boot
	}
	return k
}

// awaitsHolder puts off a claimant whose id is known elsewhere, until the gateway there has had time to echo. It reports whether it did.
func (tw *Twin) awaitsHolder(from *session.Sender, owed duty) bool {
	now, until := tw.self.Now, tw.self.Now+safety.HolderEchoes
	if k := tw.candidates.find(from.Pointer); k != nil && k.waited {
		until = min(until, k.waitsUntil)
	}
	if now >= until || !tw.candidates.knownElsewhere(from.Pointer) && !tw.candidates.onProbation(from.ID) {
		return false
	}
	k := tw.putOff(from, owed, until)
	k.waited, k.waitsUntil = true, until
	return true
}

// knownElsewhere reports whether a view lists an id at another address, or none lists it and a saved address for it has yet to fail its tries.
// The gateway there may only be slower to echo.
func (t *table) knownElsewhere(claimant wire.Pointer) bool {
	listed := func(h overlay.Hint) bool { return t.stable.Hints.Pointer(h) != claimant }
	tried := func(k *candidate) bool {
		return k.ID == claimant.ID && k.Address != claimant.Address && k.duty == held && k.challenged()
	}
	hints := t.stable.Hints.WithID(claimant.ID)
	return slices.ContainsFunc(hints, listed) || len(hints) == 0 && slices.ContainsFunc(t.active, tried)
}

// contest adds to the datagram for a candidate that its id is held at another address, if it is.
// That word names no id, so it is only for one that has spoken. A former address may be another gateway's by now.
func (tw *Twin) contest(k *candidate) {
	if n := tw.table.Neighbors.Find(k.ID); n != nil && (k.owed || k.alive) {
		tw.port.Put(&wire.Twin{Address: n.Address, Boot: n.Boot})
	}
}

// Rivaled reports whether a neighbor's id has lately been named at another address. Its own end then says nothing of the id.
func (tw *Twin) Rivaled(n *overlay.Neighbor) bool {
	other := func(k *candidate) bool { return k.ID == n.ID && k.Address != n.Address }
	if tw.diedJoining(n) {
		return slices.ContainsFunc(tw.candidates.active, func(k *candidate) bool { return other(k) && k.acknowledged })
	}
	return n.RivaledUntil > tw.self.Now && n.RivaledUntil <= tw.self.Now+safety.Patience || slices.ContainsFunc(tw.candidates.active, other)
}

// OnTwin takes in word of this id at another address.
func (tw *Twin) OnTwin(from *session.Sender, m *wire.Twin) {
	if m.Boot == tw.port.Boot() {
		return
	}
	tw.contestedUntil = tw.self.Now + safety.Patience
	if m.Witnessed {
		tw.self.Warn(base.WarnDuplicateID, m.Address)
		tw.announce()
	}
	if k := tw.candidates.add(wire.Pointer{ID: tw.self.ID, Address: m.Address}, hearsay); k != nil {
		k.via = from.Address
	}
}

// Contested reports whether this gateway is not acknowledged, and some other has lately held its id at another address.
func (tw *Twin) Contested() bool { return !tw.self.Joined && tw.self.Now < tw.contestedUntil }

// OnOwnID takes in a Sync that bears this gateway's id: its own come back, or a twin's.
func (tw *Twin) OnOwnID(from *session.Sender, m *wire.Sync) {
	if from.Boot == tw.port.Boot() {
		if m.Nonce != 0 {
			tw.contacts.withdrawChallenge(from, m.Nonce)
		}
		return
	}
	if m.Nonce != 0 {
		reply := tw.NewSync(m.Nonce)
		reply.Wanted = !tw.yielded
		tw.pacer.Post(pacer.Chores, from.Address, &reply)
	}
	switch {
	case tw.yielded:
		if tw.challenge.Matches(m.Echo) && m.Wanted {
			tw.challenge = base.Challenge{}
			tw.self.Warn(base.WarnDuplicateID, from.Address)
		}
	case m.Echo != 0:
		// On a slow link, the echo comes after the challenge was given up.
		if _, _, ok := tw.contacts.withdrawChallenge(from, m.Echo); ok || tw.cookies.age(from.Address, m.Echo) > 0 {
			tw.meetTwin(from, m)
		}
	case !tw.self.Warned(base.WarnDuplicateID, safety.TwinEvery*safety.TwinTries):
		tw.candidates.add(from.Pointer, hearsay)
	}
}

// meetTwin decides against a proved twin: the joined one stays, and between equals the lower boot number.
func (tw *Twin) meetTwin(from *session.Sender, m *wire.Sync) {
	tw.self.Warn(base.WarnDuplicateID, from.Address)
	stays := tw.port.Boot() < from.Boot
	if tw.self.Joined != m.Joined {
		stays = tw.self.Joined
	}
	if stays || !m.Wanted {
		tw.announce()
		return
	}
	tw.yielding = yielding{yielded: true, address: from.Address, dueAt: tw.self.Now}
	for _, n := range slices.Clone(tw.table.Neighbors) {
		tw.table.Remove(n, overlay.Yielded)
	}
	tw.hooks.Yielded() // the boot number stays, since the twins were ranked by it
	if tw.self.Joined {
		tw.self.Joined = false
		tw.self.Notice(base.Event{Kind: base.EventUnjoined})
	}
}

// OnGoodbye ends the conflict if it is the twin that has stopped. A gateway that had yielded starts afresh.
func (tw *Twin) OnGoodbye(from *session.Sender, m *wire.Goodbye) {
	if m.ID == tw.self.ID && from.Pointer == (wire.Pointer{ID: m.ID, Address: tw.self.TwinAt()}) {
		tw.self.Unwarn(base.WarnDuplicateID)
		tw.yielding = yielding{}
		tw.announce()
	}
}

// announce has the neighbors hear at once that a conflict has begun or ended. A probe is repeated until it is answered.
func (tw *Twin) announce() {
	twinned := tw.self.TwinAt().IsValid()
	if twinned == tw.announced {
		return
	}
	tw.announced = twinned
	for _, n := range tw.table.Neighbors {
		tw.detector.Probe(n)
	}
	tw.detector.TellAll((*overlay.Neighbor).Probing) // those may yet answer a try that did not say so
}

// TakesOverBy returns when the twin of a neighbor that has just gone will have taken its place, if it still runs.
// One that has yielded speaks to nobody else until it has missed that neighbor itself.
func (tw *Twin) TakesOverBy(n *overlay.Neighbor) base.Time {
	endedAt := tw.self.Now
	if n.Probing() {
		endedAt = min(endedAt, max(n.Challenge().FirstAt, n.HeardAt()))
	}
	return endedAt + safety.Takeover
}

// Await is all the repair that a gateway does once it has yielded. With each
// probe it passes some of its pointers on, as they may be the twin's only way to their part.
func (tw *Twin) Await(share pacer.Share) {
	tw.pacer.Drain(pacer.Chores, share)
	tw.detector.Helpers.TestPaths(share, false)
	if !tw.pacer.MaySend(tw.dueAt, share) {
		return
	}
	if tw.challenge.Tries >= safety.TwinTries {
		tw.port.DropPath(tw.address) // it may be the relay that has gone
		tw.yielding = yielding{}
		tw.self.RepairSoon()
		return
	}
	m, pass := tw.NewSync(0), &wire.Handoff{To: tw.self.ID}
	m.Nonce, tw.dueAt = tw.self.Try(&tw.challenge), tw.self.Now+safety.TwinEvery
	if count := len(tw.candidates.active); count > 0 {
		pass.Pointers = append(pass.Pointers, tw.candidates.active[tw.self.Random.IntN(count)].Pointer)
	}
	tw.port.Begin()
	tw.port.Put(&m)
	tw.port.Put(pass)
	tw.pacer.Send(tw.address, share)
	tw.self.RepairBy(tw.dueAt)
}

// Heeds reports whether a message is to be taken in. A gateway that has yielded hears only its twin, which may need a relay.
func (tw *Twin) Heeds(from *session.Sender, message wire.Message) bool {
	if !tw.yielded || from.ID == tw.self.ID {
		return true
	}
	m, relayed := message.(*wire.Relay)
	return relayed && !m.To.IsValid() && m.From.ID == tw.self.ID
}

// Yielded reports whether this gateway has given its id up.
func (tw *Twin) Yielded() bool { return tw.yielded }

func (tw *Twin) audit() {
	tw.announce()
	tw.dueAt = min(tw.dueAt, tw.self.Now+base.Soon)
	if tw.contestedUntil > tw.self.Now+safety.Patience {
		tw.contestedUntil = tw.self.Now
	}
}
