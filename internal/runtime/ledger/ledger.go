// Package ledger remembers what a gateway's watches have seen: who is up, who is dark since
// when, and until when each range was watched. That outlives the watches and the process, so
// a death that no watch witnessed can still be told, and dated between two times.
//
// The package reads no clock and opens no file. Each time that it is given is of a steady clock, which is
// never set, and each that it returns is a time of day: see [Ledger.SetClock]. Its methods are safe for concurrent use.
package ledger

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxMembers leaves room for the dark beside the widest watch.
const maxMembers = watch.MaxMembers + watch.MaxMembers/4

// Ledger is the memory of one gateway's watches.
type Ledger struct {
	mu sync.Mutex
	// members are in id order.
	members []*member
	spans   map[skipplus.Range]*span
	// openSpans counts those that a watch holds.
	openSpans int
	// newcomers are in id order.
	newcomers []newcomer
	// rosters are those of the ticks up to rosterTickAt, the oldest first.
	rosters                    []notedRoster
	rosterTickAt, rosterGrewAt instant
	// serial orders the changes and the openings of watches. Epoch differs once members have been dropped or dates have moved.
	serial uint64
	epoch  uint32
	// lostAt is when something that was known got lost.
	lostAt instant
	// cutAt is since when the gateway has been cut off from most of the fleet, if it is.
	cutAt instant
	// alarmEndedAt is when a mark ended that may have been no cut.
	alarmEndedAt instant
	heals        []heal
	// survivors have lately come back from a silence in the same run. The history has the gaps of the cuts that they showed before cutsToldAt.
	cutsToldAt instant
	survivors  map[skipplus.ID]gap
	// revived have lately come back from a silence in another run, the earliest first.
	revived []revival
	clock   clock
	// shownOffsetMs is the clock's offset, for those who must not wait for the mutex.
	shownOffsetMs atomic.Int64
	sleep         sleep
	// network is the tag of the network that the record is of, or zero.
	network uint32
	// register is the gateway's copy, as it has been since followedAt. Unshared says that members may have higher versions.
	register   register.Table
	followedAt instant
	unshared   bool
	// registerTakenAt is when that copy was at its TakenAt.
	registerTakenAt instant
	// made are for [Ledger.Decisions], and setAside for [Ledger.TakeSetAside].
	made     []register.Entry
	setAside []SetAside
	// returning has when the register said of each that it has run, while it is still shown as retired.
	returning map[skipplus.ID]instant
	// doubtedAt has when this run first had each undoing that no clock orders.
	doubtedAt map[skipplus.ID]instant
	// retiredUnwatched has, until the agent reaches the fleet again, when it had last watched each that it has retired while it was alone.
	retiredUnwatched map[skipplus.ID]instant
	// cleared are for [Ledger.TakeCleared].
	cleared []skipplus.ID
	// lagging: that copy lacks some of the fleet's decisions.
	lagging bool
	// inventory is in order, and empty if there is none.
	inventory []skipplus.ID
	chronicle chronicle
	file      file
}

// New returns a ledger that knows nothing.
func New() *Ledger {
	return &Ledger{spans: map[skipplus.Range]*span{}, returning: map[skipplus.ID]instant{}, survivors: map[skipplus.ID]gap{}, epoch: rand.Uint32(), file: file{rewrite: true}}
}

func (l *Ledger) search(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(l.members, id, func(m *member, id skipplus.ID) int { return cmp.Compare(m.ID, id) })
}

func (l *Ledger) within(r skipplus.Range) []*member {
	from, _ := l.search(r.From)
	to, found := l.search(r.To)
	if found {
		to++
	}
	return l.members[from:to]
}

// member returns a gateway's entry. A new one has no state.
func (l *Ledger) member(id skipplus.ID, now instant) *member {
	i, found := l.search(id)
	if found {
		return l.members[i]
	}
	if len(l.members) >= maxMembers {
		l.dropOldest(now)
		i, _ = l.search(id)
	}
	l.members = slices.Insert(l.members, i, &member{Pointer: wire.Pointer{ID: id}})
	return l.members[i]
}

