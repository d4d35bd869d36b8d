package check_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// stream is like feeder, with a line each 100 ms before a verdict after 2 s.
func (h *history) stream(at time.Duration, verdict record.Reply, lines ...record.Line) {
	request := scenario.Request{At: at, Origin: id(31), IsRange: true, Range: skipplus.Range{From: id(4), To: id(7)}, Row: len(h.requests)}
	for i := range lines {
		lines[i].At = at + time.Duration(i+1)*sec/10
	}
	attempt := record.Attempt{Sent: at, Answered: at + 2*sec, Timeout: 3 * sec, From: id(4), Lines: lines, Reply: verdict}
	h.requests = append(h.requests, request)
	h.add(record.Request{Request: request, Streamed: true, Attempts: []record.Attempt{attempt}})
}

func (h *history) line(state record.State, gateway int) record.Line {
	return record.Line{State: state, Gateway: h.pointer(gateway)}
}

func TestEachLineOfAStreamIsJudgedThoughItsVerdictIsRight(t *testing.T) {
	with := func(state record.State, gateway int) func(*history) {
		return func(h *history) {
			h.crash()
			h.stream(15*sec, h.complete(4, 6, 7), h.line(state, gateway))
		}
	}
	runStories(t, []story{
		{"the living is up", "", with(record.StateUp, 4)},
		{"the living is waited for", "", with(record.StateWaiting, 4)},
		{"the dead is down", "", with(record.StateDown, 5)},
		{"the dead is up", "P1", with(record.StateUp, 5)},
		{"another feeder's is up", "P1", with(record.StateUp, 8)},
		{"the living is down in an exact overlay", "P4", with(record.StateDown, 6)},
	})
}

func TestSurvivorsAreKnownWithTheLastOfThem(t *testing.T) {
	h := newHistory(fleetSize)
	h.crash()
	h.stream(15*sec, h.complete(4, 6, 7), h.line(record.StateUp, 7), h.line(record.StateUp, 4), h.line(record.StateUp, 6), h.line(record.StateDown, 5))
	h.stream(15*sec, retry, h.line(record.StateUp, 7))
	r := h.check(t).Answers
	requireFigures(t, map[string][2]float64{
		"survivors": {r.Survivors.P50MS, 300}, "never known": {float64(r.Survivors.GaveUp), 1}, "verdict": {r.DamagedFeeders.P50MS, 2000},
	})
}
