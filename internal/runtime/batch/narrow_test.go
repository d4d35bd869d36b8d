package batch_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/batch"
)

func TestABatchKeepsFewUnderWayWhileItsAnswersFillTheLink(t *testing.T) {
	ids, status := make([]skipplus.ID, 10_000), idle
	for i := range ids {
		ids[i] = skipplus.ID(i)
	}
	status.LinkBytes = 800 // 64 kbit/s
	b, now := batch.New(ids, 0, status), time.Duration(0)
	var flying []batch.Request
	// run has one answer come in each round, with so many bytes.
	run := func(lasting time.Duration, bytes uint64) {
		for end := now + lasting; now < end; now += status.Round {
			flying = append(flying, b.Round(now, status)...)
			b.Answer(flying[0], search.Answer{Outcome: search.Found})
			flying, status.Counters.ReceivedBytes = flying[1:], status.Counters.ReceivedBytes+bytes
		}
	}
	if run(5*time.Second, 800); len(flying) > 4 {
		t.Errorf("on a full link, %d are under way", len(flying))
	}
	if run(15*time.Second, 60); len(flying) < 32 {
		t.Errorf("once it has room again, %d are under way", len(flying))
	}
}
