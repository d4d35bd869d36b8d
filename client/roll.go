package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
)

const (
	// denialLasts is how long an agent's down needs no second look. A heal may have outdated an older one.
	denialLasts = 5 * time.Second
	// thawTakes is how long an agent that was silent needs to notice what it has missed, and say so.
	thawTakes = 2 * time.Second
	// recheckAfter follows a lookup that has settled nothing.
	recheckAfter = time.Second
	// A gateway that only lookups reach is looked up again after findLasts. A doubt that is open for doubtLasts makes the list stale.
	findLasts, doubtLasts = 10 * time.Second, 10 * time.Second
	// heartbeatIsLate is how long a stream may be quiet before its agent is asked whether it runs.
	heartbeatIsLate = directory.HeartbeatEvery + reviewEvery
)

// roll merges the streams of several agents into one list, and into the events that keep a caller's copy right.
//
// A gateway is up while any agent vouches for it. It is down once one agent has just denied it, and each other that is
// awaited denies it too. Anything between is a doubt, which a lookup settles.
type roll struct {
	agents   []*agent
	ranges   []directory.Range
	excused  func(agent int, cutOff bool) bool
	patience time.Duration
	views    []view
	members  map[directory.ID]*member
	doubts   map[directory.ID]*doubt
	// outages has the id that the caller was given for each gateway that it has as down.
	outages map[directory.ID]string
	// disputedAt is when an agent last missed a gateway for which another vouched.
	disputedAt time.Time
	// checkedFrom is when the latest batch of lookups began.
	checkedFrom time.Time
	// overdue says that some doubt was so at the last review.
	overdue bool

	// What the caller has been told of the list: synced, stale or neither, and when it last was given anything.
	told   directory.Event
	toldAt time.Time
	// vouchedSince is when the present run of time began in which some agent has been synced.
	vouchedSince time.Time
	events       []directory.Event
	// steady is the time up to which every stream has been heard.
	steady time.Time
}

// view is the state of one agent's stream.
type view struct {
	synced, partitioned bool
	// trouble says why it is not synced. It is empty while its first list arrives.
	trouble string
	// trustFrom voids what it said before then.
	trustFrom time.Time
	// lapsed: it is not awaited. lapsedAt is when that last held.
	// adrift: it is lapsed but runs, so a lookup may yet find what its stream cannot vouch for.
	lapsed, adrift bool
	lapsedAt       time.Time
	// soughtAt is when its own gateway was last sought for that reason.
	soughtAt time.Time
	// open says that its stream is, and lostAt when that ended.
	open   bool
	lostAt time.Time
	// heardAt is the time of its latest event while it was synced.
	heardAt time.Time
	// steady is that of its latest event.
	steady time.Time

	// While its stream vouches for nothing, the agent is asked for lists. The last came at listedAt, and extra are
	// those on it that the caller does not have as up. The next is due at listAt.
	listing          bool
	listAt, listedAt time.Time
	extra            map[directory.Peer]bool
	// accountedAt is when it last was not missing.
	accountedAt time.Time
}

func (v *view) vouches() bool { return v.synced && v.trustFrom.IsZero() }

// member is one gateway: what each agent has last said of it, and what the caller has. That is nil while it is down.
type member struct {
	words []word
	told  *directory.Event
	// goodbye is a down with its reason, which outlasts the stream that brought it.
	goodbye *directory.Event
	// restart is one that a broken stream has missed.
	restart restart
	// twins are what a lookup has found, while agents have it up at different addresses.
	twins []directory.Peer
	// foundAt is when a lookup last reached it. RanAt is a time at which it ran, by that or by streams that have ended.
	foundAt, ranAt time.Time
}

// restart has the boot numbers of a run, and of a later one.
type restart struct{ from, to uint32 }

type word struct {
	*directory.Event
	at time.Time
	// carried: it is what the caller had, of a leaf that the agent has yet to hear.
	carried bool
}

// doubt is about a gateway that the caller has as up, and that no agent vouches for, or that two do at different addresses.
type doubt struct {
	// sought: it is rather about the gateway of an agent that is adrift, which the caller lacks.
	twins, sought bool
	checkAt       time.Time
	// asked: a lookup is under way. failed: one has settled nothing.
	asked, failed bool
	// foundAt is when a lookup has reached it, or zero.
	// since is when the doubt began, or opens again after that.
	foundAt, since time.Time
}

func (d *doubt) overdue() bool { return !d.twins && time.Since(d.since) > doubtLasts }

func newRoll(agents []*agent, ranges []directory.Range, patience time.Duration, excused func(int, bool) bool) *roll {
	return &roll{
		agents: agents, ranges: ranges, excused: excused, patience: patience, views: make([]view, len(agents)), steady: time.Now(),
		members: map[directory.ID]*member{}, doubts: map[directory.ID]*doubt{}, outages: map[directory.ID]string{},
	}
}

// drain gives the caller the events that it has yet to get, and reports whether it wants more.
func (r *roll) drain(yield func(directory.Event) bool) bool {
	for _, event := range r.events {
		if !yield(event) {
			return false
		}
		r.toldAt = time.Now() // One that takes its time needs no heartbeat.
	}
	r.events = nil
	return true
}