// dropOldest makes room for many, so that a full ledger is not sorted for each newcomer.
// Those that an open watch lists go last.
func (l *Ledger) dropOldest(now instant) {
	watched := l.rangesWhere(func(s *span) bool { return s.watches > 0 })
	rank := func(m *member) instant {
		if m.living() && watched.has(m.ID) {
			return now
		}
		return min(m.at, now-1)
	}
	slices.SortFunc(l.members, func(a, b *member) int { return cmp.Compare(rank(a), rank(b)) })
	l.members = slices.Delete(l.members, 0, len(l.members)/8)
	slices.SortFunc(l.members, byID)
	l.epoch++
	l.noteLoss(now)
}

func byID(a, b *member) int { return cmp.Compare(a.ID, b.ID) }

func (l *Ledger) noteLoss(now instant) {
	l.lostAt = now
	l.file.renew()
}

func (l *Ledger) touch(m *member) {
	l.serial++
	m.changed, m.due, l.file.due = l.serial, l.serial, true
}

// witnesses reports whether a change of a gateway is seen as it happens.
func (w *Watch) witnesses(id skipplus.ID) bool {
	l := w.ledger
	return (w.synced || l.vouchedSince(skipplus.Only(id)) != nil || l.staleWatchSees(id)) && !l.sleep.justWoke()
}

func (w *Watch) noteUp(event watch.Event, now instant) {
	l := w.ledger
	m := l.member(event.Gateway.ID, now)
	if m.phase == unknown {
		l.follow(m, l.register.Get(m.ID), now)
	}
	if l.outlasts(m, &event, now) {
		return
	}
	// Any other up may only be told again, to a new watch.
	returned := m.phase != up || m.run != event.Run
	undoes := m.endsRetirement(&event, returned)
	heardAt, witnessed := now.add(-event.HeardAgo), w.witnesses(m.ID) && event.HeardAgo <= safety.LongestRoundTrip
	revised := !m.profile.Equal(event.Profile)
	changed := returned || undoes || m.Pointer != event.Gateway || m.twinAddress() != event.Twin || revised
	// The watch's copy of the profile replaces one from the file, so that memory holds it once.
	m.listed, m.profile, m.sighted = max(m.listed, w.opened), event.Profile, true
	if !changed {
		l.recount(m, event.Returns)
		return
	}
	m.countReturn(event)
	// One that no watch has seen may have run all along too.
	if m.cause == silent && (m.run == event.Run || m.run == 0) {
		l.noteSurvivor(m, now)
	} else if m.cause == silent && l.chronicles(m.ID) {
		l.revived = append(l.revived, revival{m.ID, gap{m.at, now}})
	}
	if m.phase == suspect {
		l.noteEndOfSuspicion(m, now)
	}
	isNews := !m.living() || m.run != event.Run || m.Pointer != event.Gateway || revised
	if m.phase == dark || m.phase == retired {
		l.passOver(m.ID, m.aliveAt)
	}
	// A run that began out of sight did so at any time since the last was known to go on.
	missed, earlierRunAt := event.Senior && m.run != event.Run && m.run != 0 && w.witnesses(m.ID), m.aliveAt
	if returned {
		m.phase, m.at, m.aliveAt, m.witnessed = up, now, m.spokeAfter(heardAt, now), witnessed && !missed
		m.cause, m.recheckedAt, m.unsettledUntil = noCause, 0, 0
	}
	if undoes {
		l.undo(m, now)
	}
	m.Pointer, m.run, m.twin = event.Gateway, event.Run, nil
	if event.Twin.IsValid() {
		m.twin = new(event.Twin)
	}
	if l.touch(m); isNews && l.chronicles(m.ID) {
		// A move is dated by itself, while the picture says since when the gateway is up.
		e := l.entryOf(KindUp, m, now)
		if e.Date = (Date{Time: l.clock.time(now), Witnessed: witnessed}); missed {
			e.Date = l.clock.between(earlierRunAt, now)
		}
		l.chronicle.add(e, now)
	}
}

