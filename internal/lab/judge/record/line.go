package record

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// State is what a line says of a gateway.
type State uint8

// The states.
const (
	StateUp State = iota
	StateWaiting
	StateDown
)

// Line is what a streamed range told of one gateway, before its verdict.
type Line struct {
	At          time.Duration
	State       State
	Gateway     scenario.Pointer
	Partitioned bool
}

// NoAddress is the slot of a gateway that is named with none.
const NoAddress = scenario.NoSlot - 1

// Addressed returns those of some gateways that have an address.
func Addressed[Pointer any](gateways []Pointer, recorded func(Pointer) scenario.Pointer) (addressed []scenario.Pointer) {
	for _, gateway := range gateways {
		if p := recorded(gateway); p.Slot != NoAddress {
			addressed = append(addressed, p)
		}
	}
	return addressed
}

// Hear adds lines to a call's attempt under way. The gateways are given by state.
func Hear[Pointer any](c *Call, now time.Duration, partitioned bool, recorded func(Pointer) scenario.Pointer, byState ...[]Pointer) {
	attempt := &c.Request.Attempts[len(c.Request.Attempts)-1]
	for state, gateways := range byState {
		for _, gateway := range gateways {
			attempt.Lines = append(attempt.Lines, Line{now, State(state), recorded(gateway), partitioned && State(state) != StateUp})
		}
	}
}

// swapped converts a line to its stored form, and back. Records have always had NoSlot for a silent gateway with no address.
func (l Line) swapped() Line {
	switch {
	case l.State == StateUp:
	case l.Gateway.Slot == NoAddress:
		l.Gateway.Slot = scenario.NoSlot
	case l.Gateway.Slot == scenario.NoSlot:
		l.Gateway.Slot = NoAddress
	}
	return l
}

func (e *encoder) lines(a Attempt) {
	e.ints(len(a.Lines))
	for _, line := range a.Lines {
		e.time(line.At)
		e.ints(WithMark(line.State, line.Partitioned))
		e.pointer(line.swapped().Gateway, a.From)
	}
}

func (d *decoder) lines(a *Attempt) {
	for range d.count() {
		line := Line{At: d.time()}
		line.State, line.Partitioned = CutMark[State](d.int())
		line.Gateway = d.pointer(a.From)
		a.Lines = append(a.Lines, line.swapped())
	}
}
