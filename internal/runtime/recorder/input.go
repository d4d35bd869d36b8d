package recorder

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

// Event is one of the core's.
type Event base.Event

func (e Event) step(r *Recorder) {
	switch e.Kind {
	case base.EventRateChanged:
		r.noticeRate()
	case base.EventRegisterChanged:
		r.noticeRegister()
		r.noticeSighting()
		return
	case base.EventManySuspects:
		r.noticeSuspects()
		return
	case base.EventRosterChanged:
		r.noticeRoster()
		r.findNewcomers()
	case base.EventNeighborAdded:
		r.noticeNeighbor(e.Peer.ID)
		r.noticeSighting()
	case base.EventNeighborRemoved:
		r.noticeSighting()
	case base.EventPeerLost:
		r.noticeLoss()
	default:
	}
	r.planPeers()
}

// Resized says that the core has counted another size of the fleet. That seldom changes, and a restart without it may mislead.
type Resized struct{}

func (Resized) step(r *Recorder) {
	r.peers.pressing = true
	r.savePeersSoon()
}

// LeavesChanged says that the list of leaves has. The driver saves that by itself.
type LeavesChanged struct{}

func (LeavesChanged) step(r *Recorder) {
	r.feed.rosterGrewAt = r.now // A new leaf may still be joining.
}

// RosterLoaded gives the roster that the data folder has.
type RosterLoaded struct{ Roster gateway.Roster }

func (l RosterLoaded) step(r *Recorder) {
	r.peers.stored, r.feed.rosterIDs = l.Roster, l.Roster.Known.Len()
}

// RecordLoaded says that the data folder's outage list and retirements have been read.
type RecordLoaded struct {
	// Unfetched says that it has never had the fleet's retirements.
	Unfetched bool
}

func (l RecordLoaded) step(r *Recorder) {
	r.feed.loadedAt, r.feed.everFetched = r.now, r.feed.everFetched || !l.Unfetched
	r.record.runsDue = true
	r.planIdleTick()
}

// FolderChanged says that the data folder may lack something that no change of the core will announce.
type FolderChanged struct{}

func (FolderChanged) step(r *Recorder) { r.savePeersSoon() }

// ListChanged says that the outage list has been used or changed, so that it must be ticked and saved.
type ListChanged struct{}

func (ListChanged) step(r *Recorder) { r.planTick() }

// ExpectedChanged says that the ids which the outage list expects may have changed, other than by the core's roster and register.
type ExpectedChanged struct{}

func (ExpectedChanged) step(r *Recorder) { r.feed.compared = rosterMark{} }

// PeersSaved answers [Ready.SavePeers].
type PeersSaved struct{ Failed bool }

func (s PeersSaved) step(r *Recorder) {
	if s.Failed {
		r.retryPeers()
	} else {
		r.peers.retryPause = 0
	}
}

// SightingsFailed answers [Ready.Sightings], if those could not be saved.
type SightingsFailed struct{}

func (SightingsFailed) step(r *Recorder) { r.noticeSighting() }

// Ticked answers [Ready.Tick].
type Ticked struct {
	// InUse says that a watch is open or wanted, or that the list has anything. With no watch open, its dates must still follow the clock.
	InUse bool
}

func (t Ticked) step(r *Recorder) { r.endTick(t.InUse) }

// RecordSaved says how any save of the record has gone.
type RecordSaved struct {
	// Save is the one that has ended.
	Save RecordSave
	Took time.Duration
	// Failed says that some file could not be written, and Replaced that the list's had been changed from outside.
	Failed, Replaced bool
	// Pending says that some of the fleet's retirements were left for later.
	Pending bool
	// Stored, unless nil, is the retirements that the disk now has. The driver must tell the core, which may then say so to others.
	Stored *register.Table
}

func (s RecordSaved) step(r *Recorder) { r.endRecordSave(s) }
