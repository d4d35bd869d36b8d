package record

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func TestAnEarlierReleasesSilentLineHasNoAddress(t *testing.T) {
	var earlier encoder
	earlier.ints(1)
	earlier.time(0)
	earlier.ints(WithMark(StateDown, false))
	earlier.pointer(scenario.Pointer{ID: 5, Slot: scenario.NoSlot}, 0)
	var read Attempt
	(&decoder{data: earlier.data}).lines(&read)
	if want := []Line{{State: StateDown, Gateway: scenario.Pointer{ID: 5, Slot: NoAddress}}}; !slices.Equal(read.Lines, want) {
		t.Errorf("got %+v, want %+v", read.Lines, want)
	}
}

func TestALineKeepsAStrangeAddressApartFromNone(t *testing.T) {
	var written, read Attempt
	for _, state := range []State{StateUp, StateWaiting, StateDown} {
		for _, slot := range []scenario.Slot{NoAddress, scenario.NoSlot, 7} {
			written.Lines = append(written.Lines, Line{State: state, Gateway: scenario.Pointer{ID: 5, Slot: slot}})
		}
	}
	var e encoder
	e.lines(written)
	if (&decoder{data: e.data}).lines(&read); !slices.Equal(read.Lines, written.Lines) {
		t.Errorf("got %+v, want %+v", read.Lines, written.Lines)
	}
}
