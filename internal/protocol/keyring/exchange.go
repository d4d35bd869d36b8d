package keyring

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// lonelyAfter is how long a gateway goes without neighbors before it doubts its key.
	lonelyAfter = 3 * time.Second
	// visitLasts is how long revocations are exchanged with an address that has no group key.
	visitLasts   = 15 * time.Second
	maxStrangers = 512
	// refusedFor is longer than a join takes, so a seed of another fleet costs nobody its key.
	refusedFor = 30 * time.Second
	// withdrawalBurst is how often the key may be given up at once, as a quick step 5 of replacing the authority needs.
	withdrawalBurst = 8
	// otherPartTries are an audit apart.
	otherPartTries = 4
	// leadTries are made after word of a better key, at most leadGap apart. The longest path has time for few round trips before that seals.
	leadTries, leadGap = 8, time.Second
)

// exchange is the state of asking others for keys. The desk gives them.
type exchange struct {
	outbox proof.Outbox
	// sending: the datagram that is leaving is from that.
	sending bool
	lead    lead
	// greeted has when each address last was.
	greeted proof.Cache[netip.AddrPort, base.Time]
	repeats base.Repeats[netip.AddrPort]
	// Greetings to neighbors have a pace of their own, since any junk draws one to a stranger.
	greetings, nearGreetings, invited, referred, despite, unasked pace
	// members are the last that referrals have named, the latest at referredAt.
	members    [4]netip.AddrPort
	referredAt base.Time
	// otherPart is the last stranger that had other revocations, and a fleet's key.
	otherPart      netip.AddrPort
	otherPartTries uint8
	// ahead has the addresses that have the next key and may lack the current one, with that key's id.
	ahead proof.Cache[netip.AddrPort, uint64]
	// accompaniedAt is when the gateway last had a neighbor, and unopenedAt when none of its keys last opened a datagram.
	accompaniedAt, unopenedAt base.Time
	refused                   spell
	refusers                  refusers
	// withdraws: it is to give the key up. The pace spares the disk, and those who hand the key back.
	withdraws   bool
	withdrawals pace
	// gaveKeyUp: refusals under the group key have made it do so.
	gaveKeyUp bool
}

// refusers has when each neighbor last refused this gateway's certificate.
type refusers = proof.Cache[netip.AddrPort, base.Time]

// lead is a gateway that may have a better key, for the set with this digest.
type lead struct {
	address netip.AddrPort
	set     uint64
	tries   uint8
	dueAt   base.Time
}

func (e *exchange) audit(now base.Time) {
	e.greeted.Age()
	e.repeats.Audit(now, vainGreetings)
	e.ahead.Age()
	e.refusers.Age()
	e.lead.tries, e.lead.dueAt = min(e.lead.tries, leadTries), min(e.lead.dueAt, now+visitLasts)
}

// wants reports whether a key would replace this gateway's best.
func (k *Keyring) wants(key wire.KeyName) bool {
	own := k.ring.best().KeyName
	if !k.fits(key) {
		return k.interim(key) && later(key, own)
	}
	return !k.Lenient() && key.ID != k.outdated && (!k.fits(own) || better(key, own))
}

func (k *Keyring) noteLead(address netip.AddrPort, set uint64) {
	l := &k.exchange.lead
	if l.tries == 0 {
		l.dueAt = k.Self.Now
	}
	l.address, l.set, l.tries = address, set, leadTries
}

// leadDueAt is at once if the revocations have just become the lead's.
func (k *Keyring) leadDueAt() base.Time {
	if l := &k.exchange.lead; l.set == k.set.digest && l.address.IsValid() {
		l.tries = leadTries
		k.exchange.greeted.Put(l.address, base.LongAgo, maxStrangers)
		return k.Self.Now
	}
	return base.Never
}

