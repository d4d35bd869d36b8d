// Package leafwatch adds the leaves to a gateway's watches.
//
// A [Follower] has each host send news of the leases that change, and checks those leaves by the rule of a lookup.
// A leaf that keeps its lease on time is called only as a watch with a reader begins, so an open watch costs it nothing.
// [Clients] merges its events with those of the members' watcher. A watch is synced while both are.
package leafwatch

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// Clients are the open watches. Until there is a Follower they get the members' events as those are.
type Clients struct {
	all      []*client
	follower *Follower
	sight    Sight
}

type client struct {
	tag    uint64
	ranges watch.Ranges
	emit   func(watch.Event)
	// tellDoubt may be nil. leavesLost: it has had the leaves since the watch was last synced.
	tellDoubt  func(watch.Doubt)
	leavesLost bool
	// since is when it was opened. It hears of a leaf once a later check has found that.
	since base.Time
	// takesLeases is as in its request. Without it, unheard are the leaves that have a lease and have not run since then.
	takesLeases bool
	unheard     watch.SortedIDs
	// relistAt is when it is due another Synced, since a leaf that the last one awaited is down. Or it is never.
	// With outdated, that time has come.
	relistAt base.Time
	outdated bool
	// members is their last Synced or Stale, and told the last that the client has had.
	// Either has the kind Up before the first.
	members, told watch.Event
	// The leaves are whole if they can be vouched for, and else doubt may say why not. With marked, some denial is.
	whole, marked bool
	doubt         string
	// listed is the sum of the list in told.
	listed uint32
}

// Open adds a watch, and returns the request for the members' watcher. If that refuses it, the caller must Close it.
func (cs *Clients) Open(now base.Time, request watch.Request) watch.Request {
	c := &client{tag: request.Tag, emit: request.Emit, tellDoubt: request.Doubt, since: now, takesLeases: request.TakesLeases}
	c.relistAt = base.Never
	if cs.follower == nil {
		c.takeSight(cs.sight)
	}
	c.ranges.Add(request.Ranges...)
	cs.all = append(cs.all, c)
	cs.follower.noteClients()
	request.Emit = func(event watch.Event) { cs.fromMembers(c, event) }
	return request
}

// Close ends a watch.
func (cs *Clients) Close(tag uint64) {
	cs.all = slices.DeleteFunc(cs.all, func(c *client) bool { return c.tag == tag })
	cs.follower.noteClients()
}

func (cs *Clients) fromMembers(c *client, event watch.Event) {
	switch event.Kind {
	case watch.Synced, watch.Stale:
		c.members = event
		c.review(cs.follower)
	default:
		cs.follower.showMember(c, event)
	}
}

// review tells a client if it has become synced or stale, or if its mark has changed.
func (c *client) review(f *Follower) {
	if f != nil && c.members.Kind == watch.Synced {
		c.members.Leases, c.members.Unheard = new(f.leaves.listed), nil
		if len(c.unheard) > 0 {
			c.members.Unheard = new(c.unheard)
		}
	}
	if c.doubt != "" {
		c.loseLeaves(&f.leaves.listed)
	}
	switch {
	case c.members.Kind == watch.Stale:
		c.tellState(c.members, 0)
	case c.doubt != "":
		c.tellState(watch.Event{Kind: watch.Stale, Reason: c.doubt}, 0)
	case c.members.Kind != watch.Synced || !c.whole:
	case c.marked && f == nil && !c.members.Partitioned:
		c.tellState(watch.Event{Kind: watch.Synced, Partitioned: true, Apart: true}, 0)
	case c.marked && f != nil:
		if f.Self.Now >= c.relistAt {
			c.relistAt, c.outdated = base.Never, true
		}
		c.tellMarked(f.leaves.listed)
	default:
		c.tellState(c.members, 0)
	}
}

// loseLeaves comes before a Stale that is about the leaves. The members stay in sight.
func (c *client) loseLeaves(leaves watch.IDSet) {
	if c.tellDoubt != nil && !c.leavesLost {
		c.leavesLost = true
		c.tellDoubt(watch.DoubtOf(leaves, c.ranges.All()))
	}
}

// tellMarked has a client synced with the mark. Unless the members have one too, that holds only for the leaves.
func (c *client) tellMarked(list leaflist.Saved) {
	if c.members.Partitioned {
		c.tellState(c.members, 0)
		return
	}
	synced := c.members
	synced.Partitioned, synced.Apart, synced.Leaves = true, true, &list
	c.tellState(synced, list.Sum())
}

func (c *client) tellState(want watch.Event, listed uint32) {
	sameMark := want.Partitioned == c.told.Partitioned && want.Apart == c.told.Apart && listed == c.listed
	if want.Kind == c.told.Kind && sameMark && !c.outdated {
		return
	}
	if want.Kind == watch.Synced && c.told.Kind == watch.Synced {
		c.loseLeaves(cmp.Or[watch.IDSet](want.Leaves, c.told.Leaves, &leaflist.Saved{}))
		c.emit(watch.Event{Kind: watch.Stale, Reason: ReasonSure})
	}
	c.told, c.listed, c.outdated = want, listed, false
	c.leavesLost = c.leavesLost && want.Kind != watch.Synced
	c.emit(want)
}

// tellDown has a synced client marked before a Down that is marked for a leaf.
// That then says nothing of this gateway's own reach.
func (c *client) tellDown(event watch.Event, list leaflist.Saved) {
	switch {
	case !event.Partitioned:
	case c.told.Kind == watch.Synced:
		c.marked = true
		c.tellMarked(list)
		event.Leaves = c.told.Leaves
	case c.members.Kind == watch.Synced && !c.members.Partitioned:
		event.Leaves = &list
	}
	c.emit(event)
}

// has reports whether any of some ids, which are in order, is watched.
func (c *client) has(ids []skipplus.ID) bool {
	return slices.ContainsFunc(c.ranges.All(), func(r skipplus.Range) bool {
		first, _ := slices.BinarySearch(ids, r.From)
		return first < len(ids) && ids[first] <= r.To
	})
}
