package store

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Only a host has these sealed files, each of a header and a line of JSON. Their loss costs only time, so a damaged one gives nothing.
const (
	leasesName, leasesHeader = "leases", "fernmoor leases 1\n"
	spreadName, spreadHeader = "spread", "fernmoor spread 1\n"
)

// LeaseClock relates the core's clock to those that outlast the process.
type LeaseClock struct {
	MachineClock
	// WallOrigin is the time of day at which the core's read zero, since 1970.
	WallOrigin time.Duration
}

type storedLeases struct {
	Clock  LeaseClock
	Leases []storedLease
}

// storedLease has the profile as bytes, since JSON's strings must be text.
type storedLease struct {
	host.Lease
	Profile []byte
}

type storedEntry struct {
	Key     skipplus.ID
	Version uint64
	Note    []byte
}

func (f *Folder) saveJSON(name, header string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return f.replace(name, seal(header+string(text)+"\n"))
}

func (f *Folder) loadJSON(name, header string, value any) bool {
	stored, _ := f.read(name)
	content, _ := unseal(stored)
	text, known := strings.CutPrefix(content, header)
	return known && stored == string(seal(content)) && json.Unmarshal([]byte(text), value) == nil
}

// SaveLeases replaces a host's long leases, atomically and durably.
func (f *Folder) SaveLeases(leases []host.Lease, clock LeaseClock) error {
	stored := storedLeases{Clock: clock}
	for _, l := range leases {
		stored.Leases = append(stored.Leases, storedLease{l, []byte(l.Profile)})
	}
	return f.saveJSON(leasesName, leasesHeader, stored)
}

// LoadLeases returns them by the present core's clock. If the machine has been off since, only the time of day says how long for.
func (f *Folder) LoadLeases(clock LeaseClock) (leases []host.Lease) {
	var stored storedLeases
	if !f.loadJSON(leasesName, leasesHeader, &stored) {
		return nil
	}
	for _, l := range stored.Leases {
		l.Lease.Profile = string(l.Profile)
		leases = append(leases, l.Lease)
	}
	if clock.Boot != 0 && clock.Boot == stored.Clock.Boot {
		return host.Shifted(leases, stored.Clock.Origin-clock.Origin, true)
	}
	return host.Shifted(leases, stored.Clock.WallOrigin-clock.WallOrigin, false)
}

// SaveSpread replaces the list of leaves as every member has had it, atomically and durably.
func (f *Folder) SaveSpread(list leaflist.Saved) error {
	var stored []storedEntry
	for _, e := range slices.AppendSeq(slices.Collect(list.Leaves.All()), list.Hosts.All()) {
		stored = append(stored, storedEntry{e.Key, e.Version, []byte(e.Note)})
	}
	return f.saveJSON(spreadName, spreadHeader, stored)
}

// LoadSpread returns that.
func (f *Folder) LoadSpread() (list leaflist.Saved) {
	var stored []storedEntry
	if !f.loadJSON(spreadName, spreadHeader, &stored) {
		return list
	}
	var hosts, leaves []register.Entry
	for _, s := range stored {
		if e := (register.Entry{Key: s.Key, Version: s.Version, Note: wire.Note(s.Note)}); hostid.Valid(e.Key) {
			hosts = append(hosts, e)
		} else {
			leaves = append(leaves, e)
		}
	}
	list.Hosts, _ = list.Hosts.With(slices.Values(hosts))
	list.Leaves, _ = list.Leaves.With(slices.Values(leaves))
	return list
}