// followLead greets the lead and a neighbor in turn, until the key has come.
func (k *Keyring) followLead() base.Time {
	l := &k.exchange.lead
	if l.tries == 0 {
		return base.Never
	}
	if l.dueAt <= k.Self.Now {
		to := l.address
		if n := k.Overlay.Draw(); n != nil && l.tries%2 == 1 {
			to = n.Address
		}
		k.greet(k.Port.NextHop(to), wire.Hello) // Behind a block it asks the relay, which passes on nothing under the public key.
		l.tries, l.dueAt = l.tries-1, k.Self.Now+min(k.greetAgainAfter(), leadGap)
	}
	return l.dueAt
}

func (k *Keyring) step(step wire.KeyingStep, content []byte) *wire.Keying {
	return &wire.Keying{
		Step: step, Key: k.ring.best().KeyName, Set: k.set.digest, Sum: k.summary.Sum, Weight: k.summary.Weight,
		Sender: k.Own.ID, Number: uint64(k.Own.Number), Content: content, Lenient: k.Lenient(),
	}
}

// post signs a step, and sends it after a chain, whole or not at all.
// A Handout's signature also covers the public key that it answers, so it is of no use to another run.
func (k *Keyring) post(to netip.AddrPort, chain []wire.Message, m *wire.Keying, answered []byte) {
	if k.exchange.outbox.Room() > len(chain) {
		m.Signature = k.Own.Sign(k.statement(*m, answered))
		k.exchange.outbox.Post(to, append(chain, m)...)
	}
}

// handOut answers a greeting, with the keys or without.
func (k *Keyring) handOut(to netip.AddrPort, greeting *wire.Keying, withKeys bool) {
	if holder, known := k.Certificates.Holder(credential.Number(greeting.Number)); known && k.MayHaveLapsed(holder) {
		withKeys = false
	}
	if withKeys {
		k.desk.noteServed(k.Self.Now, to)
	}
	m := k.step(wire.Handout, k.sealKeys(greeting.Content, withKeys, k.mustFetch(greeting)))
	k.book(k.takes(len(k.Own.Chain) + stepBytes))
	k.post(to, k.chain(), m, greeting.Content)
}

func (k *Keyring) statement(m wire.Keying, answered []byte) credential.Statement {
	m.Signature = answered
	return credential.Statement{Purpose: "keying", Network: k.Self.Network, Content: new(wire.Encoder).Append(nil, &m)}
}

// onKeying decides whether a step is worth its checks.
func (k *Keyring) onKeying(from netip.AddrPort, m *wire.Keying) {
	number, greets := credential.Number(m.Number), m.Greets()
	switch {
	case m.Step == wire.Offer:
	case m.Step == wire.Referral:
		k.onReferral(from, m)
	case m.Step == wire.Refusal:
		if k.mayCheck(from, m) && k.mayRead(k.isNeighbor(from)) {
			k.onRefusal(from, m, false)
		}
	case k.Revoked(number):
		if k.mayCheck(from, m) && k.mayRead(false) {
			k.Refuse(from, number)
			k.Self.NoteClaim(wire.Pointer{ID: m.Sender, Address: from}, wire.SignRevoked)
		}
	case !k.Certificates.Shown(m.Sender, number, from):
		if greets && !k.settled(m) {
			k.askForChain(from, m)
		}
	case m.Step == wire.Hail || m.Step == wire.LastStep:
		if !k.settled(m) && k.mayCheck(from, m) && k.allows(&k.hails.heard, hailShare) {
			k.onSigned(from, m)
		}
	case greets && !k.owes(from) && !k.settled(m) && k.busy(k.hasMuchToFetch(m)):
		k.sendOn(from, m)
	case k.mayCheck(from, m) && k.mayRead(k.owes(from) || !greets && k.lately(&k.exchange.greeted, from)):
		k.onSigned(from, m)
	default:
		k.sendOn(from, m)
	}
}

