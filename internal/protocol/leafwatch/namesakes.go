package leafwatch

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// A member and a leaf may have one id, in turn or at once. All events of both pass through here, by one rule:
// a client is shown the member while that is up, but the leaf while a host has heard it beside the member.
// The id is down only once both are.

// memberNoticed is the longest from a member's end to its down.
const memberNoticed = 30 * time.Second

// withheldDown is that of a member, which a client would have had at a time.
type withheldDown struct {
	client *client
	event  watch.Event
	at     base.Time
}

func (f *Follower) isMember(id skipplus.ID) bool { return watch.IsUp(f.Members, id) }

// showMember passes on an up, suspect or down of a member. It takes nil for a fleet that has no host.
func (f *Follower) showMember(c *client, event watch.Event) {
	var l *leaf
	if f != nil {
		l = f.leaves.find(event.Gateway.ID)
	}
	if l != nil && !l.up && event.Kind == watch.Down && (l.marked || l.silent) {
		event.Partitioned = true // The leaf may run.
		c.tellDown(event, f.leaves.listed)
		return
	}
	if l == nil || !l.up {
		c.emit(event)
		return
	}
	withheld := len(l.withheld)
	l.withheld = slices.DeleteFunc(l.withheld, func(w withheldDown) bool { return w.client == c })
	if withheld > 0 && len(l.withheld) == 0 {
		l.since = base.LongAgo // The member is back.
	}
	switch {
	case event.Kind == watch.Down:
		// The leaf's lease may be from before the member began, so it is called, unless that has failed already.
		l.withheld, l.since = append(l.withheld, withheldDown{c, event, f.Self.Now}), f.Self.Now
		l.doubt(f.Self.Now)
		f.wake()
	case !l.isUpFor(c) || !l.told.Twin.IsValid():
		c.emit(event)
	}
}

// showLeaf follows a change of a leaf that is up. With shown, the client has had it beside a twin.
func (f *Follower) showLeaf(c *client, l *leaf, shown bool) {
	member, isMember := watch.UpSince(f.Members, l.id, c.since)
	switch {
	case !isMember || l.told.Twin.IsValid():
		c.emit(f.upOf(l))
	case shown:
		c.emit(member)
	}
}

// showLeafGone passes on the down of a leaf, unless a member has its id.
func (f *Follower) showLeafGone(c *client, l *leaf, down watch.Event) {
	member, isMember := watch.UpSince(f.Members, l.id, c.since)
	switch {
	case !isMember:
		c.tellDown(down, f.leaves.listed)
	case l.told.Twin.IsValid():
		c.emit(member)
	}
}

// releaseDowns follows a call that has not found the leaf. It is down with the member, but marked if it may run.
func (f *Follower) releaseDowns(l *leaf, mayRun bool) {
	for _, c := range f.readersOf(l) {
		if !slices.ContainsFunc(l.withheld, func(w withheldDown) bool { return w.client == c }) {
			down := l.told
			down.Kind, down.Reason, down.Senior, down.Partitioned = watch.Down, watch.ReasonSilent, false, mayRun
			down.SilentFor = f.Self.Now - l.heardAt + wordLies
			f.showLeafGone(c, l, down)
		}
	}
	for _, w := range l.withheld {
		w.event.Partitioned = w.event.Partitioned || mayRun
		if waited := f.Self.Now - w.at; waited > restEvery {
			w.event.SilentFor = waited + memberNoticed
		}
		if slices.Contains(f.clients.all, w.client) {
			w.client.tellDown(w.event, f.leaves.listed)
		}
	}
	l.up, l.suspect, l.marked, l.withheld = false, false, mayRun, nil
}
