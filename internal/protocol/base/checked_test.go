package base_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
)

func TestACheckedValueIsItselfOrNothing(t *testing.T) {
	const stored = 42
	for seed := range uint64(1000) {
		var c base.Checked[int]
		if c.Held() {
			t.Fatal("it holds a value before any is stored")
		}
		if c.Set(stored); c.Get() != stored {
			t.Fatalf("it gives %d", c.Get())
		}
		if coretest.Scrambler(seed, time.Hour).Scramble(&c); c.Held() != (c.Get() == stored) || !c.Held() && c.Get() != 0 {
			t.Fatalf("seed %d: %+v gives %d", seed, c, c.Get())
		}
	}
}
