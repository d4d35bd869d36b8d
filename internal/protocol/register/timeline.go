package register

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A restart loses every age. So retirements and sightings are also dated on a timeline: a steady clock that the fleet shares, and that outlasts each of its gateways.
// Whoever takes it up again gets their ages back. A gateway that needs one and has none begins one, and a senior one replaces that.
// None is resumed after a power cut, so none has a gap.

const (
	// One Sync in firstTellPause tells of a timeline that is new here. The pause then doubles. The last keeps the clocks' drift far within timelineMargin.
	firstTellPause, lastTellPause = time.Second, time.Minute
	// timelineMargin covers the delays on the way to a gateway, and rounding. Clocks drift further apart only across a cut,
	// where they misplace only the end of a run that the retirement's maker has not seen.
	timelineMargin = safety.LongestRoundTrip + 2*time.Second
	// maxReading is 68 years.
	maxReading = math.MaxInt32 * time.Second
)

// Moment is a time that keeps its meaning on a disk, and on another gateway.
type Moment struct{ Timeline, Seconds uint32 }

func (m Moment) surelyAfter(other Moment) bool {
	return m.Timeline == other.Timeline && m.since(other) > timelineMargin
}

// since is for two of one timeline.
func (m Moment) since(other Moment) time.Duration {
	return (time.Duration(m.Seconds) - time.Duration(other.Seconds)) * time.Second
}

// origin says when a timeline began, by this run's clock.
type origin struct {
	name uint32
	// check tells it from junk, which would spread, and date sightings too late.
	check uint32
	began base.Time
}

type timeline struct {
	origin
	// former is the one that this has replaced. What was decided behind a cut may be dated on it.
	former    origin
	handovers Handovers
	// past came with the timeline, from whoever began it. Before there is one, it is what this gateway's disk would bring. pastCheck tells it from junk.
	past      wire.Past
	pastCheck uint32
	// leapt is by how much this run's clock has been found to have stood still, last at leaptAt.
	leapt, leaptAt base.Time

	toldAt, pause base.Time
	// behind was last heard with a junior one, or a reading that lags.
	behind skipplus.ID
}

func (o *origin) set(name uint32, began base.Time) {
	o.name, o.began = name, began
	o.check = o.hash()
}

func (o *origin) hash() uint32 {
	return hashOf(Entry{Key: skipplus.ID(o.name), Version: uint64(o.began)})
}

func (o *origin) exists() bool { return o.name != 0 && o.check == o.hash() }

// momentOf is zero if there was none. That is after nothing.
func (o *origin) momentOf(at base.Time) Moment {
	if !o.exists() || at < o.began {
		return Moment{}
	}
	return Moment{o.name, uint32((at - o.began) / time.Second)}
}

func (o *origin) timeOf(m Moment) base.Time { return o.began + base.Time(m.Seconds)*time.Second }

// timeOf returns a moment by this run's clock, if that has known its timeline.
func (r *Retirements) timeOf(m Moment) (at base.Time, known bool) {
	for _, o := range [...]origin{r.timeline.origin, r.timeline.former} {
		if o.exists() && o.name == m.Timeline {
			return o.timeOf(m), true
		}
	}
	return 0, false
}

// Table returns the content, dated on the timeline.
func (r *Retirements) Table() Table {
	t := r.table
	t.TakenAt = r.timeline.momentOf(r.Self.Now)
	return t
}

// AgeOf returns how old a decision was when this copy was taken, if one steady clock shows both.
func (t Table) AgeOf(e Entry) (age time.Duration, known bool) {
	made, placed := momentOf(e)
	return t.TakenAt.since(made), placed && made.Timeline != 0 && made.Timeline == t.TakenAt.Timeline
}

// seniority is coarse, so that two which began at about the same time are ordered alike everywhere, by their names.
func seniority(reading base.Time) int { return bits.Len64(uint64(reading / time.Second)) }

func (t *timeline) message(now base.Time) *wire.Timeline {
	return &wire.Timeline{Name: t.name, Reading: uint64((now - t.began) / wire.AgeUnit), Past: t.soundPast()}
}

func (r *Retirements) onTimeline(from wire.Pointer, m *wire.Timeline) {
	t, now := &r.timeline, r.Self.Now
	if m.Reading > uint64(maxReading/wire.AgeUnit) || m.Name == 0 {
		return
	}
	theirs, ours := base.Time(m.Reading)*wire.AgeUnit, now-t.began
	switch same := m.Name == t.name && t.exists(); {
	case same && (theirs-ours).Abs() <= safety.LongestRoundTrip:
		t.set(t.name, now-max(theirs, ours))
		t.hearPast(m)
	case !t.exists(), same && theirs > ours, !same && cmp.Or(seniority(theirs)-seniority(ours), cmp.Compare(m.Name, t.name)) > 0:
		r.noteBeside(m.Name)
		t.hearPast(m)
		r.takeUp(m.Name, now-theirs)
	case !same && now >= t.toldAt+firstTellPause: // The next Sync to it may be a minute off.
		t.toldAt = now
		r.Pacer.Post(pacer.Notices, from.Address, t.message(now))
	default:
		t.behind = from.ID
	}
}

