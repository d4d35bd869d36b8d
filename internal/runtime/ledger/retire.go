package ledger

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The fleet's register says who is retired. Each member has its version there, so the ledger and its file are further copies,
// which merge in the same way: the higher version stands.

const (
	// returnShowsWithin is how soon after its neighbors a watch mostly sees a gateway run.
	returnShowsWithin = 5 * time.Second
	// deathShowsWithin is how soon it mostly sees one die. Where it is slower, a retirement in between ends, which hides nothing.
	deathShowsWithin = 10 * time.Second
)

var errRegisterFull = invalid.Errorf("the register of retirements has room for %d ids, and these would pass that", register.MaxWritten)

// Retire stops counting the gateways of a range that are dark, and returns how many they are.
// It fails, and changes nothing, if the register has no room for them. It goes by what was last seen: see [Ledger.Outdated].
func (l *Ledger) Retire(r skipplus.Range, t time.Time) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	chosen := slices.DeleteFunc(slices.Clone(l.within(r)), func(m *member) bool { return m.phase != dark || !l.shows(m) })
	added := 0
	for _, m := range chosen {
		if m.version == 0 {
			added++
		}
	}
	if added > 0 && l.register.Summary().Len+added > register.MaxWritten {
		return 0, errRegisterFull
	}
	vouched := l.vouched()
	for _, m := range chosen {
		l.decide(m, instantOf(t))
		l.noteUnwatched(m, vouched)
	}
	return len(chosen), nil
}

