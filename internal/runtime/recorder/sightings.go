package recorder

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

// Sightings say when each neighbor was last heard, which can end a retirement that was made beyond a cut.
const (
	// They are saved firstSightingPause after a change, which lets a new neighbor be heard. While changes go on, the pause doubles, to spare the flash.
	// A gateway has dozens of witnesses, so one of them still saves soon.
	firstSightingPause, lastSightingPause = 3 * time.Second, register.LongestSavePause
	// Behind a cut it may have only a few. They save with no change, and the pause grows with the length of the cut, so that a day takes about 300 saves.
	cutOffSightingPause, cutPerPause = 12 * time.Second, 40
	// The large side of a cut cannot tell that from an outage. It saves again so long after it has lost a neighbor, which shows that the rest outlived that.
	// The third is for slow links, on which the other side takes longer to know that it is cut off.
	secondSavePause, thirdSavePause = 30 * time.Second, 90 * time.Second
	// answersComeWithin of an alarm, the neighbors that still can have answered it. The save at the alarm promises one then,
	// so a gateway that dies before it knows who is on its side doubts only a retirement of those seconds.
	answersComeWithin = 2 * time.Second
	// retractPause is the least time between a save and one that takes some of it back.
	retractPause = time.Second
)

type sightingSaves struct {
	// lookAt is when to save them, if the flash has had its rest, and secondAt and thirdAt when to do so after a loss.
	lookAt, secondAt, thirdAt base.Time
	// That rest is pause, from savedAt.
	savedAt, pause base.Time
	// cutAt is when the first save of the present cut was made, or zero.
	cutAt base.Time
	// alarmAt is when to save them at the first sign of a cut, answeredAt when to add who has answered, and calmAt when to say that it was none.
	alarmAt, answeredAt, calmAt base.Time
	// saved is what was last given to the disk, at writtenAt.
	saved     register.Witnessed
	writtenAt base.Time
}

func newSightingSaves() sightingSaves {
	return sightingSaves{lookAt: base.Never, secondAt: base.Never, thirdAt: base.Never, alarmAt: base.Never, answeredAt: base.Never, calmAt: base.Never}
}

func (s *sightingSaves) wakeAt() base.Time { return min(s.lookAt, s.promisedAt()) }

// promisedAt is the next save on which others rely, and which so waits for no rest.
func (s *sightingSaves) promisedAt() base.Time {
	return min(s.secondAt, s.thirdAt, s.alarmAt, s.answeredAt, s.calmAt)
}

// noticeSighting follows a neighbor's coming or going, or a new timeline.
func (r *Recorder) noticeSighting() {
	if r.HasFolder {
		r.sightings.lookAt = min(r.sightings.lookAt, r.now+firstSightingPause)
	}
}

// noticeLoss follows a neighbor's going with no goodbye.
func (r *Recorder) noticeLoss() {
	if r.HasFolder {
		r.sightings.secondAt, r.sightings.thirdAt = r.now+secondSavePause, r.now+thirdSavePause
	}
}

// noticeSuspects comes seconds before this gateway can know that it is cut off, and so before the other side can retire anybody here.
func (r *Recorder) noticeSuspects() {
	s := &r.sightings
	if !r.HasFolder {
		return
	}
	// A second alarm may be a cut that follows a storm. The disk must then promise a save that is far enough off, and say who still answers.
	if s.cutAt == 0 && (s.calmAt == base.Never || s.calmAt-r.now < cutOffSightingPause/2) {
		s.alarmAt, s.answeredAt, s.calmAt = r.now, r.now+answersComeWithin, r.now+cutOffSightingPause
	}
	s.lookAt = min(s.lookAt, max(r.now, s.writtenAt+retractPause))
}

func (r *Recorder) sightingsDue(situation Situation) *register.Witnessed {
	s, core := &r.sightings, r.Host.Core()
	if s.wakeAt() > r.now {
		return nil
	}
	promised := s.promisedAt() <= r.now
	for _, at := range [...]*base.Time{&s.secondAt, &s.thirdAt, &s.alarmAt, &s.answeredAt, &s.calmAt} {
		if *at <= r.now {
			*at = base.Never
		}
	}
	unfit := situation.Paused || situation.Loading || situation.Doubted != nil
	s.lookAt = r.now + firstSightingPause
	if unfit {
		return nil
	}
	witnessed, cutOff := core.Witnessed(), core.LacksMajority()
	switch {
	case promised || s.maySave(r.now, cutOff) || witnessed.HasReturn(s.saved):
		s.lookAt = base.Never
	case witnessed.Retracts(s.saved):
		// Such a save calls no further run unended, so neighbors that come and go cannot chain them.
		witnessed.Unended = slices.DeleteFunc(witnessed.Unended, func(is register.Sighting) bool {
			return !slices.ContainsFunc(s.saved.Unended, func(was register.Sighting) bool { return was.ID == is.ID })
		})
	default:
		return nil
	}
	var nextSave time.Duration
	neighbors, _ := core.TableSize()
	if cutOff && neighbors > 0 {
		// The other side may retire a neighbor that runs, and all here may then lose power.
		s.cutAt = cmp.Or(s.cutAt, r.now)
		nextSave = min(max((r.now-s.cutAt)/cutPerPause, cutOffSightingPause), lastSightingPause)
		s.lookAt = min(s.lookAt, r.now+nextSave)
	} else {
		s.cutAt = 0
	}
	if s.calmAt != base.Never {
		// A disk keeps whole seconds, and none would say that there is no promise.
		nextSave = max(nextSave, min(s.answeredAt, s.calmAt)-r.now, time.Second)
	}
	witnessed.Promise(nextSave)
	if witnessed.Timeline == 0 {
		return nil // No other run could use them.
	}
	s.saved, s.writtenAt = witnessed, r.now
	return &witnessed
}

func (s *sightingSaves) maySave(now base.Time, cutOff bool) bool {
	rested := now - s.savedAt
	switch {
	case rested > 2*s.pause:
		s.pause = firstSightingPause
	case rested >= s.pause:
		s.pause = min(2*s.pause, lastSightingPause)
	case !cutOff || rested < cutOffSightingPause:
		return false
	}
	s.savedAt = now
	return true
}
