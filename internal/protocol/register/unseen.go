package register

import (
	"encoding/binary"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A center may retire a gateway which runs beyond a cut. If that then loses power together with its neighbors,
// their disks say only that it still ran at their last save. Where no clock shows that it did not run past the retirement, they list it again.
//
// On the small side they know of the cut, and save again and again. Only a retirement before the save that was next due is in doubt.
// The large side cannot tell a cut from an outage. But then the center is cut off, and says since when it has not seen the gateway,
// in a second register that is empty in most fleets. No disk has that: the center writes it again while it is cut off.
// So the retirement itself says that there was such a word. If power cuts have erased that, it may have named any time.

const (
	unseenTopic wire.Topic = 3
	// A note has the retirement's moment, and the second of that timeline from which its maker has not seen the gateway.
	unseenNote = 12
	// SecondSaveWithin of a cut, its large side has saved its sightings a second time.
	SecondSaveWithin = 40 * time.Second
	// lossSavedWithin of it, a gateway has saved the end of an adjacent neighbor beyond it. That is 10 s for the verdict as above, 3 s for the save, and rounding.
	lossSavedWithin = 15 * time.Second
	// LongestSavePause is how long the small side waits between saves at most.
	LongestSavePause = 15 * time.Minute
	// cutShowsWithin is how soon a center knows that it is cut off.
	cutShowsWithin = 30 * time.Second
)

func newUnseen(parts Parts) Register {
	admits := func(e Entry) bool { return len(e.Note) == unseenNote && e.Version <= MaxVersion }
	return New(parts, Config{Topic: unseenTopic, Admits: admits}, Table{})
}

func noteOfUnseen(retired Moment, since uint32) wire.Note {
	note := binary.BigEndian.AppendUint32(nil, retired.Timeline)
	note = binary.BigEndian.AppendUint32(note, retired.Seconds)
	return wire.Note(binary.BigEndian.AppendUint32(note, since))
}

// Unseen takes in that this gateway, which is cut off, has not been able to see another since a time. That matters if it was retired later.
func (r *Retirements) Unseen(id skipplus.ID, since base.Time) {
	held, from := r.table.Get(id), r.timeline.momentOf(max(since, r.timeline.began))
	made, known := momentOf(held)
	inCut := known && made.Timeline == from.Timeline && made.since(from) > -cutShowsWithin
	if IsRetired(held.Version) && inCut && r.unseen.table.Get(id).Version < held.Version {
		r.unseen.Write(Entry{Key: id, Version: held.Version, Note: noteOfUnseen(made, from.Seconds)})
		r.markUnseen(id)
	}
}

// markUnseen needs no new version, since the lower note stands.
func (r *Retirements) markUnseen(id skipplus.ID) {
	held := r.table.item(id)
	d := Read(held.Entry)
	d.Unseen = true
	r.spread(r.merge(func(yield func(Entry, tick) bool) { yield(d.Entry(), held.madeBy) }))
}

// unseenSince returns what Unseen was told of a retirement, wherever that was, or the start of its timeline if that is lost.
func (r *Retirements) unseenSince(retirement Entry) (since Moment, known bool) {
	if since, known = r.wordOfUnseen(retirement); known {
		return since, true
	}
	d := Read(retirement)
	return Moment{Timeline: d.Moment.Timeline}, d.Unseen
}

func (r *Retirements) wordOfUnseen(retirement Entry) (since Moment, known bool) {
	made, placed := momentOf(retirement)
	note := r.unseen.table.Get(retirement.Key).Note
	if !IsRetired(retirement.Version) || !placed || len(note) != unseenNote {
		return since, false
	}
	since = Moment{made.Timeline, binary.BigEndian.Uint32([]byte(note[unseenNote-4:]))}
	return since, note == noteOfUnseen(made, since.Seconds)
}

// listUnseen undoes each retirement that a run may have outlasted, which outlived one of this gateway's. All who do so write the same entry.
// It returns the runs that others must first be asked about: see ends.go.
func (r *Retirements) listUnseen() (open []wire.Run) {
	r.outlived = slices.DeleteFunc(r.outlived, func(o outlived) bool {
		s := r.sightingOf(o.ID)
		return s == nil || s.Moment != o.Moment || r.endedBeforeCut(o)
	})
	for i := range r.outlived {
		o := &r.outlived[i]
		switch held := r.table.Get(o.ID); {
		case !r.Self.Joined || !r.beforeNextSave(*o, held) && !r.unseenByMaker(*o, held):
			o.asked = 0
		case o.asked < askTimes:
			o.asked++
			open = append(open, wire.Run{ID: o.ID, Timeline: o.Timeline, Seconds: o.Seconds})
		default:
			r.listAgain(held)
		}
	}
	return open
}

// endedBeforeCut reports whether a maker's word clears a run. The witness must not doubt it again once that word is lost.
func (r *Retirements) endedBeforeCut(o outlived) bool {
	held := r.table.Get(o.ID)
	lost, told := r.wordOfUnseen(held)
	return told && lost.Timeline == o.Timeline && !r.isCutOff() && !r.beforeNextSave(o, held) && !r.unseenByMaker(o, held)
}

func (r *Retirements) isCutOff() bool { return r.CutOff != nil && r.CutOff() }

// listAgain undoes a retirement for want of an order.
func (r *Retirements) listAgain(retirement Entry) {
	doubt := retirement
	doubt.Version = Reversed(doubt.Version)
	r.Register.Write(after(retirement, unordered(doubt)))
}

// beforeNextSave is the doubt on the small side.
func (r *Retirements) beforeNextSave(o outlived, retirement Entry) bool {
	made, placed := momentOf(retirement)
	onItsTimeline := IsRetired(retirement.Version) && placed && made.Timeline == o.Timeline
	return onItsTimeline && o.nextSave > 0 && made.since(o.Moment) <= o.nextSave+timelineMargin
}

// unseenByMaker is the doubt on the large side. A gateway that is cut off may be on the maker's, and waits until it can ask the rest.
func (r *Retirements) unseenByMaker(o outlived, retirement Entry) bool {
	lost, known := r.unseenSince(retirement)
	if !known || lost.Timeline != o.Timeline || r.isCutOff() {
		return false
	}
	made, _ := momentOf(retirement)
	// One that had promised an earlier save lost power before that.
	beforeSecondSave := o.nextSave == 0 && o.since(lost) > -cutShowsWithin && made.since(lost) <= SecondSaveWithin
	return o.surelyAfter(lost) || beforeSecondSave
}
