package register

import (
	"encoding/binary"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// One side of a cut may lose power twice, and retire a gateway in between. That timeline has begun and ended beside the one on which the other side
// saw the gateway run, so no clock orders the two. At the heal, the first side finds the other's timeline in its own past. It then says, in a register
// that is on no disk, when those in between began at the earliest. A witness whose sighting may be the later lists the gateway.

const (
	besideTopic wire.Topic = 4
	// A key is the name of a timeline, and its note a moment of the other.
	besideNote = 8
	// One that has lasted until the heal has kept its ages. That outranks the word of a gateway which only missed its end.
	endedBeside, lastedBeside = 1, 2
)

// timelineEnd is an item of a [wire.Past].
type timelineEnd = struct{ Timeline, Seconds uint32 }

func newBeside(parts Parts) Register {
	admits := func(e Entry) bool { return len(e.Note) == besideNote && e.Version <= lastedBeside }
	return New(parts, Config{Topic: besideTopic, Admits: admits}, Table{})
}

// noteBeside comes before another timeline is taken up.
func (r *Retirements) noteBeside(live uint32) {
	t := &r.timeline
	past := t.soundPast()
	fork := slices.IndexFunc(past[:], func(end timelineEnd) bool { return end.Timeline == live })
	alone := r.ranAlone.Get() // Its past then lacks that run's timeline.
	if fork < 0 || fork == 0 && !alone && !t.exists() {
		return
	}
	note := wire.Note(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, live), past[fork].Seconds))
	for e := range r.table.All() {
		made, placed := momentOf(e)
		between := slices.ContainsFunc(past[:fork], func(end timelineEnd) bool { return end.Timeline == made.Timeline })
		switch key := skipplus.ID(made.Timeline); {
		case !placed || !IsRetired(e.Version) || made.Timeline == live:
		case made.Timeline == t.name:
			r.beside.Write(Entry{Key: key, Version: lastedBeside, Note: note})
		case between || alone:
			r.beside.Write(Entry{Key: key, Version: endedBeside, Note: note})
		}
	}
}

// listBeside undoes each such retirement that a sighting may follow. All who do so write the same entry.
func (r *Retirements) listBeside() {
	if len(r.beside.table.pieces) == 0 {
		return
	}
	for _, s := range r.sightings {
		held := r.table.Get(s.ID)
		made, placed := momentOf(held)
		e := r.beside.table.Get(skipplus.ID(made.Timeline))
		if s.Spent || !placed || !IsRetired(held.Version) || e.Version != endedBeside {
			continue
		}
		note := []byte(e.Note)
		earliest := Moment{binary.BigEndian.Uint32(note), binary.BigEndian.Uint32(note[besideNote/2:]) + made.Seconds}
		if s.Timeline == earliest.Timeline && !earliest.surelyAfter(s.Moment) {
			r.listAgain(held)
		}
	}
}
