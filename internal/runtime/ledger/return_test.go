package ledger

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// Its neighbors' word that it runs comes before the watch has seen it, and is dated by their clocks.
func TestAWrongClockMakesNoOutageOfARetiredGatewaysReturn(t *testing.T) {
	b := newBench(t, 1)
	b.Chronicle([]skipplus.Range{all})
	b.note(watch.Down, 1)
	b.run(60)
	_, _ = b.Retire(all, b.now)
	retirement := b.Decisions()[0]
	b.run(60)
	word := register.Read(register.Return(1, register.Reversed(retirement.Version), b.now.Add(-time.Minute).UnixMilli()))
	word.Form, word.Moment = register.Placed, register.Moment{Timeline: 1, Seconds: 120}
	table, _ := register.Table{}.With(slices.Values([]register.Entry{word.Entry()}))
	table.TakenAt = word.Moment
	b.Follow(table, b.now)
	b.run(1)
	b.note(watch.Up, 1)
	b.run(60)
	if entries := b.takeAll(Told{}); slices.ContainsFunc(entries, func(e Entry) bool { return e.Kind == KindUnretired }) {
		t.Errorf("it is called dark as it returns: %+v", entries)
	}
}