// outlasts reports whether an outage is newer than the word behind a leaf's up. A new process knows of that only here.
func (l *Ledger) outlasts(m *member, up *watch.Event, now instant) bool {
	isOut := (m.phase == dark || m.phase == retired) && !m.neverSeen()
	return isOut && up.HeardAgo > safety.LongestRoundTrip && l.clock.fixed(now.add(-up.HeardAgo)) <= l.clock.fixed(m.at)
}

// IsLiving reports whether a gateway is up or a suspect.
func (l *Ledger) IsLiving(id skipplus.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, found := l.search(id)
	return found && l.members[i].living()
}

// endsRetirement is false for a leaf's up, whose word may be the older. The register holds the two against each other.
func (m *member) endsRetirement(up *watch.Event, returned bool) bool {
	return register.IsRetired(m.version) && (returned || !m.sighted) && up.HeardAgo == 0
}

func (w *Watch) noteSuspect(id skipplus.ID, since instant) {
	l := w.ledger
	if i, found := l.search(id); found && l.members[i].phase == up {
		m := l.members[i]
		m.phase, m.at, m.witnessed = suspect, max(since, m.at), w.witnesses(id)
		l.touch(m)
	}
}

// loss is how a watch has lost a gateway. The last two are as in [watch.Event].
type loss struct {
	why       cause
	witnessed bool
	silentFor time.Duration
	missed    wire.Span
}

// missedAt returns when the gateway was first tried in vain, or zero if that is not known.
func (lost loss) missedAt(m *member, now instant) (at instant) {
	if lost.missed == math.MaxUint8 { // It says no more than that.
		return 0
	}
	if lost.missed > 0 {
		at = now.add(-lost.missed.Duration())
	}
	if m.phase == suspect {
		at = min(cmp.Or(at, m.at), m.at)
	}
	return at
}

// darken dates the death of a gateway that was living.
func (l *Ledger) darken(m *member, lost loss, now instant) {
	witnessed, silentFor, missedAt := lost.witnessed, lost.silentFor, lost.missedAt(m, now)
	until := l.watchedUntil(m.ID)
	if witnessed && l.vouchedSince(skipplus.Only(m.ID)) == nil {
		until = max(until, now.add(-watch.LostAfter)) // It may have been in doubt since.
	} else if witnessed {
		until = now // A gateway that is cut off still watches its own side.
	}
	if m.phase == suspect {
		until = min(until, m.at)
	}
	ranAt := until.add(-NoticeWithin)
	if silentFor > 0 { // Nobody sees a leaf fall silent between its keep-alives.
		ranAt = now.add(-silentFor)
	}
	m.aliveAt = max(m.aliveAt, ranAt)
	m.phase, m.cause, m.at, m.witnessed = dark, lost.why, now, witnessed && silentFor == 0
	m.twin, m.listed = nil, 0
	l.touch(m)
	l.enterDown(m, missedAt, now)
	l.passOver(m.ID, m.aliveAt)
	l.applyVersion(m, now)
	// The file learns that the range was still watched, or after a crash this death would seem to lie in a gap.
	for r, s := range l.spans {
		if witnessed && s.vouching > 0 && r.Contains(m.ID) {
			s.savedAt = 0
			if l.seesAll(s) {
				s.until = max(s.until, now)
			}
		}
	}
}

// recheck notes that a gateway is still dark, but may have run since it was last seen to be.
func (l *Ledger) recheck(m *member, now instant) {
	if !m.living() && m.darkBy() < now {
		m.recheckedAt = now
		l.touch(m)
	}
}

// Empty reports whether the ledger has nothing that bears a date.
func (l *Ledger) Empty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.empty()
}

func (l *Ledger) empty() bool { return len(l.members) == 0 && len(l.spans) == 0 && l.lostAt == 0 }
