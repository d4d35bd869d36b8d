package store

import (
	"errors"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

// The list of leaves is two registers. A fleet that has no host has neither file.
const hostsName, leavesName = "hosts", "leaves"

// leafFiles are those registers.
type leafFiles struct{ hosts, leaves *Register }

// LoadLeafList returns all that is sound of the saved list. It must come before any Save that is to replace it.
func (s *Saver) LoadLeafList() (gateway.LeafList, error) {
	f := leafFiles{s.Folder.Register(hostsName, s.Network), s.Folder.Register(leavesName, s.Network)}
	damage := errors.Join(f.hosts.Refresh(), f.leaves.Refresh())
	s.leafFiles, s.Saved.LeafList = f, gateway.LeafList{Hosts: f.hosts.Table(), Leaves: f.leaves.Table()}
	return s.Saved.LeafList, damage
}

// saveLeafList replaces what the folder has, which may be another fleet's.
func (s *Saver) saveLeafList(list gateway.LeafList) error {
	if s.leafFiles.hosts == nil {
		_, _ = s.LoadLeafList() // Damage is replaced.
	}
	return errors.Join(s.leafFiles.hosts.replace(list.Hosts), s.leafFiles.leaves.replace(list.Leaves))
}

// replace is Save for a table that is not to be merged with the stored one.
func (r *Register) replace(table register.Table) error {
	_ = r.Refresh() // The folder may have been replaced. Damage is reported when it is loaded.
	r.table = register.Table{}
	if table.Summary().Len == 0 {
		r.current, r.stored = "", register.Summary{}
	}
	return r.Save(table)
}
