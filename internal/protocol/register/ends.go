package register

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A witness that lost power does not know when a neighbor's run ended. But one that was on the same side of any cut may have seen that end,
// and has then held the retirement against it itself. So the first asks before it raises a doubt.
//
// It also asks when its own run ended. If that was well before the retirement, it has nothing to say about it.
//
// Without such an answer it could not tell a storm from a cut, since its disk is the same after both.

const (
	// It asks so many times, each time the next askEach of its neighbors, and then lists the gateway.
	askTimes, askEach, askPause = 8, 16, 750 * time.Millisecond
	// mostRuns fit into one message.
	mostRuns = 48
	// longAbsence is more than a restart takes, so that neither a rollout nor a crash loop wears the neighbors' flash.
	longAbsence = time.Minute
)

// outlived is a sighting that an earlier run has left as unended.
type outlived struct {
	Sighting
	// nextSave is as in [Witnessed].
	nextSave time.Duration
	asked    uint8
}

func (r *Retirements) recallUnended(earlier Witnessed) {
	for _, seen := range earlier.Unended {
		o := outlived{Sighting: seen, nextSave: earlier.NextSave}
		if seen.Carried {
			o.nextSave = time.Duration(seen.CarriedNextSave) * time.Second
		}
		r.outlived = append(r.outlived, o)
		// Only a save that promises the next is kept up to date about who answers. Any other is about the two that are probed all the time.
		if seen.Answering && (earlier.NextSave > 0 || r.wasAdjacent(seen.ID, earlier)) {
			r.companions = append(r.companions, seen.ID)
		}
	}
}

// wasAdjacent reports whether a save has no neighbor between this gateway and another.
func (r *Retirements) wasAdjacent(id skipplus.ID, earlier Witnessed) bool {
	low, high := min(id, r.Self.ID), max(id, r.Self.ID)
	return !slices.ContainsFunc(earlier.Unended, func(s Sighting) bool { return !s.Carried && low < s.ID && s.ID < high })
}

// overBy returns a moment that follows a sighting from an earlier run or timeline, or zero. The earliest stands while the live timeline can be compared with it.
func (r *Retirements) overBy(s Sighting) Moment {
	t := &r.timeline
	if _, kin := t.before(s.OverBy.Timeline); !t.exists() || kin && s.OverBy.Timeline != 0 {
		return s.OverBy
	}
	return t.momentOf(max(r.began, t.began) + time.Second)
}

// endOutlived ends the doubt about a run if this gateway had its power back before the retirement was made, and has not heard that run since.
// It then answers others who ask, like one that saw the end.
func (r *Retirements) endOutlived(s *sighting) {
	o, held := r.outlivedOf(s.Sighting), r.table.Get(s.ID)
	if o == nil || !IsRetired(held.Version) {
		return
	}
	if r.wasBackBefore(o.Sighting, held) {
		r.outlived = slices.DeleteFunc(r.outlived, func(o outlived) bool { return o.ID == s.ID })
		s.SawEnd = true
		r.markSpent(s)
	}
}

// wasBackBefore reports whether the run of this gateway that left an unended sighting was over before a retirement.
func (r *Retirements) wasBackBefore(s Sighting, retirement Entry) bool {
	made, _ := momentOf(retirement)
	at, known := r.timeOf(made)
	bySaves := made.surelyAfter(s.OverBy) || r.beganAfter(made, s.OverBy) || r.beganAfter(made, r.overBy(s))
	return bySaves || known && at-timelineMargin > r.began
}

func (r *Retirements) outlivedOf(s Sighting) *outlived {
	for i := range r.outlived {
		if o := &r.outlived[i]; o.ID == s.ID && o.Moment == s.Moment {
			return o
		}
	}
	return nil
}

// lastMissedAt returns when the newest suspect was first tried in vain. Whoever was heard since is not beyond the cut that has taken that one.
func (r *Retirements) lastMissedAt() base.Time {
	at := base.LongAgo
	for _, n := range r.Overlay.Neighbors {
		if n.Doubted() && n.Probing() {
			at = max(at, n.Challenge().FirstAt)
		}
	}
	return at
}