// Outdated reports whether a range has a gateway that might be retired, and for whose state no watch vouches.
// That includes an id of the roster that is about to count as dark.
func (l *Ledger) Outdated(r skipplus.Range, t time.Time) bool {
	if l.hasUnwatched(r, func(m *member) bool { return m.phase != retired }) {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	soon := instantOf(t).add(joinShowsWithin)
	return slices.ContainsFunc(l.newcomers, func(n newcomer) bool { return (n.dueAt <= soon || n.askAt != 0) && r.Contains(n.id) })
}

// Unretire counts the retired gateways of a range as dark again, with the dates that they had, and returns how many they are.
func (l *Ledger) Unretire(r skipplus.Range, t time.Time) (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := instantOf(t)
	var unseen []skipplus.ID
	for e := range l.register.Within(r) {
		_, seen := l.search(e.Key)
		switch {
		case seen || !register.IsRetired(e.Version):
		case register.Read(e).Unproven && len(l.inventory) == 0 && !l.rosterHas(e.Key):
			// It will not be dark here, so it needs no entry.
			date := l.clock.unixMilli(now)
			l.made = append(l.made, register.Following(e, register.Unproven(e.Key, register.Undone(e.Version, date), date)))
			count++
		default:
			unseen = append(unseen, e.Key)
		}
	}
	l.expect(unseen, now)
	for _, m := range l.within(r) {
		if register.IsRetired(m.version) {
			l.decide(m, now)
			count++
		}
	}
	return count
}

// UnretireUnheard is for a gateway that is not retired here. It undoes any retirement that has yet to arrive, as from beyond a cut.
// It passes over one that is seen to run, which undoes that itself, and over an id that neither the ledger nor the fleet has, which may be mistyped.
func (l *Ledger) UnretireUnheard(id skipplus.ID, inFleet bool, t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	held, now := l.register.Get(id), instantOf(t)
	i, found := l.search(id)
	runs := found && l.members[i].living() && l.vouchedSince(skipplus.Only(id)) != nil
	full := held.Version == 0 && l.register.Summary().Len >= register.MaxWritten
	if runs || full || !found && !inFleet {
		return
	}
	date := l.clock.unixMilli(now)
	if !found {
		undoing := register.Retirement(id, register.Undone(register.Reversed(held.Version), date), date)
		l.made = append(l.made, register.Following(held, undoing))
		return
	}
	m := l.members[i]
	l.decideOn(m, register.Undone(register.Reversed(m.version), date), now)
}

// SetLagging says whether the register is known to lack some. No list is complete meanwhile.
func (l *Ledger) SetLagging(lagging bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lagging = lagging
}

// decide retires a gateway, or undoes that, for an operator.
func (l *Ledger) decide(m *member, now instant) {
	version := register.Reversed(m.version)
	if !register.IsRetired(version) {
		version = register.Undone(m.version, l.clock.unixMilli(now))
	}
	l.decideOn(m, version, now)
}

func (l *Ledger) decideOn(m *member, version uint64, now instant) {
	entry := register.Retirement
	if l.unproven(m) {
		entry = register.Unproven
	}
	l.reverse(m, entry(m.ID, version, l.clock.unixMilli(now)), now)
}

// undo follows a sighting.
func (l *Ledger) undo(m *member, now instant) {
	l.reverse(m, register.Return(m.ID, register.Reversed(m.version), l.clock.unixMilli(now)), now)
}

func (l *Ledger) reverse(m *member, e register.Entry, now instant) {
	e = register.Following(l.register.Get(m.ID), e)
	l.made = append(l.made, e)
	l.setVersion(m, e.Version, now, now)
}

// setVersion takes in a decision. One that lives is retired only when it is seen to go, unless it undoes that first.
func (l *Ledger) setVersion(m *member, version uint64, date, now instant) {
	if m.phase == retired && !register.IsRetired(version) {
		l.renameOutage(m, l.clock.unixMilli(date))
	}
	if m.version, m.retiredAt = version, 0; register.IsRetired(version) {
		m.retiredAt = date
	}
	l.touch(m)
	l.applyVersion(m, now)
}

// applyVersion makes one that does not live dark or retired, as its version says.
func (l *Ledger) applyVersion(m *member, now instant) {
	switch isRetired := register.IsRetired(m.version); {
	case m.phase == dark && isRetired:
		m.phase = retired
		l.enter(KindRetired, m, now)
	case m.phase == retired && !isRetired:
		m.phase = dark
		l.enter(KindUnretired, m, now)
	}
	if !l.shows(m) {
		l.epoch++ // No list of changes can say that it has left the picture.
	}
}

// follow takes in a gateway's entry in the register, if that is news.
func (l *Ledger) follow(m *member, e register.Entry, now instant) {
	switch {
	case e.Version <= m.version:
	case l.ranAfter(m, e):
		l.made = append(l.made, register.Inherited(m.ID, e.Version+1, l.clock.unixMilli(m.heardAt()), 0))
		l.setVersion(m, e.Version+1, 0, now)
	case m.phase == retired && register.Read(e).Kind == register.Returned:
		l.awaitReturn(m, e, now)
	default:
		l.noteSetAside(m, e)
		l.noteDoubt(e, now)
		l.setVersion(m, e.Version, instant(register.DateOf(e)), now)
	}
}

// awaitReturn takes in the word of others that a retired gateway has run. If it still does, it has had no outage since its retirement.
// So a watch has time to see it up first. Where none vouches, the history restates it once one does.
func (l *Ledger) awaitReturn(m *member, e register.Entry, now instant) {
	heardAt, heard := l.returning[m.ID]
	// The watch may have yet to see a run that has just begun.
	age, steady := l.register.AgeOf(e)
	if !steady {
		age = l.clock.time(now).Sub(time.UnixMilli(register.DateOf(e)))
	}
	justBegun := age.Abs() < returnShowsWithin
	// A list that has only just been made would have had it.
	justListed := (!m.witnessed || m.recheckedAt != 0) && now.since(m.darkBy()) <= returnShowsWithin
	switch {
	case l.vouchedSince(skipplus.Only(m.ID)) == nil:
		m.phase, l.chronicle.astray = dark, true
	case !heard && justBegun && !justListed:
		l.returning[m.ID] = now
		return
	case heard && now.since(heardAt) < returnShowsWithin:
		return
	case l.clock.fixed(m.aliveAt) < l.clock.fixed(m.retiredAt):
		m.aliveAt = min(l.clock.fixed(m.retiredAt), l.clock.fixed(now))
		m.at, m.witnessed, m.cause, m.recheckedAt = now, false, silent, 0
	}
	l.setVersion(m, e.Version, 0, now)
}

func (l *Ledger) followReturns(now instant) {
	for _, id := range slices.Sorted(maps.Keys(l.returning)) {
		if now.since(l.returning[id]) < returnShowsWithin {
			continue
		}
		if i, found := l.search(id); found {
			l.follow(l.members[i], l.register.Get(id), now)
		}
		delete(l.returning, id)
	}
}

// Follow takes in the gateway's copy of the register.
func (l *Ledger) Follow(table register.Table, t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.register.TakenAt, l.registerTakenAt = table.TakenAt, instantOf(t)
	if table.Summary() == l.register.Summary() {
		return
	}
	before := l.register
	l.followedAt = instantOf(t)
	// A copy gets lighter only by junk, or at its cap.
	l.unshared = l.unshared || table.Summary().Weight <= before.Summary().Weight
	l.dropUnproven(table.Since(before), instantOf(t))
	for e := range table.Since(before) {
		if i, found := l.search(e.Key); found {
			l.follow(l.members[i], e, instantOf(t))
		}
	}
	l.register = table
}

// Decisions returns those that have been made or inherited since the last call. If there are none, it returns what else the register lacked when it was last followed.
func (l *Ledger) Decisions() (entries []register.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.made) > 0 {
		entries, l.made, l.unshared = l.made, nil, true
		return entries
	}
	if !l.unshared {
		return nil
	}
	for _, m := range l.members {
		held := l.register.Get(m.ID)
		if m.version <= held.Version {
			continue
		}
		e := register.Recalled(m.ID, m.version, l.clock.unixMilli(m.retiredAt), m.run)
		if register.Read(held).Unproven && l.unproven(m) { // The outage file does not keep that.
			e = register.StillUnproven(e)
		}
		entries = append(entries, e)
	}
	l.unshared = len(entries) > 0
	return entries
}

