package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

var feeder = skipplus.Range{From: 1, To: 9}

// trusted gives the gaps of the feeder and since when it is watched, in seconds from the start.
func (b *bench) trusted() string {
	trust := b.Trust([]skipplus.Range{feeder}, b.now)
	var parts []string
	for _, g := range trust.Gaps {
		if g.From.IsZero() {
			parts = append(parts, fmt.Sprint("before ", g.To.Sub(start).Seconds()))
		} else {
			parts = append(parts, fmt.Sprint(g.From.Sub(start).Seconds(), " to ", g.To.Sub(start).Seconds()))
		}
	}
	return fmt.Sprint(strings.Join(parts, ", "), "; since ", trust.Since.Sub(start).Seconds())
}

func (b *bench) openFeeder() {
	b.watch = b.Open([]skipplus.Range{feeder})
	b.note(watch.Up, 1)
	b.note(watch.Synced, 0)
}

func TestARangeHasAGapOnlyWhereNoWatchCoveredIt(t *testing.T) {
	for name, test := range map[string]struct {
		play func(b *bench)
		want string
	}{
		"its own watch is synced first after a restart": {func(b *bench) {
			_ = b.crash(time.Minute)
			b.openFeeder()
			b.run(2)
			b.open(1)
		}, "before 0, 101 to 161; since 161"},
		"the wide one is still stale": {func(b *bench) {
			b.note(watch.Stale, 0)
			b.run(8)
			b.openFeeder()
		}, "before 0, 101 to 109; since 109"},
		"it takes over from the wide one": {func(b *bench) {
			wide := b.watch
			b.openFeeder()
			b.run(5)
			wide.Close(b.now)
		}, "before 0; since 0"},
		"a watch of a part of it counts for nothing": {func(b *bench) {
			b.Open([]skipplus.Range{skipplus.Only(1)}).Note(watch.Event{Kind: watch.Synced}, b.now)
			b.watch.Close(b.now)
			b.run(8)
			b.openFeeder()
		}, "before 0, 101 to 109; since 109"},
	} {
		b := newBench(t, 1, 2)
		b.run(100)
		b.note(watch.Down, 2)
		b.run(1)
		test.play(b)
		b.run(1)
		if got := b.trusted(); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestAFeederKeepsItsWitnessedTimeAcrossAGap(t *testing.T) {
	b := newBench(t, 1, 2)
	b.run(100)
	b.note(watch.Down, 2)
	witnessed := Date{Time: b.now, Witnessed: true}
	b.run(1)
	request := Request{Layout: Layout{District: 8, Feeder: 16}}
	if got := b.picture(request).Feeders[0]; got.Latest != witnessed || got.First != (Date{}) {
		t.Errorf("before the gap: %+v", got)
	}
	_ = b.crash(time.Minute)
	b.open(1)
	if got := b.picture(request).Feeders[0]; got.First != witnessed || !got.Latest.Time.Equal(b.now) {
		t.Errorf("after the gap: %+v", got)
	}
}