func (k *Keyring) onSigned(from netip.AddrPort, m *wire.Keying) {
	var answered []byte
	if m.Step == wire.Handout {
		answered = k.private.PublicKey().Bytes()
	}
	key, err := k.Certificates.KeyOf(m.Sender, credential.Number(m.Number), from)
	switch {
	case err != nil && !errors.Is(err, proof.ErrNotShown):
		k.Self.Warn(base.WarnUntrusted, from)
		k.Self.NoteClaim(wire.Pointer{ID: m.Sender, Address: from}, wire.SignUntrusted)
		k.exchange.outbox.Post(from, &wire.Keying{Step: wire.Refusal})
	case err != nil:
	case k.Revoked(credential.Number(m.Number)):
		k.Refuse(from, credential.Number(m.Number))
	case k.settled(m):
		k.nameLender(from, m)
	case k.statement(*m, answered).SignedBy(key, m.Signature) && !k.Revoked(k.Own.Number):
		k.refillShares(from)
		k.Certificates.SeenAt(wire.Pointer{ID: m.Sender, Address: from}, credential.Number(m.Number))
		k.onChecked(from, m)
	}
}

func (k *Keyring) onChecked(from netip.AddrPort, m *wire.Keying) {
	if m.Greets() || m.Step == wire.Handout {
		k.Port.DropPath(from) // No relay passes on what it cannot open.
	}
	switch k.noteDissent(m); m.Step {
	case wire.Hail:
		k.onHail(from, m)
	case wire.LastStep:
		k.beginLastStep(credential.Signer(m.Content))
	case wire.Handout:
		k.onHandout(from, m)
	default:
		k.onHello(from, m)
		k.nameLender(from, m)
	}
}

// settled reports whether a step would change nothing, as when another gateway has answered first. It then needs no check.
func (k *Keyring) settled(m *wire.Keying) bool {
	if m.Set != k.set.digest || m.Lenient || k.Lenient() || m.Step == wire.LastStep {
		return false
	}
	if m.Step == wire.Handout && k.maySealOtherwise(m) {
		return false
	}
	return m.Key.ID == k.ring.current.ID && k.ring.next.ID == 0 || m.Step == wire.Handout && !k.wants(m.Key)
}

// maySealOtherwise reports whether the giver of a handout has this gateway's best key, and may yet seal with one that it lacks.
// Steps name only the best key, and those who were away during a stream of revocations have missed or made others before it.
func (k *Keyring) maySealOtherwise(m *wire.Keying) bool {
	return m.Key.ID == k.ring.best().ID && m.Set == k.set.digest && (k.Self.Now-k.exchange.unopenedAt).Abs() < safety.LongestRoundTrip
}

// Refuse shows a gateway the revocations that end its certificate, if any.
func (k *Keyring) Refuse(to netip.AddrPort, number credential.Number) {
	ending := k.ending(number)
	if len(ending) == 0 {
		ending = []register.Entry{{}}
	}
	var steps []wire.Message
	for _, e := range ending {
		m := &wire.Keying{Step: wire.Refusal, Weight: e.Version, Content: []byte(e.Note)}
		if len(ending) > 1 {
			m.Number = uint64(e.Key)
		}
		steps = append(steps, m)
	}
	k.exchange.outbox.Post(to, steps...)
}

// onRefusal believes one with no revocation only if it explains something, as anybody could have sent it.
// Only those of members can begin to silence this gateway, or any stranger could keep it out.
func (k *Keyring) onRefusal(from netip.AddrPort, m *wire.Keying, ofMember bool) {
	number := cmp.Or(credential.Number(m.Number), k.Own.Number)
	own := register.Entry{Key: skipplus.ID(number), Version: m.Weight, Note: wire.Note(m.Content)}
	if k.Own.Trust.Admits(own) {
		k.Write(own)
		return
	}
	if len(k.Overlay.Neighbors) == 0 || !k.Self.Joined {
		k.Self.Warn(base.WarnUntrusted, from)
		if ofMember || k.exchange.gaveKeyUp && k.ring.current.Rank < established {
			k.heedRefusals()
		}
	}
	if ofMember && k.Self.Joined && k.Own.Trust.Superseded(k.Own.Holder) {
		k.noteRefuser(from)
	}
}