// Aged gives some of those their [register.AgeAtBirth].
func (l *Ledger) Aged(entries []register.Entry, t time.Time) []wire.AgedEntry {
	l.mu.Lock()
	defer l.mu.Unlock()
	aged := make([]wire.AgedEntry, len(entries))
	for i, e := range entries {
		aged[i].Entry = e
		for _, m := range l.within(skipplus.Only(e.Key)) {
			since := max(m.darkBy(), thisBoot)
			if m.witnessed && m.cause == silent && m.recheckedAt == 0 {
				since = since.add(-safety.LongestFade) // No verdict comes of a shorter silence.
			}
			if !m.living() {
				aged[i].Age = register.AgeAtBirth(e, instantOf(t).since(since))
			}
		}
	}
	return aged
}

// noteDoubt keeps when an undoing has come that stands only for want of an order.
func (l *Ledger) noteDoubt(e register.Entry, now instant) {
	if !register.Read(e).Unordered {
		delete(l.doubtedAt, e.Key)
		return
	}
	if l.doubtedAt == nil {
		l.doubtedAt = map[skipplus.ID]instant{}
	}
	l.doubtedAt[e.Key] = now
}

// unordered reports whether a gateway is dark only because no clock shows that its retirement was the later. A run since then ends that doubt.
func (l *Ledger) unordered(m *member) bool {
	e := l.register.Get(m.ID)
	date := register.DateOf(e) // That is by its maker's clock, which may be wrong.
	if age, steady := l.register.AgeOf(e); steady {
		date = l.clock.unixMilli(l.registerTakenAt.add(-age))
	}
	ranSince := l.clock.unixMilli(m.heardAt()) > date+NoticeWithin.Milliseconds()
	if at, seen := l.doubtedAt[m.ID]; seen {
		ranSince = m.heardAt() > at
	}
	return m.phase == dark && register.Read(e).Unordered && !ranSince
}

