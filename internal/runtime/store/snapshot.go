package store

import (
	"errors"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

// A roster that has only aged is not worth a save until it is staleRosterAge older, or the gateway stops.
const staleRosterAge = 24 * time.Hour

// Snapshot is what a gateway rejoins by.
type Snapshot struct {
	Peers    Peers
	Fleet    gateway.FleetMemory
	Roster   gateway.Roster
	Rate     int
	Lineage  Lineage
	LeafList gateway.LeafList
	// Sightings are empty but for the last, since they have saves of their own.
	Sightings register.Witnessed
	// Last says that the core has said goodbye.
	Last bool
	// Interim says that the folder is in doubt, so that its size, roster and lineage stay as they are.
	Interim bool
}

// Saver writes those parts of each snapshot that have changed. Only one of its methods may run at a time.
type Saver struct {
	Folder  *Folder
	Network string
	Clock   MachineClock
	Health  *Health
	// Saved is what the folder has.
	Saved Snapshot

	leafFiles leafFiles
}

// Save tries each file by itself. It writes nothing if there are no peers: old ones are a better way back in than none.
func (s *Saver) Save(next Snapshot) (failures error) {
	if len(next.Peers.All) == 0 {
		return nil
	}
	// try reports whether a file was written. One that has failed is due in any case.
	try := func(file Part, due bool, write func() error) bool {
		if !due && !s.Health.Failing(file) {
			return false
		}
		err := s.Health.Note(file, write())
		failures = errors.Join(failures, err)
		return err == nil
	}
	folder, saved, wrote := s.Folder, &s.Saved, false
	if !next.Interim {
		_ = s.Label(next.Lineage) // It is tried again below.
	}
	if try(PeersFile, !next.Peers.Equal(saved.Peers), func() error { return folder.Save(next.Peers) }) {
		saved.Peers, wrote = next.Peers, true
	}
	if try(FleetFile, next.Fleet != saved.Fleet && !next.Interim, func() error { return folder.SaveFleet(next.Fleet) }) {
		saved.Fleet, wrote = next.Fleet, true
	}
	otherFiles := next.Interim != saved.Interim
	if try(RosterFile, next.outdates(saved.Roster) || otherFiles, func() error { return s.saveRoster(next) }) {
		saved.Roster, saved.Interim, wrote = next.Roster, next.Interim, true
	}
	next.Lineage.Sample = SampleOf(saved.Roster)
	if try(LineageFile, !next.Lineage.Equal(saved.Lineage) || otherFiles, func() error { return s.saveLineage(next) }) {
		saved.Lineage = next.Lineage
	}
	if try(LinkFile, next.Rate != saved.Rate, func() error { return folder.SaveRate(next.Rate) }) {
		saved.Rate, wrote = next.Rate, true
	}
	if wrote {
		s.Health.Saves.Add(1)
	}
	return errors.Join(failures, s.SaveLeafList(next.LeafList), s.SaveSightings(next.Sightings))
}

// Label must come before anything of a fleet is saved. Without its lineage, a power cut would leave that to whichever fleet comes next.
func (s *Saver) Label(l Lineage) error {
	if len(l.Tags) == 0 || s.Saved.Lineage.Has(l.Tags) {
		return nil
	}
	l.Sample = SampleOf(s.Saved.Roster)
	err := s.Folder.SaveLineage(l)
	if err == nil {
		s.Saved.Lineage = l
	}
	return err
}

// SaveSightings does nothing if they have no timeline, since no other run could use them.
func (s *Saver) SaveSightings(w register.Witnessed) error {
	if w.Timeline == 0 {
		return nil
	}
	return s.Health.Note(SightingsFile, s.Folder.SaveSightings(w, s.Clock))
}

func (s *Saver) saveRoster(next Snapshot) error {
	if next.Interim {
		return s.Folder.SaveInterimRoster(s.Network, next.Lineage, next.Roster)
	}
	return s.Folder.SaveRoster(s.Network, next.Roster)
}

func (s *Saver) saveLineage(next Snapshot) error {
	if next.Interim {
		return s.Folder.SaveInterimLineage(next.Lineage)
	}
	return s.Folder.SaveLineage(next.Lineage)
}

// outdates reports whether a saved roster is worth replacing. Within a generation, a roster only grows.
func (s Snapshot) outdates(saved gateway.Roster) bool {
	r, aged := s.Roster, s.Roster.Age-saved.Age
	if r.Generation != saved.Generation || r.Known.Len() != saved.Known.Len() || r.Renewed.Len() != saved.Renewed.Len() {
		return true
	}
	if s.Last {
		return aged > 0
	}
	return aged >= staleRosterAge
}