// noteRefuser is for a gateway whose own list says that its authority is being replaced, which explains a refusal.
// Once most neighbors have dropped that, or none holds it any more, its calls could only hold up the answers about its feeder.
// Any that still trusts it hands the key back, so this repeats until the last has dropped it.
func (k *Keyring) noteRefuser(member netip.AddrPort) {
	refusedAt, count, holders := &k.exchange.refusers, 0, 0
	refusedAt.Put(member, k.Self.Now, maxStrangers)
	for _, n := range k.Overlay.Neighbors {
		if at, found := refusedAt.Get(n.Address, maxStrangers); found && (k.Self.Now-at).Abs() < refusedFor {
			count++
		} else if n.StillHolds() {
			holders++
		}
	}
	if 2*count > len(k.Overlay.Neighbors) || holders == 0 {
		k.Self.Warn(base.WarnUntrusted, member)
		k.exchange.withdraws = true
		k.withdraw()
	}
}

// withdraw gives the key up once the pace allows that. By then no further refusal may come.
func (k *Keyring) withdraw() base.Time {
	e := &k.exchange
	if e.withdraws = e.withdraws && k.Own.Trust.Superseded(k.Own.Holder); !e.withdraws {
		return base.Never
	}
	if !e.withdrawals.allows(k.Self.Now, refusedGap, withdrawalBurst) {
		return min(e.withdrawals.at, k.Self.Now) + refusedGap
	}
	e.withdraws, e.refusers = false, refusers{}
	k.giveKeyUp()
	return base.Never
}

// Refused reports whether refusals have gone on for a while, and still do.
func (k *Keyring) Refused() bool {
	s := &k.exchange.refused
	return s.key == k.ring.best().ID && (s.lastAt-s.firstAt).Abs() >= refusedFor && (k.Self.Now-s.lastAt).Abs() < 2*refusedGap
}

// heedRefusals gives the group key up once they have gone on for a while. With it, this gateway would call the whole fleet for ever.
// If they were false, the next greeting brings it back.
func (k *Keyring) heedRefusals() {
	k.exchange.refused.lasts(k.Self.Now, k.ring.best().ID)
	if k.Refused() {
		k.giveKeyUp()
	}
}

// greetDespiteRefusals takes the place of knocks. The refusals may be a thief's, who also draws all other greetings to itself.
func (k *Keyring) greetDespiteRefusals() {
	if !k.Refused() || k.Revoked(k.Own.Number) || !k.exchange.unasked.allows(k.Self.Now, refusedGap, 1) {
		return
	}
	known := slices.DeleteFunc(k.Acquaintances(), func(a netip.AddrPort) bool { return !a.IsValid() })
	if len(known) > 0 {
		k.sendGreeting(known[k.Self.Random.IntN(len(known))], wire.Hello, nil) // Its chain is asked for.
	}
}

func (k *Keyring) giveKeyUp() {
	if k.ring.current.Rank > lone && !k.Lenient() {
		k.ring, k.loan, k.exchange.gaveKeyUp = ring{}, loan{}, true
		k.review()
		k.changed()
	}
}

