// Package keyring keeps the group key of a fleet with certificates, and the revocations that it rests on.
//
// Each key is made after one set of revocations, and is taken and handed on only by gateways that hold exactly that set.
// So whoever has a key knows all who must not get it. When the set grows, be it by a revocation or by the end of a cut,
// no key fits any more, and the gateway with the lowest bits makes the next. Of two that fit, the better one spreads.
// A [stream] of revocations and a long fetch, with its [loan], each loosen that rule a little.
package keyring

import (
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Parts are the layers below.
type Parts struct {
	register.Parts
	Own          *credential.Credentials
	Certificates *proof.Certificates
	// Rekeyed is told when the gateway has just become able to talk to others, and Revised when its revocations have changed.
	Rekeyed, Revised func()
	// Checking reports whether the disk's revocations are still being checked.
	Checking func() bool
	// Unread reports whether there is a disk that has yet to give them.
	Unread func() bool
	IsSeed func(netip.AddrPort) bool
	// Acquaintances returns the addresses of the seeds, and of the gateways that are remembered.
	Acquaintances func() []netip.AddrPort
	// Met is told of a gateway that had no key in common with this one, and whether it has by now. Only then is its id known.
	Met func(other wire.Pointer, canRead bool)
	// Hailed is told of the fleet of such a gateway.
	Hailed func(*session.Sender, *wire.Fleet)
	// Outside is told of one that cannot check this fleet's revocations, and so gets no key.
	Outside func(skipplus.ID)
}

// set sums up the revoked numbers.
type set struct {
	digest uint64
	count  uint32
}

func setOf(table register.Table) (s set) {
	hash := sha256.New()
	for e := range table.All() {
		hash.Write(binary.BigEndian.AppendUint64(nil, uint64(e.Key)))
		s.count++
	}
	s.digest = binary.BigEndian.Uint64(hash.Sum(nil))
	return s
}

// Keyring is one gateway's.
type Keyring struct {
	Parts
	// fileKeys are those of a fleet that is moving to certificates.
	fileKeys []wire.Key
	files

	revocations, aside register.Register
	asideSummary       register.Summary
	inherited          register.Table
	// lastStep: some gateway no longer trusts the authority that has been replaced. leftOut: the message at hand had an entry that was not taken.
	lastStep, leftOut bool
	// set is derived from the table that summary sums up, last at reviewedAt. It last changed at changedAt.
	set                   set
	summary               register.Summary
	changedAt, reviewedAt base.Time

	ring     ring
	loan     loan
	stream   stream
	exposure exposure
	laggard  base.Checked[laggard]
	exchange exchange
	desk     desk
	hails    hails
	passes   passes
	visits   visits
	vouchers vouchers

	// public seals what needs no group key. Anybody can open that.
	public *wire.Sealer
	// early seals with the next key, if there is one, for those who are ahead.
	early *wire.Sealer
	// private opens what is handed to this run.
	private hpke.PrivateKey
	decoder *wire.Decoder
}

// Init readies a keyring where it lies, and gives the port its keys.
func (k *Keyring) Init(parts Parts, fileKeys []wire.Key, saved Saved) {
	*k = Keyring{Parts: parts, fileKeys: fileKeys, public: wire.NewSealer(parts.Self.Network, []wire.Key{{}}), decoder: new(wire.Decoder)}
	k.takeTrust(saved)
	idle := pace{base.LongAgo}
	k.exchange = exchange{
		outbox: proof.NewOutbox(k.Self, k.Port, k.Pacer), accompaniedAt: k.Self.Now, unopenedAt: base.LongAgo,
		greetings: idle, nearGreetings: idle, invited: idle, referred: idle, withdrawals: idle,
	}
	k.desk = desk{strangers: idle, expected: idle, invitations: idle, referrals: idle}
	k.hails.heard = idle
	k.passes = passes{shownAt: base.LongAgo, passless: idle}
	seed := k.drawSecret()
	k.private, _ = kem.DeriveKeyPair(seed[:]) // X25519 takes any seed.
	k.visits.own = wire.NewSealer(k.Self.Network, []wire.Key{k.visitKey()})
	// A key file may have been rotated since.
	if saved.Key.sound() && saved.Key.Rank != filed && int(saved.Key.Count) <= saved.Revocations.Summary().Len {
		k.ring.current = saved.Key
	}
	k.Audit()
}

// takeTrust sets all that depends on whom the gateway trusts.
func (k *Keyring) takeTrust(saved Saved) {
	k.exposure.held.Set(saved.Exposed)
	if k.Own.Trust.Changing() && saved.Aside.Summary().Len > 0 {
		if k.lastStep = saved.Key.Set == setOf(saved.Revocations).digest; !k.lastStep {
			saved.Revocations, _ = saved.Revocations.With(those(saved.Aside, k.Own.Trust.Admits).All())
			saved.Aside = those(saved.Aside, func(e register.Entry) bool { return !k.Own.Trust.Admits(e) })
		}
	}
	k.holdRevocations(saved.Revocations)
	k.holdAside(saved.Aside)
	k.inherited = saved.Inherited
	k.hails.sealer = wire.NewSealer(k.Self.Network, k.Own.Secrets)
	k.public.WithPass(k.Own.Secrets[0])
}

// Resorted is what [Recall] has made of the revocations that a keyring held, for a new list of authorities.
type Resorted struct{ Before, After Saved }

// SetCredentials replaces the gateway's own, as a start would. But it keeps its keys, so its neighbors can read it all along.
func (k *Keyring) SetCredentials(own *credential.Credentials, sorted Resorted) {
	since := slices.Concat(
		slices.Collect(k.revocations.Table().Since(sorted.Before.Revocations)), slices.Collect(k.aside.Table().Since(sorted.Before.Aside)),
	)
	if !own.SharesAuthorityWith(k.Own) { // The key is another fleet's, or was known to all that the old authority enrolled.
		k.ring, k.loan = ring{}, loan{}
	}
	sorted.After.Key = k.ring.best()
	sorted.After.Exposed = k.exposure.held.Get() || own.Trust.Drops(k.Own.Trust.Roots())
	k.Own, k.lastStep, k.exposure, k.exchange.refused = own, false, exposure{}, spell{}
	k.exchange.refusers = refusers{}
	k.takeTrust(sorted.After)
	k.Write(slices.DeleteFunc(since, func(e register.Entry) bool { return !own.Trust.Admits(e) })...)
	k.review()
	k.changed()
}

func (k *Keyring) drawSecret() (secret wire.Key) {
	for piece := range slices.Chunk(secret[:], 8) {
		binary.BigEndian.PutUint64(piece, k.Self.Random.Uint64())
	}
	return secret
}

// Saved returns what to keep on disk, at no cost. The next key is left out, since the others may yet drop it.
func (k *Keyring) Saved() Saved {
	return Saved{
		Revocations: k.revocations.Table(), Aside: k.aside.Table(), Inherited: k.inherited, Key: k.ring.current, Exposed: k.exposure.held.Get(),
	}
}

// Held sums up the revocations.
func (k *Keyring) Held() wire.Copy { return CopyOf(k.revocations.Table()) }

// CopyOf sums up a table.
func CopyOf(table register.Table) wire.Copy {
	return wire.Copy{Sum: table.Summary().Sum, Weight: table.Summary().Weight}
}

// InForce is how many revocations every key that is accepted was made after.
func (k *Keyring) InForce() uint32 {
	count := k.set.count
	for _, key := range k.ring.all() {
		count = min(count, key.Count)
	}
	return count
}

// review derives the set, and sees to it that there is a key to seal with.
func (k *Keyring) review() {
	k.followHandover()
	k.followLapse()
	table, before := k.revocations.Table(), k.set
	if table.Summary() != k.summary {
		k.noteProgress()
	}
	k.summary, k.set, k.reviewedAt = table.Summary(), setOf(table), k.Self.Now
	if k.set != before {
		k.followSet(before)
		k.exchange.lead.dueAt = min(k.exchange.lead.dueAt, k.leadDueAt())
	}
	if aside := k.aside.Table().Summary(); k.set != before || aside != k.asideSummary {
		k.asideSummary = aside
		k.Revised()
	}
	switch r := &k.ring; {
	case k.Lenient():
		*r = ring{current: newKey(k.fileKeys[0], k.set, filed)}
	case !r.current.sound() || r.current.Rank == lone && !k.fits(r.current.KeyName):
		r.current = newKey(k.drawSecret(), k.set, lone)
	}
	k.tellPort()
}

func (k *Keyring) fits(key wire.KeyName) bool { return k.set == set{key.Set, key.Count} }

// behind reports whether junk has taken revocations that a key was made after. They are being fetched again.
func (k *Keyring) behind() bool { return k.ring.current.Count > k.set.count }

// Keys returns those that are accepted. The first one seals.
func (k *Keyring) Keys() (keys []wire.Key) {
	if k.Lenient() {
		return k.fileKeys
	}
	for _, held := range k.ring.all() {
		keys = append(keys, held.Secret)
	}
	for _, held := range k.loan.all() {
		if len(keys) > 0 && !slices.Contains(keys, held.Secret) {
			keys = append(keys, held.Secret)
		}
	}
	return keys
}

// tellPort leaves the port its keys if junk has taken all of the ring's. The audit makes another.
func (k *Keyring) tellPort() {
	if keys := k.Keys(); len(keys) > 0 {
		k.Port.SetKeys(keys)
	}
	if k.early = nil; k.ring.next.ID != 0 {
		k.early = wire.NewSealer(k.Self.Network, []wire.Key{k.ring.next.Secret})
	}
}

func (k *Keyring) changed() { k.Self.Notice(base.Event{Kind: base.EventRegisterChanged}) }

// Advance does what is due, and returns when it is next needed.
func (k *Keyring) Advance() base.Time {
	k.followLaggard()
	k.greetDespiteRefusals()
	return min(k.withdraw(), k.advanceRevocations(), k.aside.Advance(), k.turnRing(), k.endLoan(), k.makeKey(), k.replaceExposed(), k.followLead(), k.serveFetches(), k.send())
}

// Audit drops junk, and pulls the timers back into their range.
func (k *Keyring) Audit() {
	k.revocations.Audit()
	k.aside.Audit()
	k.changedAt, k.stream.beganAt = min(k.changedAt, k.Self.Now), min(k.stream.beganAt, k.Self.Now)
	k.desk.audit(k.Self.Now)
	k.visits.hosts.Age()
	k.visits.visitors.Age()
	k.loan.audit(k.Self.Now)
	k.ring.audit(k.Self.Now)
	k.exchange.audit(k.Self.Now)
	k.review()
	k.askAboutFiles()
	k.greetOtherPart()
}

// Warnings returns the trouble that lasts as long as its cause.
func (k *Keyring) Warnings() (warnings []base.Warning) {
	if k.Revoked(k.Own.Number) {
		warnings = append(warnings, base.Warning{Code: base.WarnRevoked})
	}
	if k.KeyFileUse(nil).State == KeyFileShown {
		warnings = append(warnings, base.Warning{Code: base.WarnFleetKey})
	}
	return warnings
}
