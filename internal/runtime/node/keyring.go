package node

import (
	"crypto/x509"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// storedKeyring is the data folder's copy. It is under the disk's mutex.
type storedKeyring struct {
	revocations *store.Register
	key         keyring.Key
	// foreign are the stored revocations that keys do not follow, as another authority's.
	foreign         register.Table
	endedKeys       []string
	authorities     []string
	unsavedRevokers []*x509.Certificate
	// moved: the folder has become another since it was read.
	moved atomic.Bool
	// fileEnded is known long before many revocations have been checked.
	fileEnded atomic.Bool
}

// recallKeyring has the disk's turn.
func (n *Node) recallKeyring() gateway.Keyring {
	if n.credentials == nil {
		return gateway.Keyring{}
	}
	folder, s := n.disk.folder, &n.disk.keyring
	s.endedKeys = folder.LoadEndedKeys()
	s.fileEnded.Store(slices.ContainsFunc(n.firstKeys, s.hasEnded))
	s.revocations, s.key = folder.Register(store.RevocationsName, n.network), folder.LoadGroupKey(n.credentials.Number)
	if err := s.revocations.Refresh(); err != nil {
		n.log.Warn("some revocations are lost: fetching them from the fleet", "error", err)
	}
	trust, stored := n.credentials.Trust, s.revocations.Table()
	saved := keyring.Recall(trust, n.recallRevokers(), stored, s.fileEnded.Load())
	s.authorities = folder.LoadAuthorities()
	saved.Key, saved.Exposed = s.key, trust.Drops(s.authorities)
	_ = s.saveAuthorities(folder, trust, saved) // It is tried again with the revocations.
	_ = s.saveEnded(folder, saved, n.firstKeys) // It is tried again with the revocations.
	if _, handedOver := trust.InCharge(saved.Revocations.Get); handedOver {
		stored = saved.All() // What has lapsed would take up the room of new ones.
		s.revocations.KeepOnly(stored)
	}
	s.foreign, _ = s.foreign.With(stored.Since(saved.Revocations))
	if lapsed := stored.Summary().Len - saved.All().Summary().Len; lapsed > 0 {
		n.log.Warn("some stored revocations are by an authority that is not in ca.crt, and do not count", "count", lapsed)
	}
	return saved
}

// rereadKeyring takes in the revocations of a folder that has been mounted over the first, and gives it those that it lacks.
func (n *Node) rereadKeyring() {
	if n.disk == nil || n.credentials == nil || !n.disk.keyring.moved.Swap(false) {
		return
	}
	var saved gateway.Keyring
	err := n.disk.write(func(*store.Folder) error {
		saved = n.recallKeyring()
		return nil
	})
	if err == nil {
		n.call(func() {
			n.core.RecallKeyring(n.now, saved)
			n.noticeKeyring(firstSavePause)
		})
	}
}

// recallRevokers returns those that ca.crt has listed before, under a CA that it still lists.
func (n *Node) recallRevokers() (former []credential.Signer) {
	trust, stored := n.credentials.Trust, n.disk.folder.LoadRevokers()
	all := slices.Clone(trust.Revokers())
	for _, c := range stored {
		if signer, vouched := trust.Vouches(c); vouched && !slices.ContainsFunc(all, c.Equal) {
			all, former = append(all, c), append(former, signer)
		}
	}
	if slices.ContainsFunc(all, func(c *x509.Certificate) bool { return !slices.ContainsFunc(stored, c.Equal) }) {
		n.disk.keyring.unsavedRevokers = all
		_ = n.disk.keyring.saveRevokers(n.disk.folder) // It is tried again with the revocations.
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

// usableKeys returns those of the key file, unless that is known to have been ended.
func (n *Node) usableKeys() []wire.Key {
	if n.disk != nil && n.disk.keyring.fileEnded.Load() {
		return nil
	}
	return n.keys
}

func (s *storedKeyring) hasEnded(key wire.Key) bool {
	return slices.Contains(s.endedKeys, Fingerprint(key))
}

// saveEnded notes the keys of a file once there is a revocation. That names no key, and a bench's must not end the fleet's.
func (s *storedKeyring) saveEnded(folder *store.Folder, held gateway.Keyring, keys []wire.Key) (err error) {
	all := slices.Clone(s.endedKeys)
	for _, key := range keys {
		if held.Revocations.Summary().Len > 0 && !s.hasEnded(key) {
			all = append(all, Fingerprint(key))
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

// noticeKeyring has it saved after a pause, under the node's mutex.
func (n *Node) noticeKeyring(pause time.Duration) {
	switch d := n.disk; {
	case n.credentials == nil:
	case d == nil:
		time.AfterFunc(0, func() { n.turn(func() { n.core.KeyringStored(n.core.Keyring()) }) })
	case !d.keyringDue:
		d.keyringDue = true
		time.AfterFunc(pause, func() { _ = n.saveKeyring() }) // It is logged.
	}
}

// saveKeyring also gives the core back any revocation that its memory has lost.
func (n *Node) saveKeyring() error {
	d := n.disk
	var held gateway.Keyring
	var fileKeys []wire.Key
	if d == nil || n.credentials == nil || !n.turn(func() { held, fileKeys, d.keyringDue = n.core.Keyring(), n.keys, false }) {
		return nil
	}
	var lost []register.Entry
	err := d.write(func(folder *store.Folder) error {
		s, all := &d.keyring, held.All()
		err := errors.Join(s.saveRevokers(folder), s.saveAuthorities(folder, n.credentials.Trust, held), s.saveEnded(folder, held, fileKeys), s.revocations.Save(all))
		if lost = s.beyond(all); err == nil && held.Key != s.key {
			if err = folder.SaveGroupKey(n.credentials.Number, held.Key); err == nil {
				s.key = held.Key
			}
		}
		return d.health.Note(store.KeyringFile, err)
	})
	n.call(func() {
		if n.core.Revoke(n.now, lost...); err == nil {
			n.core.KeyringStored(held)
		} else if !errors.Is(err, ErrStopping) {
			n.log.Warn("cannot save the revocations and the group key", "error", err)
			n.noticeKeyring(failedSavePause)
		}
	})
	return err
}
