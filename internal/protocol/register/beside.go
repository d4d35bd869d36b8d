package register

import (
	"encoding/binary"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// If a side of a cut loses power, a retirement and a sighting may lie on two timelines that ran beside each other. Once either has ended, no age orders them.
// So a witness lists the gateway, unless it is shown that the retirement was the later.
// Whoever brings a retirement from another timeline says what it knows of that, in a register that is on no disk.

const (
	besideTopic wire.Topic = 4
	// A key is the name of a timeline. Its note has moments of others, before which it did not begin.
	momentBytes = 8
	// One that has lasted until the heal has kept its ages. That outranks the word of a gateway which only missed its end.
	endedBeside, lastedBeside = 1, 2
	// wordComesWithin of a retirement, a witness has heard of its timeline, if anybody knows that.
	wordComesWithin = 20 * time.Second
)

// timelineEnd is an item of a [wire.Past].
type timelineEnd = struct{ Timeline, Seconds uint32 }

func newBeside(parts Parts) Register {
	admits := func(e Entry) bool {
		return len(e.Note)%momentBytes == 0 && len(e.Note) <= len(wire.Past{})*momentBytes && e.Version <= lastedBeside
	}
	return New(parts, Config{Topic: besideTopic, Admits: admits}, Table{})
}

func noteOfEnds(ends []timelineEnd) wire.Note {
	var note []byte
	for _, end := range ends {
		if end.Timeline != 0 {
			note = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(note, end.Timeline), end.Seconds)
		}
	}
	return wire.Note(note)
}

func endsOf(note wire.Note) (ends []timelineEnd) {
	for rest := []byte(note); len(rest) >= momentBytes; rest = rest[momentBytes:] {
		ends = append(ends, timelineEnd{binary.BigEndian.Uint32(rest), binary.BigEndian.Uint32(rest[momentBytes/2:])})
	}
	return ends
}

// noteBeside comes before another timeline is taken up. Any that its past does not put before that one may have run beside it.
func (r *Retirements) noteBeside(live uint32) {
	t := &r.timeline
	past := t.soundPast()
	fork := slices.IndexFunc(past[:], func(end timelineEnd) bool { return end.Timeline == live })
	for e := range r.table.All() {
		made, placed := momentOf(e)
		if !placed || !IsRetired(e.Version) || made.Timeline == live {
			continue
		}
		before, isOwn := t.before(made.Timeline)
		if !isOwn && fork >= 0 {
			before = past[fork:]
		}
		word := Entry{Key: skipplus.ID(made.Timeline), Version: endedBeside, Note: noteOfEnds(before)}
		if made.Timeline == t.name {
			word.Version = lastedBeside
		}
		if isOlder := isOwn && fork >= 0 && len(before) < len(past)-fork; word.Version == lastedBeside || word.Note != "" && !isOlder {
			r.beside.Write(word)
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

func (r *Retirements) lacksMajority() bool { return r.LacksMajority != nil && r.LacksMajority() }

// noteApart marks the sightings since the last audit, and those from before a cut could show.
func (r *Retirements) noteApart() {
	if !r.lacksMajority() {
		return
	}
	since := max(r.tickAt(r.Self.Now-base.SweepEvery-cutShowsWithin), r.tickAt(r.began-safety.LongestRoundTrip)+1)
	for i := range r.sightings {
		if s := &r.sightings[i]; s.at >= since && s.check == s.hash() {
			s.Apart = true
			s.check = s.hash()
		}
	}
}

// listBeside is listUnseen for each such retirement that a sighting may follow. Another witness may have heard a word that has since been lost.
func (r *Retirements) listBeside() (open []wire.Run) {
	if r.awaitsWords() {
		return nil
	}
	apart := len(r.Overlay.Neighbors) == 0 || r.lacksMajority()
	for i := range r.sightings {
		s := &r.sightings[i]
		switch held := r.table.Get(s.ID); {
		case s.check != s.hash() || s.Spent || !r.mayFollowBeside(*s, held) || r.shownEarlier(*s, held):
			s.asked = 0
		case apart && s.at == -maxTicks: // Those who know better may be beyond the cut.
			s.asked = 0
		case s.asked < askTimes:
			s.asked++
			open = append(open, wire.Run{ID: s.ID, Timeline: s.Timeline, Seconds: s.Seconds})
		default:
			r.listAgain(held)
		}
	}
	return open
}

func (r *Retirements) awaitsWords() bool {
	return r.Self.Now-max(r.changedAt, r.began) < wordComesWithin || r.beside.Fetching()
}

// mayFollowBeside reports whether a sighting and a retirement are on two timelines, which this run cannot compare.
func (r *Retirements) mayFollowBeside(s sighting, retirement Entry) bool {
	d := Read(retirement)
	if d.Kind != Retired || d.Form != Placed || !r.timeline.exists() || s.Timeline == d.Moment.Timeline {
		return false
	}
	if s.at == -maxTicks {
		// A blackout of the whole fleet also ends a sighting's timeline, and must undo nothing. In any cut, one side knows of it.
		return s.Timeline != 0 && (s.Apart || d.Unseen)
	}
	_, known := r.timeOf(d.Moment)
	_, live := r.timeOf(s.Moment)
	return live && !known
}

// shownEarlier reports whether what is known of a retirement's timeline puts a sighting on another before it.
// An unended one stands for all that its witness saw until it lost power.
func (r *Retirements) shownEarlier(s sighting, retirement Entry) bool {
	made, placed := momentOf(retirement)
	if o := r.outlivedOf(s.Sighting); o != nil {
		return r.beganAfterNextSave(made, *o)
	}
	// One that has its age has been held against the retirement's.
	hasAges := r.beside.table.Get(skipplus.ID(made.Timeline)).Version == lastedBeside && s.at > -maxTicks
	return placed && hasAges || r.beganAfter(made, s.Moment)
}

func (r *Retirements) beganAfterNextSave(m Moment, o outlived) bool {
	return o.nextSave > 0 && r.beganAfter(m, Moment{o.Timeline, o.Seconds + uint32(o.nextSave/time.Second)})
}

// beganAfter reports whether a moment's timeline began so late that it is surely after a moment of another.
func (r *Retirements) beganAfter(m, other Moment) bool {
	before, _ := r.timeline.before(m.Timeline)
	later := func(end timelineEnd) bool { return Moment{end.Timeline, end.Seconds + m.Seconds}.surelyAfter(other) }
	word := r.beside.table.Get(skipplus.ID(m.Timeline))
	return m.Timeline != 0 && other.Timeline != 0 && (slices.ContainsFunc(before, later) || slices.ContainsFunc(endsOf(word.Note), later))
}