// Removed takes in that a neighbor has left the table.
func (r *Retirements) Removed(n *overlay.Neighbor, why overlay.Removal) {
	s := r.sightingOf(n.ID)
	ended := why == overlay.Silent || why == overlay.Departed
	// One that was only stored from the disk has not been seen in this run.
	if ended && s != nil && s.check == s.hash() && r.outlivedOf(s.Sighting) == nil && n.Boot != 0 {
		s.SawEnd, s.Left = true, why == overlay.Departed
		s.check = s.hash()
	}
}

// listDoubted undoes the retirements that are in doubt, once nobody has known better.
func (r *Retirements) listDoubted() {
	runs := slices.Concat(r.listBeside(), r.listUnseen())
	r.askAt = base.Never
	if len(runs) == 0 {
		return
	}
	if len(r.companions) > 0 {
		runs = append(runs, wire.Run{ID: r.Self.ID})
	}
	neighbors, posted := r.Overlay.Neighbors, 0
	for range min(askEach, len(neighbors)) {
		r.askNext++
		for some := range slices.Chunk(runs, mostRuns) {
			r.Pacer.Post(pacer.Chores, neighbors[int(r.askNext)%len(neighbors)].Address, &wire.Ends{Asks: true, Runs: some})
			posted++
		}
	}
	r.askAt = r.Self.Now + max(askPause, r.Pacer.Takes(4*posted))
}

func (r *Retirements) onEnds(from *session.Sender, m *wire.Ends) {
	var answers []*wire.Ends
	for _, run := range m.Runs[:min(len(m.Runs), mostRuns)] {
		s, at := r.sightingOf(run.ID), Moment{run.Timeline, run.Seconds}
		switch {
		case !m.Asks && run.ID == r.Self.ID:
			r.takeOwnEnd(from.ID, at)
		case s == nil || s.check != s.hash():
		case m.Asks && run.ID == from.ID:
			if n := r.Overlay.Neighbors.Find(from.ID); n != nil && n.Boot != 0 && n.Boot == s.returned.boot {
				answers = withEnd(answers, Sighting{ID: from.ID, Moment: s.returned.after})
			}
		case !m.Asks && r.mayBeAsLate(at, s.Moment):
			r.takeEnd(from.ID, m, s, at)
		case m.Asks && s.SawEnd:
			if seen := r.onTimelineOf(at, s.Sighting); r.mayBeAsLate(seen.Moment, at) {
				answers = withEnd(answers, seen)
			}
		}
	}
	for _, answer := range answers {
		r.Pacer.Post(pacer.Chores, from.Address, answer)
	}
}

// withEnd adds a sighting to the answer that has its facts.
func withEnd(answers []*wire.Ends, s Sighting) []*wire.Ends {
	i := slices.IndexFunc(answers, func(m *wire.Ends) bool { return m.Left == s.Left && m.Spent == s.Spent })
	if i < 0 {
		i, answers = len(answers), append(answers, &wire.Ends{Left: s.Left, Spent: s.Spent})
	}
	answers[i].Runs = append(answers[i].Runs, wire.Run{ID: s.ID, Timeline: s.Timeline, Seconds: s.Seconds})
	return answers
}

// takeEnd takes in that another witness last heard a run at a moment, and saw it end. A goodbye ends it on whichever side it was heard.
func (r *Retirements) takeEnd(witness skipplus.ID, m *wire.Ends, s *sighting, last Moment) {
	if o := r.outlivedOf(s.Sighting); o != nil && (m.Left || r.wasOnItsSide(witness, last, *o)) {
		r.outlived = slices.DeleteFunc(r.outlived, func(o outlived) bool { return o.ID == s.ID })
	}
	if m.Spent && s.asked > 0 && !s.Spent {
		r.markSpent(s)
	}
}

