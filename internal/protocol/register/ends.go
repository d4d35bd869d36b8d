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
// Without such an answer it could not tell a storm from a cut, since its disk is the same after both.

const (
	// It asks so many times, each time the next askEach of its neighbors, and then lists the gateway.
	askTimes, askEach, askPause = 8, 16, 750 * time.Millisecond
	// mostRuns fit into one message.
	mostRuns = 48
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
		// Only a save that promises the next is kept up to date about who answers.
		if seen.Answering && earlier.NextSave > 0 {
			r.companions = append(r.companions, seen.ID)
		}
	}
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
		s.SawEnd = true
		s.check = s.hash()
	}
}

func (r *Retirements) askAboutEnds(runs []wire.Run) {
	r.askAt = base.Never
	if len(runs) == 0 {
		return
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
	var ended []wire.Run
	for _, run := range m.Runs[:min(len(m.Runs), mostRuns)] {
		at := Moment{run.Timeline, run.Seconds}
		if !m.Asks {
			r.outlived = slices.DeleteFunc(r.outlived, func(o outlived) bool { return o.ID == run.ID && r.knowsBetter(from.ID, at, o) })
		} else if s := r.sightingOf(run.ID); s != nil && s.check == s.hash() && s.SawEnd && s.mayBeAsLateAs(at) {
			ended = append(ended, wire.Run{ID: s.ID, Timeline: s.Timeline, Seconds: s.Seconds})
		}
	}
	if len(ended) > 0 {
		r.Pacer.Post(pacer.Chores, from.Address, &wire.Ends{Runs: ended})
	}
}

func (m Moment) mayBeAsLateAs(other Moment) bool {
	return m.Timeline == other.Timeline && !other.surelyAfter(m)
}

// knowsBetter reports whether a witness, which last heard a gateway at a moment and then lost it, was on that one's side.
func (r *Retirements) knowsBetter(witness skipplus.ID, last Moment, o outlived) bool {
	held := r.table.Get(o.ID)
	lost, known := r.unseenSince(held)
	wasCompanion := !o.Carried && slices.Contains(r.companions, witness)
	heardPastMaker := known && last.surelyAfter(lost) && !r.beforeNextSave(o, held)
	return last.mayBeAsLateAs(o.Moment) && (wasCompanion || heardPastMaker)
}

// Retracts reports whether an earlier save says something that could end a good retirement, or clear a doubt, and that is no longer so.
func (w Witnessed) Retracts(saved Witnessed) bool {
	return slices.ContainsFunc(saved.Sightings, func(was Sighting) bool {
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
