package register

import (
	"encoding/binary"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// One side of a cut may retire a gateway, and then lose power. The retirement's timeline has then ended beside the one on which the other side
// saw the gateway run, and its age is lost. So a witness lists the gateway, unless it is shown that the retirement was the later.
// Whoever brings a retirement from another timeline says what it knows of that, in a register that is on no disk.

const (
	besideTopic wire.Topic = 4
	// A key is the name of a timeline, and its note a moment of the other, before which it did not begin.
	besideNote = 8
	// One that has lasted until the heal has kept its ages. That outranks the word of a gateway which only missed its end.
	endedBeside, lastedBeside = 1, 2
	// wordComesWithin of a retirement, a witness has heard of its timeline, if anybody knows that.
	wordComesWithin = 20 * time.Second
)

// timelineEnd is an item of a [wire.Past].
type timelineEnd = struct{ Timeline, Seconds uint32 }

func newBeside(parts Parts) Register {
	admits := func(e Entry) bool { return len(e.Note) == besideNote && e.Version <= lastedBeside }
	return New(parts, Config{Topic: besideTopic, Admits: admits}, Table{})
}

// noteBeside comes before another timeline is taken up. Any that its past does not put before that one may have run beside it.
func (r *Retirements) noteBeside(live uint32) {
	t := &r.timeline
	past := t.soundPast()
	var left uint32
	var older []timelineEnd
	fork := slices.IndexFunc(past[:], func(end timelineEnd) bool { return end.Timeline == live })
	if fork >= 0 {
		left, older = past[fork].Seconds, past[fork:]
	}
	note := wire.Note(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, live), left))
	for e := range r.table.All() {
		made, placed := momentOf(e)
		isOlder := slices.ContainsFunc(older, func(end timelineEnd) bool { return end.Timeline == made.Timeline })
		switch key := skipplus.ID(made.Timeline); {
		case !placed || !IsRetired(e.Version) || made.Timeline == live:
		case made.Timeline == t.name:
			r.beside.Write(Entry{Key: key, Version: lastedBeside, Note: note})
		case fork >= 0 && !isOlder:
			r.beside.Write(Entry{Key: key, Version: endedBeside, Note: note})
		}
	}
}

// meetTimeline shows this gateway's to one that has brought news from another. At a heal, Syncs alone may take a minute to settle which stays.
func (r *Retirements) meetTimeline(from wire.Pointer, news []wire.AgedEntry) {
	t := &r.timeline
	foreign := func(e wire.AgedEntry) bool {
		made, placed := momentOf(e.Entry)
		_, known := r.timeOf(made)
		return placed && !known && outranks(e.Entry, r.table.Get(e.Key))
	}
	if r.Self.Joined && t.exists() && slices.ContainsFunc(news, foreign) {
		r.Pacer.Post(pacer.Notices, from.Address, t.message(r.Self.Now))
	}
}

// listBeside undoes each such retirement that a sighting may follow. All who do so write the same entry.
func (r *Retirements) listBeside() {
	if r.Self.Now-r.changedAt < wordComesWithin || r.beside.Fetching() {
		return
	}
	for _, s := range r.sightings {
		held := r.table.Get(s.ID)
		made, placed := momentOf(held)
		if !s.Spent && placed && IsRetired(held.Version) && r.mayFollowBeside(s.Moment, made) {
			r.listAgain(held)
		}
	}
}

// mayFollowBeside reports whether a sighting may be later than a retirement whose timeline has ended.
func (r *Retirements) mayFollowBeside(seen, made Moment) bool {
	word := r.beside.table.Get(skipplus.ID(made.Timeline))
	if _, known := r.timeOf(made); known || word.Version == lastedBeside {
		return false
	}
	if note := []byte(word.Note); len(note) == besideNote && binary.BigEndian.Uint32(note) == seen.Timeline {
		earliest := Moment{seen.Timeline, binary.BigEndian.Uint32(note[besideNote/2:]) + made.Seconds}
		return !earliest.surelyAfter(seen)
	}
	return r.timeline.exists() && seen.Timeline == r.timeline.name
}