// Run is a gateway and a time of the steady clock.
type Run struct {
	ID skipplus.ID
	At time.Time
	// HeardAt, for a run, is when its last word came. A watch that has a leaf as up shows no more than that.
	HeardAt time.Time
}

// RunsOfRetired returns when each retired gateway was last seen to run in this boot, since that may have been behind a cut, and after its retirement.
// One that this agent has retired itself had stopped by then.
func (l *Ledger) RunsOfRetired() (runs []Run) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, m := range l.members {
		if !register.IsRetired(m.version) || m.retiredAt.ofThisBoot() {
			continue
		}
		at := l.ranAt(m)
		if m.witnessed && !m.living() {
			at = max(at, m.at.add(-deathShowsWithin))
		}
		if at.ofThisBoot() {
			runs = append(runs, Run{m.ID, time.UnixMilli(int64(at - thisBoot)), time.UnixMilli(int64(max(m.heardAt(), thisBoot.add(-MaxStandstill)) - thisBoot))})
		}
	}
	return runs
}

// noteUnwatched is for a gateway that is being retired. Only an agent that is cut off alone does so with no watch that vouches, and it has no list that could be marked.
func (l *Ledger) noteUnwatched(m *member, vouched rangeSet) {
	if vouched.has(m.ID) {
		delete(l.retiredUnwatched, m.ID)
		return
	}
	if l.retiredUnwatched == nil {
		l.retiredUnwatched = map[skipplus.ID]instant{}
	}
	l.retiredUnwatched[m.ID] = l.watchedUntil(m.ID)
}

// RetiredBeyondCut returns, while the agent is cut off, since when it has been unable to see each gateway that it has itself retired.
func (l *Ledger) RetiredBeyondCut() (lost []Run) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cutAt == 0 && len(l.retiredUnwatched) == 0 {
		return nil
	}
	for _, m := range l.members {
		since, unwatched := l.retiredUnwatched[m.ID]
		if m.phase != retired || !m.retiredAt.ofThisBoot() || !unwatched && l.cutAt == 0 {
			continue
		}
		if l.cutAt != 0 && (!unwatched || l.cutAt < since) {
			since = l.unseenSince(m)
		}
		if !since.ofThisBoot() {
			since = thisBoot.add(-MaxStandstill) // earlier than any timeline
		}
		lost = append(lost, Run{ID: m.ID, At: time.UnixMilli(int64(since - thisBoot))})
	}
	return lost
}

// unseenSince is zero if this boot's record lacks the cut's start, as after a power cut or a restore.
func (l *Ledger) unseenSince(m *member) instant {
	sawItGo := m.witnessed && m.at.ofThisBoot()
	darkBefore := m.at < l.cutAt.lessNotice()
	ranJustBefore := m.aliveAt >= l.cutAt.lessNotice().lessNotice()
	if sawItGo || l.cutAt.ofThisBoot() && (darkBefore || ranJustBefore) {
		return max(m.at, l.cutAt)
	}
	return 0
}

// ranAt is the latest time at which a gateway was known to run.
func (l *Ledger) ranAt(m *member) instant {
	if !m.living() {
		return m.heardAt()
	}
	return max(m.heardAt(), account{member: m, until: l.watchedUntil(m.ID)}.ranAt())
}

// retiredUnseen stands in for a gateway of which only the register knows. The date there is by another clock, so it dates no death.
func (l *Ledger) retiredUnseen(e register.Entry) *member {
	return &member{Pointer: wire.Pointer{ID: e.Key}, phase: retired, cause: silent, at: max(l.followedAt, l.watchedUntil(e.Key)), retiredAt: instant(register.DateOf(e))}
}
