package leafwatch

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/leafsearch"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A check has up to checkSize leaves, and up to mostChecked are being checked at once.
	checkSize, mostChecked = 128, 1024
	// A leaf whose check has run out of time rests for recheckAfter.
	recheckAfter = 5 * time.Second
	// lapsesWithin is how long after a check's start an overdue lease has lapsed, and the next check has shown that.
	lapsesWithin = safety.Grace + recheckAfter
)

// leaves are those that are watched, and what clients have been told of each.
type leaves struct {
	// all is in order.
	all []*leaf
	// watched is the union of the clients' ranges, and hull the one range that holds it.
	// With recount, they are to be worked out again.
	watched watch.Ranges
	hull    skipplus.Range
	recount bool
	// listed is the list as it was when all was last brought up to date, and hosts are those that serve any of them.
	listed leaflist.Saved
	hosts  []skipplus.ID
	// openedAt is when the newest client came.
	openedAt base.Time
	checking int
}

type leaf struct {
	id skipplus.ID
	// It has been in doubt since doubtedAt, or never. It is next checked at checkAt, or never.
	doubtedAt, checkAt base.Time
	// checking: a check is under way. checkedAt is when the last that has decided anything began.
	checking  bool
	checkedAt base.Time
	// silentAt, with silent, is when the first check began that has found it so: with a lease, and not answering.
	silentAt base.Time
	// tellers are the hosts that have sent news of it since the last check that found it up began.
	tellers []skipplus.ID
	// told is its last Up. The run in that was last heard at heardAt.
	told    watch.Event
	heardAt base.Time
	// marked: it is down, and no site is sure of that.
	up, suspect, marked, silent bool
}

func (l *leaf) doubt(now base.Time) {
	l.doubtedAt, l.checkAt = min(l.doubtedAt, now), min(l.checkAt, now)
}

func (l *leaf) noteTellers(hosts ...skipplus.ID) {
	for _, host := range hosts {
		if !slices.Contains(l.tellers, host) && len(l.tellers) < leaflist.MaxHosts {
			l.tellers = append(l.tellers, host)
		}
	}
}

func (ls *leaves) search(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(ls.all, id, func(l *leaf, id skipplus.ID) int { return cmp.Compare(l.id, id) })
}

func (ls *leaves) find(id skipplus.ID) *leaf {
	if i, found := ls.search(id); found {
		return ls.all[i]
	}
	return nil
}

// enter returns the leaf with an id. One for which there is no room is not kept.
func (ls *leaves) enter(id skipplus.ID) *leaf {
	i, found := ls.search(id)
	if found {
		return ls.all[i]
	}
	l := &leaf{id: id, doubtedAt: base.Never, checkAt: base.Never, checkedAt: base.LongAgo, heardAt: base.LongAgo}
	if len(ls.all) < watch.MaxMembers {
		ls.all = slices.Insert(ls.all, i, l)
	}
	return l
}

func (ls *leaves) doubtAll(now base.Time, chosen func(*leaf) bool) {
	for _, l := range ls.all {
		if chosen(l) {
			l.doubt(now)
		}
	}
}

// followList takes in the changes of the clients and of the list.
func (f *Follower) followList() {
	ls, now, list := &f.leaves, f.Self.Now, f.List.Saved()
	if !ls.recount && list.Sum() == ls.listed.Sum() {
		return
	}
	if ls.recount {
		f.recount()
	}
	ls.all = slices.DeleteFunc(ls.all, func(l *leaf) bool { return !l.up && list.Withdrawn(l.id) })
	for _, r := range ls.watched.All() {
		for id := range list.Within(r) {
			if ls.find(id) == nil {
				ls.enter(id).doubt(now)
			}
		}
	}
	ls.listed, ls.hosts, ls.recount = list, nil, false
	hosts := f.List.Hosts()
	for i := 0; i < len(ls.all) && len(ls.hosts) < len(hosts.All()); i++ {
		ranking := hosts.Rank(ls.all[i].id)
		for _, host := range ranking.All() {
			if !slices.Contains(ls.hosts, host) {
				ls.hosts = append(ls.hosts, host)
			}
		}
	}
}

