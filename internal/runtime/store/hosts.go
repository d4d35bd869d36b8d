package store

import (
	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// HostsIn returns the hosts that a data folder knows of, but for the retired. It changes nothing, so an agent may be running on that.
func HostsIn(dir, network string) (ids []skipplus.ID) {
	read := func(name string) register.Table {
		file := (&Folder{system: files.Machine, dir: dir}).Register(name, network)
		_ = file.Refresh() // What is sound of it counts.
		return file.Table()
	}
	retirements := read(RetirementsName)
	var hosts leaflist.Hosts
	hosts.Follow(leaflist.Saved{Hosts: read(hostsName)})
	for _, host := range hosts.All() {
		if !register.IsRetired(retirements.Get(host.ID).Version) {
			ids = append(ids, host.ID)
		}
	}
	return ids
}
