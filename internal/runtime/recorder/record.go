package recorder

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// While the outage list is in use it is ticked each second, and the record is saved after each tick. A tick does not wait for a slow disk.
const (
	// A save that fails may have written much in vain, so a rest of ten times its length follows.
	restPerFailure, maxFailureRest = 10, 5 * time.Second
	// idlePause is how soon a gateway that has no record looks again whether one has appeared, as by a late mount.
	idlePause = 4 * time.Second
)

// RecordSave says how to save the record.
type RecordSave struct {
	// Hurry says that another gateway waits for the retirements, so that none may be left for later.
	Hurry bool
	// Fetched says that the core has had the fleet's retirements. Once they are saved, so has the folder.
	Fetched bool
	// planned: it has come from Ready.
	planned bool
}

// Tick is a second's work on the outage list.
type Tick struct {
	// Feed is nil while the gateway is paused or leaving.
	Feed *Feed
	// Testify asks that the core be given the list's [Testimony].
	Testify bool
}

type recordSaves struct {
	tickAt base.Time
	// ticking and saving: Ready has asked for that, and has had no answer. awake: that tick has a feed.
	ticking, saving, awake bool
	// runsDue: the register or the list has changed since the last tick with Testify.
	runsDue bool
	// due: a save is to begin, from restsUntil on.
	due, hurry bool
	restsUntil base.Time
}

func newRecordSaves() recordSaves { return recordSaves{tickAt: base.Never} }

func (s *recordSaves) tickWakeAt() base.Time {
	if s.ticking {
		return base.Never
	}
	return s.tickAt
}

func (s *recordSaves) saveWakeAt() base.Time {
	if s.saving || !s.due {
		return base.Never
	}
	return s.restsUntil
}

func (s *recordSaves) wakeAt() base.Time { return min(s.tickWakeAt(), s.saveWakeAt()) }

func (r *Recorder) planTick() { r.record.tickAt = min(r.record.tickAt, r.now+ledger.TickEvery) }

func (r *Recorder) planIdleTick() {
	if r.Shared {
		r.record.tickAt = min(r.record.tickAt, r.now+idlePause+ledger.TickEvery)
	}
}

func (r *Recorder) noticeRegister() {
	s, core := &r.record, r.Host.Core()
	if core != nil && core.TakeRetirementsWanted() && r.HasFolder {
		s.due, s.hurry = true, true
	}
	s.runsDue = true
	r.planTick()
}

func (r *Recorder) tickDue() *Tick {
	s := &r.record
	if s.tickWakeAt() > r.now {
		return nil
	}
	tick := &Tick{Feed: r.nextFeed(true)}
	s.tickAt, s.ticking, s.awake = base.Never, true, tick.Feed != nil
	if s.awake {
		tick.Testify, s.runsDue = s.runsDue, false
	}
	return tick
}

func (r *Recorder) endTick(inUse bool) {
	s := &r.record
	s.ticking, s.due = false, s.due || s.awake
	if inUse {
		r.planTick()
	} else {
		r.planIdleTick()
	}
}

// RecordSave returns how to make a save that Ready has not asked for, as the last before a stop. It too is answered with [RecordSaved].
func (r *Recorder) RecordSave() RecordSave {
	return RecordSave{Fetched: r.Host.Core().HasFleetsRetirements()}
}

func (r *Recorder) recordDue() *RecordSave {
	s := &r.record
	if s.saveWakeAt() > r.now {
		return nil
	}
	save := r.RecordSave()
	save.Hurry, save.planned = s.hurry, true
	s.due, s.hurry, s.saving = false, false, true
	return &save
}

func (r *Recorder) endRecordSave(saved RecordSaved) {
	s := &r.record
	if saved.Save.planned {
		s.saving = false
	}
	if saved.Failed {
		s.restsUntil = r.now + min(restPerFailure*saved.Took, maxFailureRest)
	}
	if saved.Replaced {
		s.runsDue = true
		r.savePeersSoon()
	}
	if saved.Failed || saved.Pending || saved.Replaced {
		r.planTick()
	}
}
