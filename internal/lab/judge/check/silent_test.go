package check_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func TestASilentGatewayIsGivenOnlyWhereItHasRun(t *testing.T) {
	inAnswer := func(slotOf int) func(*history) {
		return func(h *history) {
			h.crash()
			verdict := h.complete(4, 6, 7)
			verdict.Silent = []scenario.Pointer{{ID: id(5), Slot: h.pointer(slotOf).Slot}}
			h.feeder(15*sec, verdict)
		}
	}
	inLine := func(state record.State, slot scenario.Slot) func(*history) {
		return func(h *history) {
			h.crash()
			h.stream(16*sec, h.complete(4, 6, 7), record.Line{State: state, Gateway: scenario.Pointer{ID: id(5), Slot: slot}})
		}
	}
	runStories(t, []story{
		{"at its own address", "", inAnswer(5)},
		{"at another's", "P1", inAnswer(9)},
		{"down at none", "", inLine(record.StateDown, record.NoAddress)},
		{"down at nobody's", "P1", inLine(record.StateDown, scenario.NoSlot)},
		{"awaited at nobody's", "P1", inLine(record.StateWaiting, scenario.NoSlot)},
	})
}
