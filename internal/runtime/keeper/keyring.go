package keeper

import (
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// fetchSavedEvery is how much of a newcomer's fetch a power cut may lose.
const fetchSavedEvery = 30 * time.Second

// storedKeyring is the data folder's copy.
type storedKeyring struct {
	// own are the credentials by which it was last judged.
	own         *credential.Credentials
	revocations *store.Register
	key         keyring.Key
	// foreign are the stored revocations that keys do not follow, as another authority's.
	foreign         register.Table
	endedKeys       []string
	authorities     []string
	unsavedRevokers []*x509.Certificate
}

// recalledKeyring is what a disk holds, as some credentials would have it.
type recalledKeyring struct {
	gateway.Keyring
	own *credential.Credentials
}

func (f *Folder) recallKeyring() recalledKeyring {
	own := f.k.Credentials()
	if own == nil {
		return recalledKeyring{}
	}
	folder, s := f.store, &f.keyring
	s.own, s.endedKeys = own, folder.LoadEndedKeys()
	keysEnded := slices.ContainsFunc(f.k.config.Keys, s.hasEnded)
	f.k.driver.Hold(func() { f.k.keysEnded = keysEnded })
	s.revocations, s.key = folder.Register(store.RevocationsName, f.saver.Network), folder.LoadGroupKey(own.Number)
	if err := s.revocations.Refresh(); err != nil {
		f.k.log.Warn("some revocations are lost: fetching them from the fleet", "error", err)
	}
	trust, stored := own.Trust, s.revocations.Table()
	f.k.driver.Hold(func() { f.k.checking = stored.Summary().Len > 0 })
	saved := keyring.Recall(trust, f.recallRevokers(trust), stored, keysEnded)
	s.authorities = folder.LoadAuthorities()
	saved.Key, saved.Exposed = s.key, trust.Drops(s.authorities)
	_ = s.saveAuthorities(folder, trust, saved) // It is tried again with the revocations.
	if saved.Revocations.Summary().Len > 0 {
		_ = s.saveEnded(folder, f.k.config.Keys) // It is tried again with the revocations.
	}
	if _, handedOver := trust.InCharge(saved.Revocations.Get); handedOver {
		stored = saved.All() // What has lapsed would take up the room of new ones.
		s.revocations.KeepOnly(stored)
	}
	s.foreign, _ = register.Table{}.With(stored.Since(saved.Revocations))
	if lapsed := stored.Summary().Len - saved.All().Summary().Len; lapsed > 0 {
		f.k.log.Warn("some stored revocations are by an authority that is not in ca.crt, and do not count", "count", lapsed)
	}
	return recalledKeyring{saved, own}
}

// takeInKeyring has the disk read again if a reload has come meanwhile.
func (k *Keeper) takeInKeyring(recalled recalledKeyring) {
	if recalled.own != nil && recalled.own != k.config.Credentials {
		k.driver.Write(k.Folder.rereadKeyring)
		return
	}
	k.opening.answered, k.checking = true, false
	k.driver.Drive(func(now base.Time, core *gateway.Gateway) { core.RecallKeyring(now, recalled.Keyring) })
}

// revokersUnder returns those of a list, with the earlier ones under a CA that it still has. Former are the signers of those.
func revokersUnder(trust *credential.Trust, earlier []*x509.Certificate) (all []*x509.Certificate, former []credential.Signer) {
	all = slices.Clone(trust.Revokers())
	for _, c := range earlier {
		if signer, vouched := trust.Vouches(c); vouched && !slices.ContainsFunc(all, c.Equal) {
			all, former = append(all, c), append(former, signer)
		}
	}
	return all, former
}

// recallRevokers returns those that ca.crt has listed before, under a CA that it still lists.
func (f *Folder) recallRevokers(trust *credential.Trust) []credential.Signer {
	stored := f.store.LoadRevokers()
	all, former := revokersUnder(trust, stored)
	f.k.driver.Hold(func() { f.k.revokers = all })
	if slices.ContainsFunc(all, func(c *x509.Certificate) bool { return !slices.ContainsFunc(stored, c.Equal) }) {
		f.keyring.unsavedRevokers = all
		_ = f.keyring.saveRevokers(f.store) // It is tried again with the revocations.
	}
	return former
}

func (s *storedKeyring) saveRevokers(folder *store.Folder) (err error) {
	if len(s.unsavedRevokers) > 0 {
		if err = folder.SaveRevokers(s.unsavedRevokers); err == nil {
			s.unsavedRevokers = nil
		}
	}
	return err
}

// saveAuthorities keeps one that has been dropped until the key has changed, so that a restart forgets nothing.
func (s *storedKeyring) saveAuthorities(folder *store.Folder, trust *credential.Trust, held gateway.Keyring) (err error) {
	if roots := trust.Roots(); !held.Exposed && !slices.Equal(roots, s.authorities) && len(roots)+len(s.authorities) > 1 {
		if err = folder.SaveAuthorities(roots); err == nil {
			s.authorities = roots
		}
	}
	return err
}

func (s *storedKeyring) hasEnded(key wire.Key) bool {
	return slices.Contains(s.endedKeys, fingerprint(key))
}

// endedKeys returns those of the key file once there is a revocation.
func (k *Keeper) endedKeys() []wire.Key {
	leaf, isLeaf := k.driver.Role().(*gateway.Leaf)
	if isLeaf && leaf.KeyFileEnded() || k.driver.Core().Keyring().Revocations.Summary().Len > 0 {
		return k.keys
	}
	return nil
}

// saveEnded notes which keys a revocation has ended. That names none, and a bench's must not end the fleet's.
func (s *storedKeyring) saveEnded(folder *store.Folder, keys []wire.Key) (err error) {
	all := slices.Clone(s.endedKeys)
	for _, key := range keys {
		if !s.hasEnded(key) {
			all = append(all, fingerprint(key))
		}
	}
	if len(all) > len(s.endedKeys) {
		if err = folder.SaveEndedKeys(all); err == nil {
			s.endedKeys = all
		}
	}
	return err
}

// beyond returns the stored revocations that a table lacks.
func (s *storedKeyring) beyond(table register.Table) []register.Entry {
	return slices.DeleteFunc(slices.Collect(s.revocations.Table().Since(table)), func(e register.Entry) bool { return s.foreign.Get(e.Key) == e })
}

func fingerprint(key wire.Key) string { return wire.FormatFingerprint(wire.KeyFingerprint(key)) }

// usableKeys returns those of the key file, unless that is known to have been ended.
func (k *Keeper) usableKeys() []wire.Key {
	if k.keysEnded {
		return nil
	}
	return k.keys
}

// rereadKeyring takes in the revocations of a folder that has been mounted over the first, and gives it those that it lacks.
func (f *Folder) rereadKeyring() {
	k := f.k
	if k.Credentials() == nil || f.store == nil {
		return
	}
	saved := f.recallKeyring()
	k.driver.Turn(func() {
		k.takeInKeyring(saved)
		k.noticeKeyring(recorder.FirstSavePause)
	})
}

// noticeKeyring has it saved after a pause.
func (k *Keeper) noticeKeyring(pause time.Duration) {
	if k.config.Credentials == nil || k.saves.keyring {
		return
	}
	if !k.HasFolder() {
		pause = 0
	}
	k.saves.keyring = true
	latest := k.driver.Clock() + fetchSavedEvery
	k.after(pause, func() { k.saveKeyringBy(latest) })
}

// saveKeyringBy waits while a newcomer fetches, since each save writes the whole table, and nobody waits for that one's.
func (k *Keeper) saveKeyringBy(latest base.Time) {
	if core := k.driver.Core(); k.HasFolder() && !core.Joined() && core.RevocationsFetching() && k.driver.Clock() < latest {
		k.after(recorder.FirstSavePause, func() { k.saveKeyringBy(latest) })
		return
	}
	k.driver.Write(func() { _ = k.Folder.saveKeyring() }) // It is logged.
}

// saveKeyring also gives the core back any revocation that its memory has lost. With no data folder, what it holds counts as stored.
func (f *Folder) saveKeyring() (err error) {
	k := f.k
	var held gateway.Keyring
	var endedKeys []wire.Key
	var own *credential.Credentials
	var unread bool
	k.driver.Hold(func() {
		held, endedKeys, own, unread = k.driver.Core().Keyring(), k.endedKeys(), k.config.Credentials, k.opening.loading
		k.saves.keyring = false
	})
	var lost []register.Entry
	switch {
	case !k.HasFolder():
	case f.store == nil, unread: // It has stopped before its core had what the folder holds.
		return ErrStopping
	case f.keyring.own != own: // The disk must not give back what has lapsed with the last ones.
		f.rereadKeyring()
		return f.saveKeyring()
	default:
		err = k.Health.Note(store.KeyringFile, f.keyring.save(f.store, own, held, endedKeys))
		lost = f.keyring.beyond(held.All())
	}
	k.driver.Turn(func() {
		k.driver.Drive(func(now base.Time, core *gateway.Gateway) {
			if own == k.config.Credentials {
				core.Revoke(now, lost...)
			}
			if err == nil {
				core.KeyringStored(held)
			}
		})
		if err != nil {
			k.log.Warn("cannot save the revocations and the group key", "error", err)
			k.noticeKeyring(recorder.FailedSavePause)
		}
	})
	return err
}

// save writes the group key last, and only once all else is stored.
func (s *storedKeyring) save(folder *store.Folder, own *credential.Credentials, held gateway.Keyring, endedKeys []wire.Key) error {
	err := errors.Join(
		s.saveRevokers(folder), s.saveAuthorities(folder, own.Trust, held),
		s.saveEnded(folder, endedKeys), s.revocations.Save(held.All()),
	)
	if err != nil || held.Key == s.key {
		return err
	}
	if err = folder.SaveGroupKey(own.Number, held.Key); err == nil {
		s.key = held.Key
	}
	return err
}
