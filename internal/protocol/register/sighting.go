package register

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A retirement ends wherever it meets proof that the gateway has run since it was made. Either may come first:
// behind a cut, neighbors hear a gateway long before they hear that it is retired.

// maxSightings are several times the neighbors of a gateway among 60,000. The oldest goes first.
const maxSightings = 192

// Retirements is the register of the gateways that are dark on purpose.
type Retirements struct {
	Register
	// CutOff, if set, reports whether this gateway is on the small side of a cut. LacksMajority is true in each half too.
	CutOff, LacksMajority func() bool
	// AmongNewcomers, if set, reports whether it is cut off with none that has known the fleet.
	AmongNewcomers func() bool
	// Leased, if set, returns in order the leaves that have a lease here.
	Leased func() []skipplus.ID

	center bool
	// sightings are of those that are or were neighbors.
	sightings []sighting
	timeline  timeline
	disk      disk
	unseen    Register
	beside    Register
	// Each of outlived is kept until there is a newer sighting.
	outlived []outlived
	// earlierLeases are the latest first.
	earlierLeases []Leases
	leasesCheck   base.Check
	// companions still answered when the last run saved that it might be cut off, or else were adjacent and answered at its last save.
	// askAt is when to ask again about a doubt, and askNext whom.
	companions []skipplus.ID
	askAt      base.Time
	askNext    uint16
	// compared: this copy has, in this run, had all that another had. hasFleets: that one can speak for the fleet.
	compared, hasFleets bool
	// dateOffset is the Unix time in milliseconds at which this run's clock read zero, or zero if that is not known.
	dateOffset int64
}

// Sighting says that a gateway ran at a moment, or later.
type Sighting struct {
	ID skipplus.ID
	Moment
	Facts
}

// Facts are what else is known of a sighting. A newer one has none of them.
type Facts struct {
	// SawEnd: its gateway then said goodbye, which Left says too, or had its verdict.
	SawEnd, Left bool
	// Spent: a retirement has surely followed it. So it ends no other, though a merge may keep one that is earlier, or that it cannot date.
	Spent bool
	// Apart: its witness reached no majority of the fleet just then.
	Apart bool
	// OverBy, unless zero, is a moment of a later timeline by which it had been made. If it is carried, its witness's run was over by then too.
	OverBy Moment
	// The rest is only for a disk. Answering: its gateway has been heard since any suspect was first missed.
	// Missed, which no disk keeps, says that it is a suspect.
	Answering, Missed bool
	// Carried: an earlier run has left it as unended, with CarriedNextSave for its [Witnessed.NextSave], in seconds.
	Carried         bool
	CarriedNextSave uint16
}

// lasting returns those that are not only for a disk.
func (f Facts) lasting() Facts {
	return Facts{SawEnd: f.SawEnd, Left: f.Left, Spent: f.Spent, Apart: f.Apart, OverBy: f.OverBy}
}

// Witnessed is what a gateway leaves for its next run.
type Witnessed struct {
	// Sightings are in order, the oldest first.
	Sightings []Sighting
	// Unended are those among them whose gateways still ran, as far as this one knew.
	Unended []Sighting
	// NextSave, unless zero, says that it was cut off, and was to save them again so much later.
	NextSave time.Duration
	// Timeline, unless zero, is the one that began at Began. Only a driver whose clock has run on since may give it to the next run, in that run's time.
	Timeline uint32
	Began    base.Time
	// Past is that timeline's, and outlasts it.
	Past wire.Past
	// Handovers outlast it too.
	Handovers Handovers
	// Leases are a host's, and EarlierLeases those of its earlier runs whose leaves have not come since.
	Leases        Leases
	EarlierLeases []Leases
}

// sighting also has that time by this run's own clock.
type sighting struct {
	Sighting
	at tick
	// check tells it from junk, which would undo a retirement for good.
	check uint16
	// askedAt has the low bits of the tick at which it was last challenged. Junk there only dates an echo early.
	askedAt uint16
	// asked is how often others have been asked about it: see beside.go.
	asked    uint8
	returned returned
}

// returned says that a neighbor came back with this boot, after it had been last heard at a moment and then lost.
type returned struct {
	boot  uint64
	after Moment
}

