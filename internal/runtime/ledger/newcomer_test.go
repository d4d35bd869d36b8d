package ledger

import (
	"iter"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestOneThatJoinsJustAsAListIsCompleteIsNotDark(t *testing.T) {
	all, now := []skipplus.Range{skipplus.WholeLine}, time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	for since, want := range map[time.Duration]int{TickEvery: 1, time.Hour: 2} {
		l := New()
		l.NoteRoster(listing(1), now.Add(-since))
		w := l.Open(all)
		w.Note(watch.Event{Kind: watch.Synced}, now)
		w.Search(listing(1, 2), now)
		if dark, _ := l.Retire(all[0], now); dark != want || l.Trust(all, now).Searched != (want == 2) {
			t.Errorf("%v after the last roster, %d are dark, with %+v", since, dark, l.Trust(all, now))
		}
	}
}

func TestOneThatTakesSecondsToJoinIsNotDark(t *testing.T) {
	b := newBench(t, 1)
	note := func(seconds int, roster Roster) {
		for range seconds {
			b.run(1)
			b.NoteRoster(roster, b.now)
		}
	}
	note(60, listing(1, 2))
	b.note(watch.Stale, 0)
	note(10, nil)
	note(3, listing(1, 2, 3))
	b.note(watch.Synced, 0)
	if b.search(1, 2, 3); b.dark() != "2 before 73" || b.trust().Searched {
		t.Errorf("got %q, with %+v", b.dark(), b.trust())
	}
}

// darkOnceJoinHasTaken has the agent's first list end just as the roster has gained an id.
func darkOnceJoinHasTaken(t *testing.T, seconds int) string {
	b := newBench(t, 1)
	b.SetRosterGrown(b.now)
	b.search(1, 2)
	b.run(seconds)
	if b.Await(listing(1, 2), true, b.now); b.trust().Complete() != (b.dark() != "") {
		t.Errorf("after %d s, got %q, with %+v", seconds, b.dark(), b.trust())
	}
	return b.dark()
}

func TestOneThatJoinsAsTheAgentStartsIsNotDark(t *testing.T) {
	if dark := darkOnceJoinHasTaken(t, 4); dark != "" {
		t.Errorf("got %q", dark)
	}
}

func TestOneThatJoinsSlowlyAsTheAgentStartsIsNotDark(t *testing.T) {
	for seconds, want := range map[int]string{20: "", 29: "", 30: "2 before 30"} {
		if dark := darkOnceJoinHasTaken(t, seconds); dark != want {
			t.Errorf("after %d s, got %q", seconds, dark)
		}
	}
}

func TestARetirementWaitsForAnIDThatIsAboutToCountAsDark(t *testing.T) {
	b := newBench(t, 1)
	b.SetRosterGrown(b.now)
	if b.search(1, 2); !b.Outdated(skipplus.Only(2), b.now) || b.Outdated(skipplus.Only(1), b.now) {
		t.Error("only the unseen id must be waited for")
	}
	if b.run(7); len(b.Doubted(b.now)) > 0 {
		t.Error("it is looked up while a joiner could still be denied")
	}
	b.run(1)
	b.NoteDenial(b.Doubted(b.now)[0])
	if b.Await(listing(1, 2), true, b.now); b.Outdated(skipplus.Only(2), b.now) {
		t.Error("it is still waited for")
	}
}

func listing(ids ...skipplus.ID) Roster {
	return func(skipplus.Range) iter.Seq[skipplus.ID] { return slices.Values(ids) }
}
