package census

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
)

func TestACutLateInTheDayOfAnEarlierFallKeepsItsMark(t *testing.T) {
	r := repairtest.NewRig(100, repairtest.Span(1, 18, 1)...)
	c := New(&r.Self, &r.Table, silentSeeds(false), noRoster{}, Config{Saved: Memory{Size: count(&r.Self, &r.Table, presumed) * 3 / 2, Hours: 23}})
	markedAfter := func(period time.Duration) bool {
		for end := r.Self.Now + period; r.Self.Now < end; r.Self.Now += 10 * time.Second {
			c.Audit()
		}
		return c.Reach().Partitioned()
	}
	if markedAfter(time.Hour - 15*time.Second) {
		t.Fatalf("it is marked before the cut: %+v", c.Reach())
	}
	for len(r.Table.Neighbors) > 3 {
		r.Table.Remove(r.Table.Neighbors[0], overlay.Silent)
	}
	if !markedAfter(forgetAfter - time.Hour) {
		t.Error("the mark ends early")
	}
	if !markedAfter(2 * time.Hour) {
		t.Error("the mark ends with its day")
	}
}

func TestADailyFallDoesNotKeepAnOldSizeForEver(t *testing.T) {
	r := repairtest.NewRig(100, repairtest.Span(1, 18, 1)...)
	day := r.Table.Neighbors
	c := New(&r.Self, &r.Table, silentSeeds(false), noRoster{}, Config{Saved: Memory{Size: count(&r.Self, &r.Table, presumed) * 3 / 2}})
	for range 3 {
		for _, neighbors := range []overlay.Neighbors{day[:len(day)*3/5], day} {
			r.Table.Neighbors = neighbors
			for end := r.Self.Now + forgetAfter/2; r.Self.Now < end; r.Self.Now += 10 * time.Second {
				c.Audit()
			}
		}
	}
	if c.Reach().fallen() {
		t.Errorf("after three days, it has %+v", c.Reach())
	}
}

func TestTheDayOfANewcomersMarkBeginsWithItsJoin(t *testing.T) {
	r := repairtest.NewRig(100, repairtest.Span(1, 18, 1)...)
	c := New(&r.Self, &r.Table, silentSeeds(true), noRoster{}, Config{})
	for _, joined := range []bool{false, false, true} {
		r.Self.Joined = joined
		for end := r.Self.Now + forgetAfter - time.Hour; r.Self.Now < end; r.Self.Now += 10 * time.Second {
			c.Audit()
		}
	}
	if !c.Reach().Partitioned() {
		t.Errorf("it has %+v", c.Reach())
	}
}
