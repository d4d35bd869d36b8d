package ledger

import (
	"fmt"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// alarm has the gateway take itself for cut off for some seconds, as it loses a neighbor.
func (b *bench) alarm(lost skipplus.ID, reason string, seconds int) {
	down := watch.Event{Kind: watch.Down, Reason: reason, Partitioned: true}
	down.Gateway.ID = lost
	b.watch.Note(down, b.now)
	b.watch.Note(watch.Event{Kind: watch.Stale, Reason: watch.ReasonReach}, b.now)
	b.watch.Note(watch.Event{Kind: watch.Synced, Partitioned: true}, b.now)
	b.run(seconds)
	b.watch.Note(watch.Event{Kind: watch.Stale, Reason: watch.ReasonReach}, b.now)
	b.note(watch.Synced, 0)
}

func TestAnEarlierOutageLosesItsDateOnlyToACutThatMayHaveHiddenAReturn(t *testing.T) {
	for name, test := range map[string]struct {
		play func(b *bench)
		want string
	}{
		"its neighbors were cut off": {func(b *bench) { b.note(watch.Down, 2, 4); b.run(60); b.note(watch.Up, 2, 4) }, "3 70 to 300 (first 100)"},
		"others were":                {func(b *bench) { b.note(watch.Down, 5, 6); b.run(60); b.note(watch.Up, 5, 6) }, "3 at 100"},
		"a brief mark":               {func(b *bench) { b.alarm(6, watch.ReasonLeft, 6) }, "3 at 100, 6 at 200"},
		"a brief mark, and a survivor": {func(b *bench) {
			b.alarm(6, watch.ReasonSilent, 6)
			b.note(watch.Up, 6)
		}, "3 70 to 246 (first 100)"},
		"a long mark": {func(b *bench) { b.alarm(6, watch.ReasonLeft, 20) }, "3 70 to 260 (first 100), 6 170 to 260 (first 200)"},
	} {
		b := newBench(t, 1, 2, 3, 4, 5, 6)
		b.run(100)
		b.note(watch.Down, 3)
		b.run(100)
		test.play(b)
		if b.run(100); b.dark() != test.want {
			t.Errorf("%s: got %q, want %q", name, b.dark(), test.want)
		}
	}
}

func TestAReturnBeyondACutIsNotWitnessed(t *testing.T) {
	for _, cut := range []bool{true, false} {
		b := newBench(t, 1, 2, 3, 4, 5)
		b.Chronicle([]skipplus.Range{all})
		b.run(60)
		b.note(watch.Down, 2, 3, 4)
		b.run(60)
		if b.runs[3]++; !cut {
			b.runs[2], b.runs[4] = 1, 1
		}
		b.note(watch.Up, 3, 2, 4)
		b.run(1)
		entries, _ := b.TakeEntries(Told{}, false, b.now)
		if e := entries[3]; e.Kind != KindUp || e.Witnessed == cut || e.After.IsZero() == cut {
			t.Errorf("there was a cut: %t, and the return is %+v", cut, e)
		}
	}
}

func TestEachOfTwoQuickCutsHasItsGap(t *testing.T) {
	b := newBench(t, 1, 2, 3, 4, 5)
	b.Chronicle([]skipplus.Range{all})
	b.note(watch.Down, 3)
	b.run(100)
	for cut := range 2 {
		b.note(watch.Down, 2, 4)
		b.run(15)
		b.note(watch.Up, 2, 4)
		b.run(4)
		if entries, _ := b.TakeEntries(Told{}, false, b.now); !slices.ContainsFunc(entries, func(e Entry) bool { return e.Kind == KindGap && e.IDs.Contains(3) }) {
			t.Errorf("cut %d has none", cut)
		}
	}
}

func TestAGatewayThatIsCutOffAloneIsNotDatedBeforeItsDeath(t *testing.T) {
	b := newBench(t, 1, 2, 3)
	b.run(100)
	b.note(watch.Down, 2) // at its cut
	b.run(100)
	died := b.now
	b.run(100)
	var shown error
	if date := slices.Collect(b.Deaths(Dark, 0, nil))[0].Date; date.Time.Before(died) {
		shown = fmt.Errorf("it died at %v, and is dated %+v", died, date)
	}
	knownbug.Always(t, "n-lone-cut-is-dated-as-a-death", shown)
}

func TestAReturnFromACutOfScatteredGatewaysIsNotWitnessed(t *testing.T) {
	for before, cut := range map[int]bool{0: true, 60: false} {
		b := newBench(t, 1, 2, 3, 4, 5, 6, 7)
		b.Chronicle([]skipplus.Range{all})
		b.run(60)
		b.note(watch.Down, 4)
		b.run(before)
		b.note(watch.Down, 2, 6)
		b.run(60)
		b.runs[4]++
		b.note(watch.Up, 4, 2, 6)
		b.run(5)
		entries, _ := b.TakeEntries(Told{}, false, b.now)
		if e := entries[3]; e.Witnessed == cut || (len(entries) == 7 && entries[6].IDs == skipplus.Only(4)) != cut {
			t.Errorf("it fell silent %d s before the others, and the entries end with %+v", before, entries[3:])
		}
	}
}

func TestReturnsFromACutThatNearlyAllRestartedInAreNotWitnessed(t *testing.T) {
	for name, c := range map[string]struct{ survivor, senior, witnessed bool }{
		"one kept running":    {survivor: true},
		"it has run for long": {senior: true},
		"nothing shows a cut": {witnessed: true},
	} {
		b := newBench(t, 1, 2, 3, 4)
		b.Chronicle([]skipplus.Range{all})
		b.run(60)
		b.note(watch.Down, 2, 3)
		cut := b.now
		b.run(100)
		b.watch.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: 2}, Run: 2, Senior: c.senior}, b.now)
		if !c.survivor {
			b.runs[3]++
		}
		b.note(watch.Up, 3)
		b.run(1)
		entries, _ := b.TakeEntries(Told{}, false, b.now)
		if e := entries[2]; e.Kind != KindUp || e.Witnessed != c.witnessed || e.After.IsZero() != c.witnessed || e.After.After(cut) {
			t.Errorf("%s: the return is %+v", name, e.Date)
		}
	}
}
