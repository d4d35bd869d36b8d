package store

import (
	"errors"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

// The list of leaves is kept as three registers. A fleet that has no host has none of the files.
// Each new leaf is saved at once, so the newest have a small file of their own, which spares the flash.
const hostsName, leavesName, newLeavesName = "hosts", "leaves", "newleaves"

// mostNewLeaves take about 8 KB.
const mostNewLeaves = 256

// leafFiles are those registers.
type leafFiles struct{ hosts, leaves, newLeaves *Register }

// LoadLeafList returns all that is sound of the saved list. It must come before any Save that is to replace it.
func (s *Saver) LoadLeafList() (gateway.LeafList, error) {
	open := func(name string) *Register { return s.Folder.Register(name, s.Network) }
	f := leafFiles{open(hostsName), open(leavesName), open(newLeavesName)}
	damage := errors.Join(f.hosts.Refresh(), f.leaves.Refresh(), f.newLeaves.Refresh())
	leaves, _ := f.leaves.Table().With(f.newLeaves.Table().All())
	s.leafFiles, s.Saved.LeafList = f, gateway.LeafList{Hosts: f.hosts.Table(), Leaves: leaves}
	return s.Saved.LeafList, damage
}

// SaveLeafList saves only that, if it has changed.
func (s *Saver) SaveLeafList(list gateway.LeafList) error {
	if list.Sum() == s.Saved.LeafList.Sum() && !s.Health.Failing(LeavesFile) {
		return nil
	}
	err := s.Health.Note(LeavesFile, s.replaceLeafList(list))
	if err == nil {
		s.Saved.LeafList = list
	}
	return err
}

// replaceLeafList keeps nothing of what the folder has, which may be another fleet's.
func (s *Saver) replaceLeafList(list gateway.LeafList) error {
	if s.leafFiles.hosts == nil {
		_, _ = s.LoadLeafList() // Damage is replaced.
	}
	f := s.leafFiles
	_ = f.leaves.Refresh() // as in replace
	old := f.leaves.Table()
	newest, _ := register.Table{}.With(list.Leaves.Since(old))
	together, _ := old.With(newest.All())
	adds := f.leaves.Has(old) && together.Summary() == list.Leaves.Summary()
	if !adds || newest.Summary().Len > mostNewLeaves {
		if err := f.leaves.replace(list.Leaves); err != nil {
			return err
		}
		newest = register.Table{}
	}
	return errors.Join(f.hosts.replace(list.Hosts), f.newLeaves.replace(newest))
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
