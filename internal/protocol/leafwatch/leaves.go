package leafwatch

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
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
	// So many are being checked, and called.
	checking, calling int
}

type leaf struct {
	id skipplus.ID
	// It has been in doubt since doubtedAt, or never. It is next checked at checkAt, or never.
	doubtedAt, checkAt base.Time
	// checking: a check is under way. checkedAt is when the last that has decided anything began.
	checking  bool
	checkedAt base.Time
	// since is when it must have run, to come up: a lease from before its down shows nothing. Else it is long ago.
	since base.Time
	// It has surely run at ranAt or later. If that is before neededAt, some client may lack it, and it is called at callAt.
	ranAt, neededAt, callAt base.Time
	// leaseCountsAt is when it must have run for the clients that go by leases. It is mostly long ago.
	leaseCountsAt base.Time
	// silentAt, with silent, is when the first check began that has found it so: with a lease, and not answering.
	silentAt base.Time
	// tellers are the hosts that have sent news of it since the last check that found it up began.
	tellers []skipplus.ID
	// told is its last Up. The run in that was last heard at heardAt.
	told    watch.Event
	heardAt base.Time
	// withheld are the downs of a member with its id, while it is being called.
	withheld []withheldDown
	// marked: it is down, and no site is sure of that.
	up, suspect, marked, silent bool
}

func (l *leaf) doubt(now base.Time) {
	l.doubtedAt, l.checkAt = min(l.doubtedAt, now), min(l.checkAt, now)
}

// isUpFor reports whether a client has it as up.
func (l *leaf) isUpFor(c *client) bool {
	return l.up && c.since <= l.checkedAt && l.neededBy(c) <= l.ranAt && c.ranges.Contains(l.id)
}

// neededBy returns when it must have run, to be up for a client.
func (l *leaf) neededBy(c *client) base.Time {
	if c.takesLeases {
		return l.leaseCountsAt
	}
	return c.since
}

// unproved reports whether it is up, and may not be for some client.
func (l *leaf) unproved() bool { return l.up && l.ranAt < l.neededAt }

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
	l.since, l.ranAt, l.leaseCountsAt = base.LongAgo, base.LongAgo, base.LongAgo
	l.neededAt = ls.openedAt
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
			ls.admit(f.Self.Now, c)
		}
	}
	if all := ls.watched.All(); len(all) > 0 {
		ls.hull = skipplus.Range{From: all[0].From, To: all[len(all)-1].To}
	}
	ls.all = slices.DeleteFunc(ls.all, func(l *leaf) bool { return !ls.watched.Contains(l.id) })
	ls.openedAt = f.Self.Now
}

// admit has the leaves of a new client checked, and called if it takes no lease.
func (ls *leaves) admit(now base.Time, c *client) {
	for _, r := range c.ranges.All() {
		for i, _ := ls.search(r.From); i < len(ls.all) && ls.all[i].id <= r.To; i++ {
			l := ls.all[i]
			if l.neededAt = max(l.neededAt, l.neededBy(c)); l.checkedAt < c.since {
				l.doubt(now)
			}
		}
	}
}

func covers(all, some watch.Ranges) bool {
	return !slices.ContainsFunc(some.All(), func(r skipplus.Range) bool {
		return !slices.ContainsFunc(all.All(), func(whole skipplus.Range) bool { return whole.From <= r.From && r.To <= whole.To })
	})
}
