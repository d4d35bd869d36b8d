package ledger

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func leafUp(heardAgo time.Duration) watch.Event {
	return watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: 1}, Run: 1, HeardAgo: heardAgo}
}

func TestALeafsLeaseEndsNoRetirement(t *testing.T) {
	b := newBench(t, 1)
	b.run(60)
	b.note(watch.Down, 1)
	b.run(60)
	_, _ = b.Retire(all, b.now)
	b.Decisions()
	b.watch.Note(leafUp(30*time.Second), b.now)
	if slices.ContainsFunc(b.Decisions(), func(e register.Entry) bool { return !register.IsRetired(e.Version) }) {
		t.Error("its retirement is undone")
	}
}

func TestALeaseFromBeforeAnOutageDoesNotEndIt(t *testing.T) {
	b := newBench(t, 1)
	b.run(60)
	b.note(watch.Down, 1)
	b.run(60)
	if b.watch.Note(leafUp(90*time.Second), b.now); b.IsLiving(1) {
		t.Error("a word from before its outage has ended that")
	}
	if b.watch.Note(leafUp(30*time.Second), b.now); !b.IsLiving(1) {
		t.Error("a later word has not")
	}
}

func TestALeafRanWhenItWasLastHeard(t *testing.T) {
	const heardAgo = 5 * time.Minute
	b := newBench(t)
	b.run(600)
	heardAt := b.now.Add(-heardAgo)
	b.watch.Note(leafUp(heardAgo), b.now)
	b.run(60)
	table, _ := register.Table{}.With(slices.Values([]register.Entry{register.Retirement(1, register.Reversed(0), b.now.UnixMilli())}))
	b.Follow(table, b.now)
	if runs := b.RunsOfRetired(); len(runs) != 1 || runs[0].HeardAt.After(heardAt) {
		t.Errorf("it was heard at %v, and the testimony is %+v", heardAt, runs)
	}
	down := watch.Event{Kind: watch.Down, Gateway: wire.Pointer{ID: 1}, Reason: watch.ReasonSilent, SilentFor: 2 * heardAgo}
	if after := b.watch.Note(down, b.now); after.After(heardAt) {
		t.Errorf("it was heard at %v, and is said to have run until %v", heardAt, after)
	}
}

func TestAListThatOnlyAwaitsALeafsWordDarkensNobody(t *testing.T) {
	b := newBench(t, 1)
	b.run(60)
	list := leaflist.Listing(nil, []leaflist.Leaf{{ID: 1, Keepalive: time.Hour}})
	synced := watch.Event{Kind: watch.Synced, Partitioned: true, Apart: true, Leaves: &list, Unheard: &watch.SortedIDs{1}}
	b.Open([]skipplus.Range{all}).Note(synced, b.now)
	if dark, trust := b.dark(), b.trust(); dark != "" || trust.Partitioned {
		t.Errorf("the dark are %q, and the list is %+v", dark, trust)
	}
}

func TestALeafThatIsASuspectNoMoreStillRanOnlyWhenItWasLastHeard(t *testing.T) {
	b := newBench(t)
	b.run(600)
	heardAt := b.now
	b.watch.Note(leafUp(time.Millisecond), b.now)
	b.run(10)
	b.note(watch.Suspect, 1)
	b.run(10)
	b.watch.Note(leafUp(20*time.Second), b.now)
	down := watch.Event{Kind: watch.Down, Gateway: wire.Pointer{ID: 1}, Reason: watch.ReasonSilent, SilentFor: time.Minute}
	if after := b.watch.Note(down, b.now); after.After(heardAt) {
		t.Errorf("it was heard at %v, and is said to have run until %v", heardAt, after)
	}
}

func TestASuspectThatANewWatchLacksRanOnlyUntilALeaseBeforeItsSuspicion(t *testing.T) {
	b := newBench(t, 1)
	b.run(2 * 3600)
	suspectedAt := b.now
	b.note(watch.Suspect, 1)
	b.run(2 * 3600)
	b.watch.Close(b.now)
	b.Open([]skipplus.Range{all}).Note(watch.Event{Kind: watch.Synced, Leases: hourlyLeaves{}}, b.now)
	if deaths := slices.Collect(b.Deaths(Dark, 0, nil)); len(deaths) != 1 || deaths[0].After.After(suspectedAt) {
		t.Errorf("it was a suspect from %v on, and is dated %+v", suspectedAt, deaths)
	}
}