func (s sighting) hash() uint16 {
	check := uint16(hashOf(Entry{Key: s.ID ^ skipplus.ID(s.Timeline), Version: uint64(s.Seconds)<<32 | uint64(uint32(s.at))}))
	for bit, set := range [...]bool{s.SawEnd, s.Spent, s.Apart, s.Left} {
		if set {
			check += 1 << bit
		}
	}
	return check
}

// NewRetirements is [New] for that register. It admits no version above the ceiling. A center is a gateway at which the first retirement may be made.
func NewRetirements(parts Parts, saved Table, earlier Witnessed, center bool, ceiling func() uint64) Retirements {
	admits := func(e Entry) bool {
		return len(e.Note) <= placedNote && len(e.Follows) <= mostNames*nameBytes && e.Version <= ceiling()
	}
	r := Retirements{Register: New(parts, Config{Topic: retirementTopic, Admits: admits}, saved), center: center, timeline: timeline{toldAt: base.LongAgo}}
	r.unseen, r.beside, r.askAt = newUnseen(parts), newBeside(parts), base.Never
	r.Recall(earlier)
	return r
}

// Recall takes in what an earlier run has left, which a slow disk may yield late.
func (r *Retirements) Recall(earlier Witnessed) {
	for _, seen := range earlier.Sightings {
		if r.sightingOf(seen.ID) == nil {
			seen.Facts = seen.lasting()
			s := r.addSighting(sighting{Sighting: seen, at: -maxTicks})
			s.check = s.hash()
		}
	}
	r.recallUnended(earlier)
	r.recallLeases(earlier)
	t := &r.timeline
	t.handovers.recall(earlier.Handovers)
	switch {
	case earlier.Timeline != 0 && earlier.Began <= r.Self.Now && (!t.exists() || t.name != earlier.Timeline && earlier.Began < t.began):
		t.setPast(earlier.Past)
		r.takeUp(earlier.Timeline, earlier.Began)
	case t.exists():
		r.restoreAges()
	default:
		t.setPast(earlier.ended())
	}
	for _, s := range r.sightings {
		if r.Self.Joined && s.check == s.hash() {
			r.holdAgainst(s, wire.AgedEntry{})
		}
	}
}

// inUse is false for one that need send nothing.
func (r *Retirements) inUse() bool { return r.center || len(r.table.pieces) > 0 }

// Witnessed returns what is for the disk.
func (r *Retirements) Witnessed() (w Witnessed) {
	r.noteApart()
	missedAt := r.lastMissedAt()
	for _, s := range slices.SortedStableFunc(slices.Values(r.sightings), byTime) {
		if s.check != s.hash() {
			continue
		}
		seen := Sighting{s.ID, s.Moment, s.lasting()}
		if s.Timeline != r.timeline.name && !s.Spent {
			seen.OverBy = r.overBy(seen)
		}
		if o := r.outlivedOf(seen); o != nil {
			seen.Carried, seen.CarriedNextSave = true, uint16(min(o.nextSave, LongestSavePause)/time.Second)
			seen.OverBy = r.overBy(o.Sighting)
			w.Unended = append(w.Unended, seen)
		} else if n := r.Overlay.Neighbors.Find(s.ID); n != nil {
			seen.Answering, seen.Missed = !n.Doubted() && !n.Probing() && n.HeardAt() > missedAt, n.Doubted()
			w.Unended = append(w.Unended, seen)
		}
		w.Sightings = append(w.Sightings, seen)
	}
	w.Handovers = r.timeline.handovers
	w.Leases, w.EarlierLeases = r.witnessedLeases()
	if w.Past = r.timeline.soundPast(); r.timeline.exists() {
		w.Timeline, w.Began = r.timeline.name, r.timeline.began
	}
	return w
}

func byTime(a, b sighting) int { return cmp.Compare(a.at, b.at) }

// SetDate gives the time of day, in Unix milliseconds. That only orders returns against decisions under release 0.5.0.
func (r *Retirements) SetDate(now base.Time, date int64) { r.dateOffset = date - now.Milliseconds() }

func (r *Retirements) dateAt(at base.Time) int64 {
	if r.dateOffset == 0 {
		return 0
	}
	return r.dateOffset + at.Milliseconds()
}