// takeUp also tells a few, since Syncs at rest would take a minute. One that is joining has only heard what its neighbors have.
func (r *Retirements) takeUp(name uint32, began base.Time) {
	t := &r.timeline
	replaces := t.exists() && t.name != name
	if replaces {
		t.former = t.origin
	} else if t.exists() {
		r.allowForStandstill(t.began - began)
	}
	t.set(name, began)
	if replaces {
		t.noteHandover()
	}
	t.pause = 0
	r.restoreAges()
	r.Self.Notice(base.Event{Kind: base.EventRegisterChanged})
	for i := 0; i < 2*fanOut && r.Self.Joined && len(r.Overlay.Neighbors) > 0; i++ {
		r.Pacer.Post(pacer.Notices, r.Overlay.Draw().Address, t.message(r.Self.Now))
	}
}

// allowForStandstill follows a leap of the timeline. This run's clock may have stood still, so all that it has dated may be that much older.
func (r *Retirements) allowForStandstill(leap base.Time) {
	t := &r.timeline
	if t.leapt, t.leaptAt = t.leapt+leap, r.Self.Now; t.former.exists() {
		t.former.set(t.former.name, t.former.began-leap)
	}
	for i := range r.sightings {
		if s := &r.sightings[i]; s.check == s.hash() {
			s.at = r.tickAt(r.timeAt(s.at) - leap)
			s.check = s.hash()
		}
	}
}

// restoreAges dates by this run's clock all that has a moment on the timeline, and on the timeline each sighting that has only a time by that clock.
func (r *Retirements) restoreAges() {
	t := &r.timeline
	r.table = r.table.redated(func(i item) tick {
		if made, known := momentOf(i.Entry); known && made.Timeline == t.name {
			return min(i.madeBy, r.tickAt(t.timeOf(made)+timelineMargin)+1)
		}
		return i.madeBy
	})
	for i := range r.sightings {
		switch s := &r.sightings[i]; {
		case s.check != s.hash():
		case s.Timeline == t.name && s.at == -maxTicks:
			s.at = r.tickAt(min(t.timeOf(s.Moment)-safety.LongestRoundTrip, r.began))
			s.check = s.hash()
		case s.Timeline != t.name && s.at > -maxTicks && r.timeAt(s.at) >= t.began:
			// Its tick is only a lower bound. Others' sightings are compared with its moment.
			at, known := r.timeOf(s.Moment)
			if !known || at < t.began {
				at = r.timeAt(s.at)
			}
			s.Moment = t.momentOf(at)
			s.check = s.hash()
		}
	}
}

// NeedTimeline begins one if it has none. Sightings are saved only with one.
func (r *Retirements) NeedTimeline() {
	if !r.timeline.exists() {
		r.takeUp(r.Self.Random.Uint32()|1, r.Self.Now)
	}
}

// CompareTimelines has the next Sync show this gateway's. A neighbor with a senior one answers with that.
func (r *Retirements) CompareTimelines() { r.timeline.pause = 0 }

// Accompany may also tell of the timeline. An edge that is new may follow a stall that no clock here has counted.
func (r *Retirements) Accompany(n *overlay.Neighbor) {
	r.Register.Accompany(n)
	r.unseen.Accompany(n)
	r.beside.Accompany(n)
	r.noteChallenge(n)
	t, now := &r.timeline, r.Self.Now
	due := n.ID == t.behind || now >= t.toldAt+t.pause || !n.Confirmed() || n.Joining
	if !t.exists() || !due || now < t.toldAt+firstTellPause || !r.hasRoom() {
		return
	}
	r.Port.Put(t.message(now))
	if t.toldAt, t.pause = now, min(max(2*t.pause, firstTellPause), lastTellPause); n.ID == t.behind {
		t.behind = r.Self.ID
	}
}

// auditTimeline begins one if it is needed.
func (r *Retirements) auditTimeline() {
	t, now := &r.timeline, r.Self.Now
	if r.Self.Joined && r.inUse() {
		r.NeedTimeline()
	}
	t.toldAt, t.pause = min(max(t.toldAt, base.LongAgo), now), min(max(t.pause, 0), lastTellPause)
}
