package keyring

import (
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

// noteFiler takes in a step whose signature has been checked.
func (k *Keyring) noteFiler(m *wire.Keying) {
	if filer := (credential.Holder{ID: m.Sender, Number: credential.Number(m.Number)}); m.Lenient && filer != k.filers[0] {
		k.filers = [...]credential.Holder{filer, k.filers[0]}
	}
}
