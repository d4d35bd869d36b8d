package check_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func TestP9WaitsLongerOnlyForOneThatWasJustShortOfCPU(t *testing.T) {
	// Gateway 5 stalls for a second in every five until 56 s, which is long past what one crash excuses.
	stalls := func(h *history) {
		for at := 10 * sec; at < 60*sec; at += 5 * sec {
			h.on(at, scenario.OpPause, 5)
			h.on(at+sec, scenario.OpResume, 5)
		}
	}
	anotherStalls := func(h *history) {
		h.on(56*sec, scenario.OpPause, 20)
		h.on(57*sec, scenario.OpResume, 20)
	}
	crashes := func(at time.Duration, ask func(*history)) func(*history) {
		return func(h *history) {
			stalls(h)
			h.on(at, scenario.OpStop, 5)
			h.settle(at+25*sec, allBut(5))
			ask(h)
		}
	}
	runStories(t, []story{
		{"its feeder, once it has fallen silent", "", crashes(58*sec, func(h *history) { h.feeder(60*sec, retry) })},
		{"its feeder, after the stated wait", "P9", crashes(58*sec, func(h *history) { h.feeder(62*sec, retry) })},
		{"its feeder, when another was short too", "", crashes(58*sec, func(h *history) { anotherStalls(h); h.feeder(77*sec, retry) })},
		{"its feeder, after the wait for that", "P9", crashes(58*sec, func(h *history) { anotherStalls(h); h.feeder(79*sec, retry) })},
		{"its feeder, when it had long recovered", "P9", crashes(70*sec, func(h *history) { h.feeder(71*sec, retry) })},
		{"its feeder, while it still runs", "P9", func(h *history) { stalls(h); h.feeder(50*sec+500*ms, retry) }},
		{"its neighbor", "P9", crashes(58*sec, func(h *history) { h.lookup(60*sec, 31, 6, retry) })},
	})
}