// Write also dates each new decision on the timeline.
func (r *Retirements) Write(entries ...Entry) {
	aged := make([]wire.AgedEntry, len(entries))
	for i, e := range entries {
		aged[i].Entry = e
	}
	r.WriteAged(aged...)
}

// WriteAged is Write, with ages from [AgeAtBirth].
func (r *Retirements) WriteAged(entries ...wire.AgedEntry) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e wire.AgedEntry) bool { return e.Version > MaxVersion })
	made := map[skipplus.ID]Entry{} // One call may have an undoing, and the retirement that follows it.
	for i, e := range entries {
		if Read(e.Entry).Form == Fresh {
			entries[i].Entry = after(made[e.Key], r.placed(e.Entry, r.momentOfNew(e)))
			made[e.Key] = entries[i].Entry
		} else {
			entries[i].Age = max(e.Age, r.ageByMoment(e.Entry))
		}
	}
	rivals := r.rivals(r.aged(entries))
	r.asOneChange(func() {
		r.spread(r.merge(r.aged(entries)))
		r.reinstate(rivals)
	})
}

// momentOfNew is the present, but for a return. That goes by the end of its run, however long a disk has held it up.
func (r *Retirements) momentOfNew(e wire.AgedEntry) Moment {
	present := r.present()
	if Read(e.Entry).Kind != Returned {
		return present
	}
	ended := r.Self.Now - base.Time(min(e.Age, maxTicks))*wire.AgeUnit
	return r.timeline.momentOf(max(ended, r.timeline.began))
}

// Place dates a decision that is being made, and leaves any other entry as it is.
func (r *Retirements) Place(e Entry) Entry {
	if Read(e).Form != Fresh {
		return e
	}
	return withMoment(e, r.present())
}

// ageByMoment is zero unless this run has known the entry's timeline.
func (r *Retirements) ageByMoment(e Entry) uint64 {
	made, _ := momentOf(e)
	at, known := r.timeOf(made)
	if !known {
		return 0
	}
	return uint64(max(r.Self.Now-at-timelineMargin, 0) / wire.AgeUnit)
}

// AgeAtBirth returns the age with which an entry starts, if its maker knows that gateway to have been dark for so long.
//
// No clock shows whether a run came just before a retirement or just after it. If the maker has not seen that run, the gateway is to be listed.
// So a new retirement starts as old as the timeline's margin, but younger than the outage that it ends. A return is as old as that outage.
func AgeAtBirth(e Entry, darkFor time.Duration) uint64 {
	d := Read(e)
	if d.Form != Fresh || d.Kind == Unretired {
		return 0
	}
	if d.Kind == Returned {
		return uint64(max(darkFor, 0) / wire.AgeUnit)
	}
	// Half a second keeps it clear of the gateway's last words. Whole seconds keep the entries of one request alike.
	age := min((darkFor - time.Second/2).Truncate(time.Second), timelineMargin)
	return uint64(max(age, 0) / wire.AgeUnit)
}

func (r *Retirements) present() Moment {
	r.NeedTimeline()
	return r.timeline.momentOf(r.Self.Now)
}

// placed gives a decision its moment. That is never before the moment of the one that it follows, though two readings of a timeline differ.
func (r *Retirements) placed(e Entry, at Moment) Entry {
	if last, known := momentOf(r.table.Get(e.Key)); known && last.Timeline == at.Timeline {
		at.Seconds = max(at.Seconds, last.Seconds)
	}
	return after(r.table.Get(e.Key), withMoment(e, at))
}

// Rumored takes in gateways that are only said to run. Each that is retired is told so, and undoes that itself if it does run.
func (r *Retirements) Rumored(gateways ...wire.Pointer) {
	for _, g := range gateways {
		if IsRetired(r.table.Get(g.ID).Version) && r.Pacer.Waiting(pacer.Notices) < r.Pacer.Budget() {
			m, own := r.digest(), skipplus.Only(g.ID)
			m.News, _ = r.fitting(r.table.items(own), own)
			r.Pacer.Post(pacer.Notices, g.Address, &m)
		}
	}
}

// Sighted takes in gateways that are known to have run since a time.
func (r *Retirements) Sighted(since base.Time, gateways ...wire.Pointer) {
	if len(r.table.pieces) > 0 {
		for _, g := range gateways {
			if r.tickAt(since) >= r.table.item(g.ID).madeBy {
				r.runs(g.ID)
			}
		}
	}
}

