package search_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestOpenersCallTheOtherMembersAndTheOriginThoseThatTheyMiss(t *testing.T) {
	const origin = 20
	for _, missed := range []bool{false, true} {
		f, calls := newFleet(t), 0
		f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
			q, query := m.(*wire.Query)
			call := query && q.Purpose == wire.Call
			if call && from == origin {
				calls++
			}
			return call && from != origin && missed
		}
		f.list(origin, feeder, 100)
		f.mustList(origin, repairtest.Span(300, 360, 10)...)
		if (calls > 0) != missed {
			t.Errorf("the origin made %d calls, and the openers' were lost: %v", calls, missed)
		}
	}
}
