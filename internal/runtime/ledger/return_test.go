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
	word.Form, word.Moment = register.Placed, register.Moment{Timeline: 5, Seconds: 120}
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

// The agent has restarted since the doubt came, which has the date of a retirement by a clock that was behind.
func TestAWrongClockTakesNoMarkFromAListingForWantOfAnOrder(t *testing.T) {
	b := newBench(t, 1)
	b.run(60)
	b.note(watch.Down, 1)
	b.run(60)
	doubt := register.Decision{
		ID: 1, Version: register.Reversed(register.Reversed(0)), Form: register.Placed, Unordered: true,
		Date: b.now.Add(-time.Hour).UnixMilli(), Moment: register.Moment{Timeline: 5, Seconds: 120},
	}
	table, _ := register.Table{}.With(slices.Values([]register.Entry{doubt.Entry()}))
	b.Follow(table, b.now)
	b.run(60)
	_ = b.crash(0)
	b.Follow(table, b.now)
	table.TakenAt = register.Moment{Timeline: 5, Seconds: 180}
	b.Follow(table, b.now)
	if deaths := slices.Collect(b.Deaths(Dark, 0, nil)); len(deaths) != 1 || !deaths[0].Unordered {
		t.Errorf("it lists %+v", deaths)
	}
}
