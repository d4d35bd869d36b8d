package keyring

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// files is what a gateway knows of the key files of others.
type files struct {
	// filers are the last two gateways to have signed that they have one.
	filers [2]filer
	// lender is where the latest runs, and otherFile where one runs that seals with another key.
	lender, otherFile netip.AddrPort
	// outdated is the id of a key that a file has replaced. rotated: that file had both.
	outdated uint64
	rotated  bool
	dissent  dissent
}

type filer struct {
	ID     skipplus.ID
	Number credential.Number
	// key is the id of the one that it seals with.
	key uint64
}

// dissent is the last word for another file's key than the one that seals here.
type dissent struct {
	by       credential.Number
	key      uint64
	seconded bool
}

// Lenient reports whether gateways with only a key file are admitted. The first revocation ends that.
func (k *Keyring) Lenient() bool {
	return len(k.fileKeys) > 0 && k.set.count == 0 && k.ring.current.Count == 0 && !k.Revoked(credential.FleetKey)
}

// SetFileKeys replaces those. They count only while the keyring is lenient.
func (k *Keyring) SetFileKeys(keys []wire.Key) {
	k.fileKeys = keys
	k.review()
}

// KeyFileState says what a gateway knows of key files in its fleet.
type KeyFileState uint8

const (
	// KeyFileUnknown is for a gateway that has shared no key with a fleet yet.
	KeyFileUnknown KeyFileState = iota
	// KeyFileNone says that the group key is from no file.
	KeyFileNone
	// KeyFileRumored says that it is said to be, which any member can feign.
	KeyFileRumored
	// KeyFileShown says that a gateway has signed that it has one.
	KeyFileShown
	// KeyFileEnded says that a revocation has ended any.
	KeyFileEnded
)

// KeyFileUse is a state, and for [KeyFileShown] the gateway.
type KeyFileUse struct {
	State KeyFileState
	By    skipplus.ID
}

// AskAboutKeyFile has a neighbor say whether it has one.
func (k *Keyring) AskAboutKeyFile() {
	if len(k.Overlay.Neighbors) > 0 {
		k.greet(k.Overlay.Draw().Address, wire.Hello)
	}
}

// KeyFileUse takes no word of a gateway that some revocations are about.
func (k *Keyring) KeyFileUse(revoking []register.Entry) KeyFileUse {
	switch {
	case k.set.count > 0:
		return KeyFileUse{State: KeyFileEnded}
	case k.Lenient():
		return KeyFileUse{KeyFileShown, k.Own.ID}
	case k.ring.best().Rank < established:
		return KeyFileUse{State: KeyFileUnknown}
	case !k.borrowsFileKey():
		return KeyFileUse{State: KeyFileNone}
	}
	for _, filer := range k.filers {
		isAbout := func(e register.Entry) bool { return credential.Number(e.Key) == filer.Number }
		if filer.Number != 0 && !slices.ContainsFunc(revoking, isAbout) {
			return KeyFileUse{KeyFileShown, filer.ID}
		}
	}
	return KeyFileUse{State: KeyFileRumored}
}

// borrowsFileKey reports whether the group key is said to be from another gateway's key file.
func (k *Keyring) borrowsFileKey() bool {
	return k.set.count == 0 && k.ring.best().Rank == filed && !k.Lenient()
}

func (k *Keyring) seeksFilers() bool { return k.filers[1].Number == 0 && k.borrowsFileKey() }

// noteFiler takes in a handout that is heeded.
func (k *Keyring) noteFiler(from netip.AddrPort, m *wire.Keying) {
	if !m.Lenient {
		return
	}
	k.lender = from
	if number := credential.Number(m.Number); number != k.filers[0].Number {
		k.filers[1] = k.filers[0]
	}
	k.filers[0] = filer{m.Sender, credential.Number(m.Number), m.Key.ID}
}