func (k *Keyring) onHello(from netip.AddrPort, m *wire.Keying) {
	if !k.isNeighbor(from) {
		k.Self.NoteClaim(wire.Pointer{ID: m.Sender, Address: from}, wire.SignGreeting)
	}
	if k.unvouched() {
		k.askForVoucher(from, m)
		return
	}
	if r := &k.ring; r.current.Rank == lone && m.Key.Rank == lone && m.Key.ID != r.current.ID {
		r.current.Rank = shared // or a seed would take the key of every second caller
	}
	// One that has the next key and still greets must lack the one that seals here.
	hasNext := k.ring.next.ID != 0 && m.Key.ID == k.ring.next.ID
	if hasNext || k.loan.sealerOf(m.Key.ID) != nil {
		k.exchange.ahead.Put(from, m.Key.ID, maxStrangers)
	}
	own, same := k.ring.best().KeyName, m.Set == k.set.digest
	switch k.takeOn(from, m); {
	case (!same || !k.fits(own)) && k.isSpreading(m):
		k.handOut(from, m, true)
	case same && hasNext && m.Step == wire.Hello:
		k.handOut(from, m, true)
	case !same && m.Weight > k.summary.Weight: // It has nothing to fetch from here yet.
	case !same, k.Lenient() && m.Lenient && m.Key.ID == own.ID:
		k.handOut(from, m, k.lendsTo(m))
	case k.Lenient() && !m.Lenient, k.fits(own) && !k.behind() && (!k.fits(m.Key) || better(own, m.Key)):
		k.handOut(from, m, true)
	}
	if m.Key.ID != own.ID || !same {
		k.meet(from, m)
	}
	if k.isOtherFile(m) {
		k.otherFile = from
	}
	borrows := k.mayBorrow() && m.Key.Count > own.Count && k.loan.sealerOf(m.Key.ID) == nil
	if m.Step == wire.Hello && (borrows || k.fits(m.Key) && k.wants(m.Key)) || k.isOtherFile(m) || k.mayLack(m) {
		k.greet(from, wire.HelloBack)
	}
}

// isSpreading reports whether a caller may be able to take the next key, though one of the two has further revocations. It knows that itself.
func (k *Keyring) isSpreading(caller *wire.Keying) bool {
	next := k.ring.next.KeyName
	return k.insists() && next.Rank == shared && caller.Weight >= uint64(next.Count) && later(next, caller.Key) && !k.behind()
}

// onHandout takes a key only with all the revocations that it was made after. Its giver has those.
func (k *Keyring) onHandout(from netip.AddrPort, m *wire.Keying) {
	given, visitKey := k.unseal(m.Content)
	if k.mayLack(m) {
		k.visit(from, m, visitKey)
	}
	if m.Set != k.set.digest {
		k.meet(from, m)
	}
	if !k.isVouchedFor(from, m) || k.dissents(m, given) {
		return
	}
	if k.maySealOtherwise(m) {
		k.takeSealing(given.current)
	}
	if k.noteFiler(from, m); !k.holdsAllOf(m.Set) && !k.holdsAllOf(m.Key.Set) || !k.wants(m.Key) && !k.isLender(m) {
		k.borrow(m, given)
		return
	}
	// A key that claims more revocations than are held here might fit later, when its giver turns out to be among them.
	ok := given.current.sound() && !slices.ContainsFunc(given.all(), func(t timed) bool { return t.Count > k.set.count })
	switch best := given.best().KeyName; {
	case ok && k.isLender(m):
		k.mirror(given)
	case ok && k.wants(best) && (k.fits(best) || given.next.ID != 0):
		k.exchange.lead, k.exchange.repeats = lead{}, base.Repeats[netip.AddrPort]{}
		clear(k.exchange.members[:])
		if k.takeRing(given); given.next.ID == 0 {
			k.exchange.ahead.Put(from, best.ID, maxStrangers)
		}
		if best.Rank >= established && k.Self.Joined && !k.isNeighbor(from) {
			k.Met(wire.Pointer{ID: m.Sender, Address: from}, true)
		}
	}
}

// meet takes in a gateway with other keys or revocations.
func (k *Keyring) meet(from netip.AddrPort, m *wire.Keying) {
	k.Met(wire.Pointer{Address: from}, false)
	if e := &k.exchange; m.Set != k.set.digest && m.Key.Rank >= established && from != e.otherPart && k.Self.Joined && !k.isNeighbor(from) {
		e.otherPart, e.otherPartTries = from, otherPartTries
	}
}

// greetOtherPart goes on for as long as two parts take to make a key, if each had revocations of its own. No knock may cross again for a minute.
func (k *Keyring) greetOtherPart() {
	e := &k.exchange
	if e.otherPartTries == 0 {
		e.otherPart = netip.AddrPort{}
		return
	}
	e.otherPartTries = min(e.otherPartTries, otherPartTries) - 1
	k.greet(e.otherPart, wire.Hello)
}