// Synced takes in a neighbor's newest Sync. One that has lain in the socket during a stall proves nothing.
func (r *Retirements) Synced(n *overlay.Neighbor) {
	if !n.Confirmed() {
		return
	}
	// A moment needs no allowance for a queue, as it is compared with a margin.
	since, likely := r.Self.Now-r.Self.Lag-safety.LongestRoundTrip, r.Self.Now-r.Self.Lag-n.RoundTrip()
	s := r.sightingOf(n.ID)
	if n.EchoedAt() == r.Self.Now && n.RoundTrip() > 0 {
		since = min(likely, r.askedAt(s))
	}
	r.Sighted(since, n.Pointer)
	if at, seen := r.tickAt(since), (Sighting{ID: n.ID, Moment: r.timeline.momentOf(likely)}); s == nil {
		s = r.addSighting(sighting{Sighting: seen, at: at})
	} else if at > s.at || s.check != s.hash() {
		if s.SawEnd && s.check == s.hash() {
			s.returned = returned{n.Boot, s.Moment}
		}
		s.Sighting, s.at = seen, at
	}
	s.check = s.hash()
}

// noteChallenge goes with each Sync to a neighbor.
func (r *Retirements) noteChallenge(n *overlay.Neighbor) {
	if !n.Probing() {
		return
	}
	if s := r.sightingOf(n.ID); s != nil {
		s.askedAt = uint16(r.tickAt(n.Challenge().FirstAt))
	}
}

// askedAt returns when an echo was asked for, or the present if that is not known. A queue may have held it for far longer than the usual round trip.
func (r *Retirements) askedAt(s *sighting) base.Time {
	if now := r.tickAt(r.Self.Now); s != nil {
		if at := r.timeAt(now - tick(uint16(now)-s.askedAt)); r.Self.Now-at <= 2*safety.LongestRoundTrip {
			return at
		}
	}
	return r.Self.Now
}

func (r *Retirements) sightingOf(id skipplus.ID) *sighting {
	for i := range r.sightings {
		if r.sightings[i].ID == id {
			return &r.sightings[i]
		}
	}
	return nil
}

func (r *Retirements) addSighting(s sighting) *sighting {
	if len(r.sightings) >= maxSightings {
		slices.SortStableFunc(r.sightings, byTime)
		r.sightings = slices.Delete(r.sightings, 0, len(r.sightings)+1-maxSightings)
	}
	r.sightings = append(r.sightings, s)
	return &r.sightings[len(r.sightings)-1]
}

// Hear also holds each retirement that a message has against what this gateway has seen.
func (r *Retirements) Hear(from *session.Sender, message wire.Message) {
	r.unseen.Hear(from, message)
	words := r.beside.table.summary
	r.beside.Hear(from, message)
	var entries []wire.AgedEntry
	if m, is := message.(*wire.Digest); is && m.Topic == retirementTopic {
		entries = m.News
	} else if m, is := message.(*wire.Excerpt); is && m.Topic == retirementTopic {
		entries = m.Entries
	} else if m, is := message.(*wire.Timeline); is {
		r.onTimeline(from.Pointer, m)
	} else if m, is := message.(*wire.Ends); is {
		r.onEnds(from, m)
	}
	r.meetTimeline(from.Pointer, entries)
	rivals, source := r.rivals(r.aged(entries)), r.pull.source
	r.asOneChange(func() {
		r.Register.Hear(from, message)
		r.noteComparison(from.Address, source, message)
		r.reinstate(rivals)
		for _, e := range entries {
			if s := r.sightingOf(e.Key); s != nil && s.check == s.hash() {
				r.holdAgainst(*s, e)
				r.spend(s)
			}
		}
	})
	if r.beside.table.summary != words {
		r.spendAll()
	}
}

