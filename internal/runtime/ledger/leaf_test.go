package ledger

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestASilentLeafsOutageIsDatedBetweenItsLastWordAndItsDenial(t *testing.T) {
	const silentFor = 5 * time.Minute
	b := newBench(t, 1)
	b.run(600)
	down := watch.Event{Kind: watch.Down, Gateway: wire.Pointer{ID: 1}, Reason: watch.ReasonSilent}
	down.SilentFor = silentFor
	b.watch.Note(down, b.now)
	var dates []Date
	for death := range b.Deaths(Dark, 0, nil) {
		dates = append(dates, death.Date)
	}
	if len(dates) != 1 || dates[0].Witnessed || !dates[0].After.Equal(b.now.Add(-silentFor)) {
		t.Errorf("at %v it is dated %+v", b.now, dates)
	}
}

func TestAMarkForLeavesSparesTheRangesThatHaveNone(t *testing.T) {
	const member, leaf = 1, 2
	b := newBench(t, 2)
	list := leaflist.Listing(nil, []leaflist.Leaf{{ID: leaf, Keepalive: time.Minute}})
	marked := func(id skipplus.ID) bool { return b.Trust([]skipplus.Range{skipplus.Only(id)}, b.now).Partitioned }
	b.watch.Note(watch.Event{Kind: watch.Synced, Partitioned: true, Apart: true, Leaves: &list}, b.now)
	down := watch.Event{Kind: watch.Down, Gateway: wire.Pointer{ID: leaf}, Reason: watch.ReasonSilent}
	down.Partitioned, down.Leaves = true, &list
	if b.watch.Note(down, b.now); marked(member) || !marked(leaf) {
		t.Errorf("the member is marked: %t, and the leaf: %t", marked(member), marked(leaf))
	}
	if b.watch.Note(watch.Event{Kind: watch.Synced, Partitioned: true, Apart: true}, b.now); !marked(member) {
		t.Error("another fleet's mark spares the member")
	}
	if b.watch.Note(watch.Event{Kind: watch.Synced}, b.now); marked(leaf) {
		t.Error("the mark has outlasted its watch's")
	}
}

type hourlyLeaves struct{}

func (hourlyLeaves) LongestLease(skipplus.ID) time.Duration { return time.Hour }

func TestALeafThatANewWatchLacksMayHaveGoneAWholeLeaseBeforeTheLastOneEnded(t *testing.T) {
	b := newBench(t, 1)
	b.run(2 * 3600)
	b.watch.Close(b.now)
	mayHaveDiedAt := b.now.Add(-time.Hour)
	b.run(60)
	b.Open([]skipplus.Range{all}).Note(watch.Event{Kind: watch.Synced, Leases: hourlyLeaves{}}, b.now)
	deaths := slices.Collect(b.Deaths(Dark, 0, nil))
	if len(deaths) != 1 || deaths[0].After.After(mayHaveDiedAt) || deaths[0].After.Before(mayHaveDiedAt.Add(-time.Minute)) {
		t.Errorf("it may have died at %v, and is dated %+v", mayHaveDiedAt, deaths)
	}
}

// A client's narrower watch learns of the mark only after the picture's has.
func TestALeafsOutageIsStoredWithItsMarkThoughAnotherWatchStillLacksThat(t *testing.T) {
	const member, leaf = 1, 2
	list := leaflist.Listing(nil, []leaflist.Leaf{{ID: leaf, Keepalive: time.Minute}})
	marked := watch.Event{Kind: watch.Synced, Partitioned: true, Apart: true, Leaves: &list}
	down := watch.Event{Kind: watch.Down, Gateway: wire.Pointer{ID: leaf}, Reason: watch.ReasonSilent, Partitioned: true, Leaves: &list}
	for name, lose := range map[string]func(*bench){
		"by its down":   func(b *bench) { b.watch.Note(marked, b.now); b.watch.Note(down, b.now) },
		"by a new list": func(b *bench) { b.Open([]skipplus.Range{all}).Note(marked, b.now) },
	} {
		b := newBench(t, 2)
		b.Chronicle([]skipplus.Range{all})
		narrow := b.Open([]skipplus.Range{skipplus.Only(leaf)})
		narrow.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: leaf}}, b.now)
		narrow.Note(watch.Event{Kind: watch.Synced}, b.now)
		lose(b)
		entries, _ := b.TakeEntries(Told{}, false, b.now)
		downs := slices.DeleteFunc(entries, func(e Entry) bool { return e.Kind != KindDown })
		wrong := func(e Entry) bool { return e.Partitioned == (e.IDs.From == member) }
		if !slices.ContainsFunc(downs, func(e Entry) bool { return e.IDs.From == leaf }) || slices.ContainsFunc(downs, wrong) {
			t.Errorf("%s: it stores %+v", name, downs)
		}
	}
}
