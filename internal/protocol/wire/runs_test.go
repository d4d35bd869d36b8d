package wire

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestRunsComeBackWholeInTheRoomThatWasGauged(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var ids []skipplus.ID
		for id, size := skipplus.ID(random.IntN(2)), 1+random.IntN(MaxRunIDs); len(ids) < size; id += skipplus.ID(random.Uint64N(1 << random.IntN(50))) {
			for run := 1 + random.IntN(1<<random.IntN(11)); run > 0 && len(ids) < size; run-- {
				ids, id = append(ids, id), id+1
			}
		}
		var all, first codec
		all.runs(&ids, 0)
		first.runs(new(ids[:1]), 0)

		var read []skipplus.ID
		reader := codec{bytes: all.bytes, reading: true}
		if reader.runs(&read, 0); reader.failed || !slices.Equal(read, ids) {
			t.Fatalf("wrote %v, and read %v", ids, read)
		}
		for range 2 {
			gauge := RunGauge{Room: len(all.bytes) - len(first.bytes)}
			if slices.ContainsFunc(ids, func(id skipplus.ID) bool { return !gauge.Fits(id) }) || gauge.Room != 0 {
				t.Fatalf("the gauge is %d bytes out for %v", gauge.Room, ids)
			}
			slices.Reverse(ids)
		}
	}
}

func TestBadRunsAreRefused(t *testing.T) {
	for name, bytes := range map[string][]byte{
		"empty run":         {0, 2, 2, 0, 0},
		"past the last id":  {0, 3, 1, 0, 2},
		"descending":        {0, 2, 8, 1},
		"over the most ids": {0xff, 0xff},
	} {
		reader := codec{bytes: bytes, reading: true}
		if reader.runs(new([]skipplus.ID), 0); !reader.failed {
			t.Errorf("%s is taken", name)
		}
	}
}