func (r *roll) tell(event directory.Event) {
	event.Time, event.Steady = cmp.Or(event.Time, stamp()), r.steady
	if event.Kind == directory.EventDown {
		// A stream that lags must not make a down seem older than it is.
		for _, v := range r.views {
			event.Steady = later(event.Steady, v.steady)
		}
	}
	r.events, r.toldAt = append(r.events, event), time.Now()
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// advance moves the steady time on. If no event waits, a stream that has lately spoken is up to date.
// Beside such a one, a frozen agent's holds nothing up.
func (r *roll) advance(idle bool) {
	upTo, known := time.Now(), idle
	upToDate := func(v view) bool { return idle && time.Since(v.steady) <= 2*directory.HeartbeatEvery }
	relieved := slices.ContainsFunc(r.views, func(v view) bool { return v.vouches() && upToDate(v) })
	for i, v := range r.views {
		if !v.open || v.lapsed || relieved && time.Since(v.steady) > heartbeatIsLate && r.excused(i, true) {
			continue
		}
		if !upToDate(v) && !v.steady.After(upTo) {
			upTo, known = v.steady, true
		}
	}
	if known {
		r.steady = later(r.steady, upTo)
	}
}

func stamp() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }

// hear takes in an event from an agent.
func (r *roll) hear(from int, event *directory.Event) {
	v := &r.views[from]
	v.open, v.steady, r.toldAt = true, event.Steady, cmp.Or(r.toldAt, time.Now())
	r.advance(false)
	switch event.Kind {
	case directory.EventUp, directory.EventSuspect, directory.EventDown:
		id := event.Gateway.ID
		r.member(id).hear(from, event)
		if r.judge(id); event.Kind != directory.EventUp && r.members[id] != nil && r.members[id].told != nil {
			r.disputedAt = time.Now()
		}
	case directory.EventStale:
		v.synced, v.trouble, v.trustFrom = false, event.Reason, time.Now()
		r.judgeAll()
	case directory.EventSynced:
		*v = view{synced: true, partitioned: event.Partitioned, open: true, steady: v.steady, listing: v.listing, accountedAt: time.Now()}
		r.denyUnlisted(from, event)
		r.judgeAll()
	case directory.EventHeartbeat:
	default:
		r.tell(*event)
	}
	if v.synced {
		v.heardAt = event.Time
	}
	r.conclude()
}

// member returns a gateway's entry, which may be new.
func (r *roll) member(id directory.ID) *member {
	if r.members[id] == nil {
		r.members[id] = &member{words: make([]word, len(r.views))}
	}
	return r.members[id]
}

func (m *member) hear(from int, event *directory.Event) {
	if event.Kind == directory.EventDown && event.Reason != "silent" {
		m.goodbye = event
	} else if m.words[from].Event == m.goodbye {
		m.goodbye = nil // It has outlived that.
	}
	m.words[from] = word{Event: event, at: time.Now()}
}

// denyUnlisted takes a complete list for a fresh denial of all that it lacks. A leaf that it only awaits stays as it was.
func (r *roll) denyUnlisted(from int, synced *directory.Event) {
	for id, m := range r.members {
		w := &m.words[from]
		_, awaited := slices.BinarySearch(synced.Unheard, id)
		switch {
		case w.Event != nil && !w.carried:
		case m.told == nil:
			*w = word{}
		case awaited:
			*w = word{Event: m.told, at: time.Now(), carried: true}
		default:
			*w = word{at: time.Now(), Event: &directory.Event{
				Kind: directory.EventDown, Gateway: m.told.Gateway, Reason: "silent", Partitioned: synced.Partitioned, After: r.lastRan(m), Time: synced.Time,
			}}
		}
	}
}

// lose notes that an agent's stream has ended, or could not be opened.
func (r *roll) lose(from int, cause string) {
	v := &r.views[from]
	if v.synced, v.trouble = false, cause; v.open {
		v.open, v.lostAt = false, time.Now()
		for _, m := range r.members {
			m.ranAt = r.lastRan(m)
			m.words[from] = word{}
		}
		for _, d := range r.doubts {
			d.checkAt = time.Time{} // This agent may be the one that found it.
		}
		r.judgeAll()
	}
	r.conclude()
}

// restarting reports whether a stream has only just ended, so that its agent may be back in a moment.
func (v *view) restarting() bool { return !v.lapsed && time.Since(v.lostAt) < grace }

// setLapsed reports whether anything has changed.
func (v *view) setLapsed(lapsed bool) bool {
	was := v.lapsed
	if v.lapsed = lapsed; lapsed {
		v.lapsedAt = time.Now()
	}
	switch {
	case lapsed && !was:
		v.trustFrom = time.Now()
	case v.synced && !v.vouches() && time.Since(v.lapsedAt) > thawTakes:
		v.trustFrom = time.Time{}
	default:
		return lapsed != was
	}
	return true
}

// review keeps the time going. It must be called several times a second. Idle says that no event waits.
func (r *roll) review(idle bool) {
	r.advance(idle)
	r.overdue = false
	for _, d := range r.doubts {
		r.overdue = r.overdue || d.overdue()
	}
	changed := false
	for i := range r.views {
		v := &r.views[i]
		// A synced agent says stale by itself when it hears nobody, so only its silence counts, and only when it matters.
		matters := !v.vouches() || time.Since(r.disputedAt) < denialLasts
		changed = v.setLapsed(len(r.views) > 1 && matters && r.excused(i, v.synced) && !v.restarting()) || changed
		if v.adrift = v.lapsed && r.agents[i].pulse.isAdrift(); v.adrift {
			r.seekOwn(i)
		} else {
			v.soughtAt = time.Time{}
		}
	}
	if changed {
		r.judgeAll()
	}
	if r.conclude(); !r.toldAt.IsZero() && time.Since(r.toldAt) >= directory.HeartbeatEvery*9/10 {
		r.tell(directory.Event{Kind: directory.EventHeartbeat})
	}
}

func (r *roll) judgeAll() {
	r.withdraw() // The caller learns that the list is in question before it learns how.
	for _, id := range slices.Sorted(maps.Keys(r.members)) {
		r.judge(id)
	}
}