// takeOwnEnd takes in that another last heard this gateway's earlier run at a moment, and then lost it.
func (r *Retirements) takeOwnEnd(witness skipplus.ID, last Moment) {
	if slices.Contains(r.companions, witness) {
		r.outlived = slices.DeleteFunc(r.outlived, func(o outlived) bool { return !o.Carried && o.nextSave == 0 && r.hadTimeToSaveLoss(o, last) })
	}
}

// mayBeAsLate compares two sightings of one gateway. That ran on one timeline at a time, so one on a later timeline is the later.
func (r *Retirements) mayBeAsLate(m, other Moment) bool {
	before, _ := r.timeline.before(m.Timeline)
	isOthers := func(end timelineEnd) bool { return end.Timeline != 0 && end.Timeline == other.Timeline }
	return m.Timeline == other.Timeline && !other.surelyAfter(m) || slices.ContainsFunc(before, isOthers)
}

// wasOnItsSide reports whether a witness, which last heard a gateway at a moment and then lost it, was on that one's side.
func (r *Retirements) wasOnItsSide(witness skipplus.ID, last Moment, o outlived) bool {
	held := r.table.Get(o.ID)
	lost, known := r.unseenSince(held)
	wasCompanion := !o.Carried && slices.Contains(r.companions, witness) && (o.nextSave > 0 || r.hadTimeToSaveLoss(o, last))
	heardPastMaker := known && last.surelyAfter(lost) && !r.beforeNextSave(o, held)
	return wasCompanion || heardPastMaker
}

// hadTimeToSaveLoss is for a save that promised no other, and by which an adjacent witness still answered.
// Had this gateway lived until the retirement with a cut between the two, it would have saved that one's end: see [Witnessed.Retracts].
func (r *Retirements) hadTimeToSaveLoss(o outlived, last Moment) bool {
	held := r.table.Get(o.ID)
	made, _ := momentOf(held)
	lost, told := r.wordOfUnseen(held)
	sameClock := told && o.Timeline == lost.Timeline && last.Timeline == lost.Timeline
	return sameClock && !o.surelyAfter(lost) && min(made.since(lost), made.since(last)) > lossSavedWithin
}

// Promise says when the next save is due, or that none is. A save that promises none has seen no sign of a cut, so a probe under way is none either.
func (w *Witnessed) Promise(nextSave time.Duration) {
	w.NextSave, w.Leases.NextSave = nextSave, nextSave
	if nextSave > 0 {
		return
	}
	for i, seen := range w.Unended {
		w.Unended[i].Answering = !seen.Carried && !seen.Missed
		w.Sightings[slices.Index(w.Sightings, seen)] = w.Unended[i]
	}
}

// Retracts reports whether an earlier save says something that could end a good retirement, or clear a doubt, and that is no longer so.
func (w Witnessed) Retracts(saved Witnessed) bool {
	return w.Leases.lacksSomeOf(saved.Leases) || slices.ContainsFunc(saved.Sightings, func(was Sighting) bool {
		at := slices.IndexFunc(w.Sightings, func(s Sighting) bool { return s.ID == was.ID })
		if at < 0 {
			return false
		}
		is := w.Sightings[at]
		ended := is.SawEnd && slices.Contains(saved.Unended, was)
		missed := saved.NextSave > 0 && was.Answering && is.Missed
		return ended || missed || is.Spent && !was.Spent
	})
}

// HasReturn reports whether a gateway runs that an earlier save has as gone for a while. It may have been retired meanwhile.
func (w Witnessed) HasReturn(saved Witnessed) bool {
	return slices.ContainsFunc(saved.Sightings, func(was Sighting) bool {
		at := slices.IndexFunc(w.Unended, func(s Sighting) bool { return s.ID == was.ID && !s.Carried })
		if at < 0 || !was.SawEnd && !was.Carried {
			return false
		}
		is := w.Unended[at]
		return is.Timeline != was.Timeline || is.since(was.Moment) > longAbsence
	})
}