// The operator has put the keys of files in an order that their names do not show.
// So a gateway that borrows one does as any that has a file itself, and sends other borrowers to that one.

// isLender reports whether a step is from a gateway whose file counts here.
func (k *Keyring) isLender(m *wire.Keying) bool {
	return m.Lenient && m.Set == k.set.digest && k.borrowsFileKey() && k.ring.current.Rank == filed
}

// dissents reports whether a handout is of a file that the fleet has left behind, as a stolen gateway's. One file alone then changes nothing.
// A file that has the present key is only at another step of a rotation, and one that has been followed so far may also call that off.
func (k *Keyring) dissents(m *wire.Keying, given ring) bool {
	current := k.ring.current.ID
	followed := slices.Contains(k.filers[:], filer{m.Sender, credential.Number(m.Number), current}) && (m.Key.ID != k.outdated || k.ring.has(m.Key.ID) || k.filers[1].Number == 0)
	if !k.isOtherFile(m) || !k.inFleet() || given.has(current) || followed || k.dissent.seconded && k.dissent.key == m.Key.ID {
		return false
	}
	return k.retired(m.Key.ID) || k.filers[0].key == current && k.filers[1].key == current
}

func (k *Keyring) retired(id uint64) bool { return id == k.outdated && (k.rotated || !k.ring.has(id)) }

// noteDissent takes in a step whose signature has been checked.
func (k *Keyring) noteDissent(m *wire.Keying) {
	number := credential.Number(m.Number)
	switch d := &k.dissent; {
	case m.Key.Rank != filed || m.Key.ID == k.ring.current.ID:
	case d.key != m.Key.ID:
		*d = dissent{by: number, key: m.Key.ID}
	case d.by != number:
		d.seconded = true
	}
}

func (k *Keyring) isOtherFile(m *wire.Keying) bool {
	return k.isLender(m) && m.Key.ID != k.ring.current.ID
}

// furtherFileKeys are those of the file that do not seal.
func (k *Keyring) furtherFileKeys() (further []timed) {
	for i := 1; k.Lenient() && i < min(len(k.fileKeys), maxFormer); i++ {
		further = append(further, timed{newKey(k.fileKeys[i], k.set, filed), k.Self.Now + lingerFor})
	}
	return further
}

// mirror takes over the keys of a file. Any others linger.
func (k *Keyring) mirror(given ring) {
	r := &k.ring
	if given.current.Rank != filed || !k.fits(given.current.KeyName) {
		return
	}
	if given.current.ID != r.current.ID {
		k.outdated, k.rotated, k.dissent = r.current.ID, given.has(r.current.ID), dissent{}
		k.changed()
	}
	before := r.all()
	*r = ring{current: given.current, former: given.former}
	for _, t := range before {
		if len(r.former) < maxFormer {
			r.keep(timed{t.Key, min(t.at, k.Self.Now+lingerFor)})
		}
	}
	k.tellPort()
}

// nameLender answers another borrower's greeting.
func (k *Keyring) nameLender(to netip.AddrPort, greeting *wire.Keying) {
	if greeting.Greets() && k.borrowsFileKey() && k.lender.IsValid() && !greeting.Lenient && greeting.Key.Rank == filed {
		m := referral(greeting, k.lender)
		m.Lenient, m.Key = true, k.ring.current.KeyName
		k.exchange.outbox.Post(to, m)
	}
}

func (k *Keyring) needsLender(itsKey wire.KeyName) bool {
	return k.filers[0].Number == 0 || itsKey.ID != k.ring.current.ID
}

// askAboutFiles looks for gateways that have one, and follows a rotation to its end.
func (k *Keyring) askAboutFiles() {
	rotating := k.borrowsFileKey() && len(k.ring.former) > 0
	if rotating && k.lender.IsValid() {
		k.greet(k.lender, wire.Hello)
	}
	if rotating || k.seeksFilers() {
		k.AskAboutKeyFile()
	}
}
