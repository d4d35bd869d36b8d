package node

import (
	"errors"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

var errNoCertificate = invalid.Errorf("this agent has no certificate, so it knows no revocations: rotate the fleet key, or move the fleet to certificates")

// storedKeyring is the data folder's copy. It is under the disk's mutex.
type storedKeyring struct {
	revocations *store.Register
	key         keyring.Key
	// foreign are the stored revocations that the credentials do not bear out, as another authority's.
	foreign register.Table
}

// recallKeyring has the disk's turn.
func (n *Node) recallKeyring() gateway.Keyring {
	if n.credentials == nil {
		return gateway.Keyring{}
	}
	folder, s := n.disk.folder, &n.disk.keyring
	s.revocations, s.key = folder.Register(store.RevocationsName, n.network), folder.LoadGroupKey(n.credentials.Number)
	if err := s.revocations.Refresh(); err != nil {
		n.log.Warn("some revocations are lost: fetching them from the fleet", "error", err)
	}
	s.foreign, _ = s.foreign.With(slices.Values(slices.DeleteFunc(slices.Collect(s.revocations.Table().All()), n.credentials.Trust.Admits)))
	table, _ := register.Table{}.With(slices.Values(s.beyond(register.Table{})))
	return gateway.Keyring{Revocations: table, Key: s.key}
}

// beyond returns the stored revocations that a table lacks.
func (s *storedKeyring) beyond(table register.Table) []register.Entry {
	return slices.DeleteFunc(slices.Collect(s.revocations.Table().Since(table)), func(e register.Entry) bool { return s.foreign.Get(e.Key) == e })
}

// noticeKeyring has it saved after a pause, under the node's mutex.
func (n *Node) noticeKeyring(pause time.Duration) {
	if d := n.disk; d != nil && n.credentials != nil && !d.keyringDue {
		d.keyringDue = true
		time.AfterFunc(pause, func() { _ = n.saveKeyring() }) // It is logged.
	}
}

// saveKeyring also gives the core back any revocation that its memory has lost.
func (n *Node) saveKeyring() error {
	d := n.disk
	var held gateway.Keyring
	if d == nil || n.credentials == nil || !n.turn(func() { held, d.keyringDue = n.core.Keyring(), false }) {
		return nil
	}
	var lost []register.Entry
	err := d.write(func(folder *store.Folder) error {
		s := &d.keyring
		err := s.revocations.Save(held.Revocations)
		if lost = s.beyond(held.Revocations); err == nil && held.Key != s.key {
			if err = folder.SaveGroupKey(n.credentials.Number, held.Key); err == nil {
				s.key = held.Key
			}
		}
		return d.note(keyringFile, err)
	})
	n.call(func() {
		if n.core.Revoke(n.now, lost...); err != nil && !errors.Is(err, ErrStopping) {
			n.log.Warn("cannot save the revocations and the group key", "error", err)
			n.noticeKeyring(failedSavePause)
		}
	})
	return err
}

// Revocations returns those that the gateway holds.
func (n *Node) Revocations() (register.Table, error) {
	if n.credentials == nil {
		return register.Table{}, errNoCertificate
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.Keyring().Revocations, nil
}

// Revoke checks revocations, and spreads them. It returns once the data folder has them.
func (n *Node) Revoke(entries ...register.Entry) error {
	held, err := n.Revocations()
	if err != nil {
		return err
	}
	endsKey := slices.ContainsFunc(entries, func(e register.Entry) bool { return credential.Number(e.Key) == credential.FleetKey })
	after, _ := held.With(slices.Values(entries))
	var filer skipplus.ID
	filed := false
	n.turn(func() { filer, filed = n.core.KeyFileAt(entries) })
	switch {
	case slices.ContainsFunc(entries, func(e register.Entry) bool { return !n.credentials.Trust.Admits(e) }):
		return invalid.Errorf("nothing is revoked: the signer is not in this agent's ca.crt, or is another network's")
	case after.Summary().Len > register.MaxWritten:
		return invalid.Errorf("nothing is revoked: a fleet holds at most %d revocations, so replace the authority", register.MaxWritten)
	case !endsKey && filed:
		return invalid.Errorf("nothing is revoked: the fleet still admits gateways with only its key file, as %v says of itself. End that first, with 'fernmoor revoke --fleet-key'", filer)
	case !n.call(func() { n.core.Revoke(n.now, entries...) }):
		return ErrStopping
	}
	return awaitDisk(hungAfter, n.saveKeyring)
}
