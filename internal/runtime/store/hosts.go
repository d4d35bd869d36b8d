package store

import (
	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// HostsIn returns the hosts that a data folder knows of. It changes nothing, so an agent may be running on that.
func HostsIn(dir, network string) (ids []skipplus.ID) {
	file := (&Folder{system: files.Machine, dir: dir}).Register(hostsName, network)
	_ = file.Refresh() // What is sound of it counts.
	var hosts leaflist.Hosts
	hosts.Follow(leaflist.Saved{Hosts: file.Table()})
	for _, host := range hosts.All() {
		ids = append(ids, host.ID)
	}
	return ids
}