// recount forgets the leaves that nobody watches, and has those of a new client checked,
// since they may have just died.
func (f *Follower) recount() {
	ls := &f.leaves
	before := ls.watched
	ls.watched, ls.hull = watch.Ranges{}, skipplus.Range{}
	for _, c := range f.clients.all {
		ls.watched.Add(c.ranges.All()...)
		if c.since >= ls.openedAt {
			if !covers(before, c.ranges) {
				f.feeds = feeds{} // New feeds begin with the goodbyes that some host may have missed.
			}
			ls.doubtAll(f.Self.Now, func(l *leaf) bool { return l.checkedAt < c.since && c.ranges.Contains(l.id) })
		}
	}
	if all := ls.watched.All(); len(all) > 0 {
		ls.hull = skipplus.Range{From: all[0].From, To: all[len(all)-1].To}
	}
	ls.all = slices.DeleteFunc(ls.all, func(l *leaf) bool { return !ls.watched.Contains(l.id) })
	ls.openedAt = f.Self.Now
}

func covers(all, some watch.Ranges) bool {
	return !slices.ContainsFunc(some.All(), func(r skipplus.Range) bool {
		return !slices.ContainsFunc(all.All(), func(whole skipplus.Range) bool { return whole.From <= r.From && r.To <= whole.To })
	})
}

func (f *Follower) startChecks() {
	ls, now := &f.leaves, f.Self.Now
	var due []leafsearch.Doubt
	for _, l := range ls.all {
		switch {
		case l.checking:
		case l.checkAt > now:
			f.dueAt = min(f.dueAt, l.checkAt)
		case ls.checking < mostChecked && !f.Pacer.Busy():
			due = append(due, leafsearch.Doubt{ID: l.id, Tellers: l.tellers})
			l.checking, l.checkAt, l.tellers = true, base.Never, nil
			ls.checking++
		}
	}
	for doubts := range slices.Chunk(due, checkSize) {
		f.Searches.Check(doubts, func(found leafsearch.Finding) { f.take(found, now) })
	}
}

// take takes in the finding of a check that began at a time.
func (f *Follower) take(found leafsearch.Finding, began base.Time) {
	f.leaves.checking--
	f.wake()
	l, now := f.leaves.find(found.ID), f.Self.Now
	if l == nil || !l.checking {
		return
	}
	l.checking = false
	if !found.Up { // A lease that a goodbye has canceled must not bring it up at the next check.
		l.noteTellers(found.Tellers...)
	}
	// Hosts also seem silent to a gateway that hears nobody.
	inTouch := f.outAt < began && f.InTouch()
	believed := !found.Marked || inTouch
	switch {
	case found.Up:
		f.tellUp(l, &found.Lease, began)
	case found.Down && believed:
		f.tellDown(l, found)
		l.checkedAt = began
	case found.Held:
		if l.up {
			f.tellSuspect(l)
		}
		if !l.silent {
			l.silent, l.silentAt = true, began
		}
		l.checkAt, l.doubtedAt = min(l.checkAt, now+recheckAfter), base.Never
		return
	default:
		l.checkAt = min(l.checkAt, now+recheckAfter)
		return
	}
	// News that came meanwhile stands.
	l.doubtedAt, l.silent = l.checkAt, false
	// A host that has missed the check may have a lease. Only if its feed breaks too does anything else bring that up.
	if slices.ContainsFunc(found.Unheard, f.feeds.goesOn) {
		l.checkAt = min(l.checkAt, now+recheckAfter)
	}
}

// tell passes an event to the clients that have been told of a leaf.
func (f *Follower) tell(l *leaf, event watch.Event) {
	for _, c := range f.clients.all {
		if c.since <= l.checkedAt && c.ranges.Contains(l.id) {
			c.tellOfLeaf(event, f.leaves.listed)
		}
	}
}

