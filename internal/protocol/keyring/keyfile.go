package keyring

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Lenient reports whether gateways with only a key file are admitted. The first revocation ends that.
func (k *Keyring) Lenient() bool {
	return len(k.fileKeys) > 0 && k.set.count == 0 && k.ring.current.Count == 0 && !k.Revoked(credential.FleetKey)
}

// SetFileKeys replaces those. They count only while the keyring is lenient.
func (k *Keyring) SetFileKeys(keys []wire.Key) {
	k.fileKeys = keys
	k.review()
}

// KeyFileAt returns a gateway that is lenient. Any member can feign a key's rank, so it takes only a gateway's own word, and not that of one which is about to be revoked.
func (k *Keyring) KeyFileAt(revoking []register.Entry) (skipplus.ID, bool) {
	for _, filer := range k.filers {
		doubted := slices.ContainsFunc(revoking, func(e register.Entry) bool { return credential.Number(e.Key) == filer.Number })
		if filer.Number != 0 && !doubted && k.borrowsFileKey() {
			return filer.ID, true
		}
	}
	return k.Own.ID, k.Lenient()
}

// borrowsFileKey reports whether the group key is said to be from another gateway's key file.
func (k *Keyring) borrowsFileKey() bool {
	return k.set.count == 0 && k.ring.best().Rank == filed && !k.Lenient()
}

func (k *Keyring) seeksFilers() bool { return k.filers[1].Number == 0 && k.borrowsFileKey() }

// noteFiler takes in a handout whose signature has been checked.
func (k *Keyring) noteFiler(from netip.AddrPort, m *wire.Keying) {
	if k.noteHoldout(m); !m.Lenient || k.retired(m.Key.ID) {
		return
	}
	k.lender = from
	if filer := (credential.Holder{ID: m.Sender, Number: credential.Number(m.Number)}); filer != k.filers[0] {
		k.filers = [...]credential.Holder{filer, k.filers[0]}
	}
}

// The operator has put the keys of files in an order that their names do not show.
// So a gateway that borrows one does as any that has a file itself, and sends other borrowers to that one.

// isLender reports whether a step is from a gateway whose file counts here.
func (k *Keyring) isLender(m *wire.Keying) bool {
	return m.Lenient && m.Set == k.set.digest && k.borrowsFileKey() && k.ring.current.Rank == filed && !k.retired(m.Key.ID)
}

// retired reports whether a rotation has taken a key out, and the fleet has gone on without it.
func (k *Keyring) retired(id uint64) bool {
	return id == k.outdated && k.inFleet() && !slices.ContainsFunc(k.ring.all(), func(t timed) bool { return t.ID == id })
}

// noteHoldout takes in a step whose signature has been checked. If two gateways have the retired key, this one may have followed the wrong file.
func (k *Keyring) noteHoldout(m *wire.Keying) {
	if number := credential.Number(m.Number); m.Lenient && k.retired(m.Key.ID) {
		if k.holdout != 0 && k.holdout != number {
			k.outdated, number = 0, 0
		}
		k.holdout = number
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
		k.outdated = r.current.ID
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
	if k.borrowsFileKey() && k.lender.IsValid() && !greeting.Lenient && greeting.Key.Rank == filed {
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
	if (rotating || k.seeksFilers()) && len(k.Overlay.Neighbors) > 0 {
		k.greet(k.Overlay.Draw().Address, wire.Hello)
	}
}