// holdAgainst ends a retirement that a sighting follows. The message that has brought it may know it to be older than this copy does.
func (r *Retirements) holdAgainst(s sighting, heard wire.AgedEntry) {
	held := r.table.item(s.ID)
	if held.Entry == heard.Entry {
		held.madeBy = min(held.madeBy, r.madeBy(heard.Age))
	}
	if !IsRetired(held.Version) || s.Spent || !r.follows(s, held) {
		return
	}
	date := r.dateAt(r.Self.Now)
	if s.at > -maxTicks {
		date = r.dateAt(r.timeAt(s.at))
	} else if made, known := momentOf(held.Entry); known && s.surelyAfter(made) {
		date = DateOf(held.Entry) + int64(s.Seconds-made.Seconds)*time.Second.Milliseconds()
	}
	r.undo(held.Entry, s.Moment, date)
}

// spend notes that the retirement which is held is surely later than a sighting.
func (r *Retirements) spend(s *sighting) {
	r.endOutlived(s)
	held := r.table.Get(s.ID)
	if s.Spent || !IsRetired(held.Version) || r.Overlay.Neighbors.Find(s.ID) != nil {
		return
	}
	made, _ := momentOf(held)
	heardBy := r.timeAt(s.at) + safety.LongestRoundTrip
	if s.at == -maxTicks {
		heardBy = r.began
	}
	at, known := r.timeOf(made)
	afterBlackout := known && made.Timeline != s.Timeline && at-timelineMargin > heardBy
	overBefore := made.surelyAfter(s.OverBy) || r.beganAfter(made, s.OverBy)
	if afterBlackout || overBefore || made.surelyAfter(s.Moment) || r.shownEarlier(*s, held) {
		r.markSpent(s)
	}
}

func (r *Retirements) markSpent(s *sighting) {
	s.Spent = true
	s.check = s.hash()
	r.Self.Notice(base.Event{Kind: base.EventRegisterChanged})
}

func (r *Retirements) spendAll() {
	for i := range r.sightings {
		if s := &r.sightings[i]; s.check == s.hash() {
			r.spend(s)
		}
	}
}

// follows goes by the timeline if that is sure, as it is even after all who shared it have lost power, or a clock has leapt. Otherwise it goes by the age.
func (r *Retirements) follows(s sighting, retirement item) bool {
	made, known := momentOf(retirement.Entry)
	if known && (s.surelyAfter(made) || made.surelyAfter(s.Moment)) {
		return s.surelyAfter(made)
	}
	if at, known := r.timeOf(made); known && s.at < r.tickAt(at-timelineMargin) {
		return false
	}
	return s.at >= retirement.madeBy
}

// Ran takes in that a watch has seen a gateway run at a time, which may be before this run began.
func (r *Retirements) Ran(id skipplus.ID, at base.Time) {
	if at -= safety.LongestRoundTrip; at < r.timeline.leaptAt {
		at -= max(r.timeline.leapt, 0)
	}
	r.holdAgainst(sighting{Sighting: Sighting{ID: id, Moment: r.timeline.momentOf(at)}, at: r.tickAt(at)}, wire.AgedEntry{})
}

// runs ends the retirement of a gateway that runs now.
func (r *Retirements) runs(id skipplus.ID) {
	if held := r.table.Get(id); IsRetired(held.Version) {
		r.undo(held, r.present(), r.dateAt(r.Self.Now))
	}
}

// undo gives the undoing the time of the run, and not that at which it came to light. So a retirement that is later than the run still stands.
func (r *Retirements) undo(retirement Entry, ran Moment, date int64) {
	r.Register.Write(r.placed(Following(retirement, Return(retirement.Key, Reversed(retirement.Version), date)), ran))
}

// Advance also undoes this gateway's own retirement, since it runs.
func (r *Retirements) Advance() base.Time {
	r.runs(r.Self.ID)
	if r.askAt <= r.Self.Now {
		r.listDoubted()
	}
	r.askNeighbor()
	next := r.Register.Advance()
	if r.askNeighbor() {
		next = r.Register.Advance()
	}
	return min(next, r.askAt, r.unseen.Advance(), r.beside.Advance())
}

// Audit also drops junk sightings.
func (r *Retirements) Audit() {
	r.Register.Audit()
	r.auditTimeline()
	r.sightings = slices.DeleteFunc(r.sightings, func(s sighting) bool { return s.check != s.hash() })
	r.noteApart()
	r.spendAll()
	r.unseen.Audit()
	r.beside.Audit()
	r.listDoubted()
	r.listLeased()
}