// tellUp tells all clients of a change, and new ones in any case.
func (f *Follower) tellUp(l *leaf, lease *wire.Lease, began base.Time) {
	up := watch.Event{
		Kind: watch.Up, Gateway: wire.Pointer{ID: l.id, Address: lease.Address}, Run: uint32(lease.Boot) | 1,
		Profile: alike.Of(lease.Profile), Twin: lease.Twin, Senior: lease.Senior,
	}
	up.Marks.Translated = !lease.Address.IsValid()
	heardAt := f.Self.Now - base.Time(lease.HeardMs)*time.Millisecond
	// A host that the leaf has left may still have the lease of its last run.
	if l.up && heardAt < l.heardAt-f.Pacer.RoundTrip() {
		up, heardAt = l.told, l.heardAt
	}
	same := up.Gateway == l.told.Gateway && up.Run == l.told.Run && up.Twin.IsValid() == l.told.Twin.IsValid()
	changed := !l.up || l.suspect || !same || !up.Profile.Equal(l.told.Profile)
	for _, c := range f.clients.all {
		isNew := c.since > l.checkedAt
		news := changed || isNew
		if c.since <= began && c.ranges.Contains(l.id) && news {
			c.tellLeafUp(up)
		}
	}
	l.told, l.heardAt, l.checkedAt = up, heardAt, began
	l.up, l.suspect, l.marked = true, false, false
}

func (f *Follower) tellDown(l *leaf, found leafsearch.Finding) {
	down := l.told
	down.Kind, down.Reason, down.Partitioned, down.Senior = watch.Down, watch.ReasonSilent, found.Marked, false
	if found.Lease.State == wire.GaveUp {
		down.Reason = watch.ReasonLeft
		if found.Lease.Power {
			down.Reason = watch.ReasonPower
		}
	}
	// A goodbye may have had to wait for a host that has failed, or for the lease of a run before.
	if found.Lease.State != wire.GaveUp || found.Heard > safety.LongestRoundTrip {
		down.SilentFor = cmp.Or(found.Heard, f.Self.Now-l.heardAt) + safety.WordLasts + safety.LongestRoundTrip
	}
	// A leaf that has gone may be back as a member.
	isMember := f.IsMember(l.id)
	if l.up && !isMember {
		f.tell(l, down)
	}
	if isMember {
		for _, c := range f.clients.all {
			c.retellMember(l.id)
		}
	}
	l.up, l.suspect, l.marked = false, false, found.Marked && !isMember
}

func (f *Follower) tellSuspect(l *leaf) {
	if !l.suspect && !f.IsMember(l.id) {
		suspect := l.told
		suspect.Kind, suspect.Senior = watch.Suspect, false
		f.tell(l, suspect)
	}
	l.suspect = true
}

// survey has, in order, the leaves that are in doubt, those that have long been, and those whose denial is marked.
type survey struct {
	doubted, overdue, marked []skipplus.ID
	// silent leaves out those that are down with the mark, since clients know that they may run.
	silent []*leaf
}

// lacks reports whether a client has had no up for some silent leaf whose lease may be about to lapse,
// and for one whose lease is a slow one.
func (s *survey) lacks(now base.Time, c *client) (lapsing, slow bool) {
	for _, l := range s.silent {
		if c.ranges.Contains(l.id) && !l.isUpFor(c) {
			lapses := now-l.silentAt < lapsesWithin
			lapsing, slow = lapsing || lapses, slow || !lapses
		}
	}
	return lapsing, slow
}

func (l *leaf) isUpFor(c *client) bool { return l.up && c.since <= l.checkedAt }

func (ls *leaves) survey(now base.Time, isMember func(skipplus.ID) bool) (s survey) {
	for _, l := range ls.all {
		// An id that a member has is up, whatever has become of the leaf.
		doubted := l.doubtedAt != base.Never && !isMember(l.id)
		if doubted {
			s.doubted = append(s.doubted, l.id)
		}
		if doubted && now-l.doubtedAt >= overdueAfter {
			s.overdue = append(s.overdue, l.id)
		}
		if l.marked {
			s.marked = append(s.marked, l.id)
		} else if l.silent && !isMember(l.id) {
			s.silent = append(s.silent, l)
		}
	}
	return s
}
