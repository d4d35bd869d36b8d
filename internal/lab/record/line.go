package record

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/scenario"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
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
	At    time.Duration
	State State
	// Gateway has a slot only if it is up.
	Gateway     scenario.Pointer
	Partitioned bool
}

// Hear adds the lines of a partial answer to the attempt under way.
func (c *Call) Hear(now time.Duration, partial search.Answer, recorded func(wire.Pointer) scenario.Pointer) {
	attempt := &c.Request.Attempts[len(c.Request.Attempts)-1]
	for _, member := range partial.Members {
		attempt.Lines = append(attempt.Lines, Line{At: now, Gateway: recorded(member)})
	}
	for state, gateways := range [...][]wire.Pointer{StateWaiting: partial.Waiting, StateDown: partial.Silent} {
		for _, gateway := range gateways {
			attempt.Lines = append(attempt.Lines, Line{now, State(state), scenario.Pointer{ID: gateway.ID, Slot: scenario.NoSlot}, partial.Partitioned})
		}
	}
}

func (e *encoder) lines(a Attempt) {
	e.ints(len(a.Lines))
	for _, line := range a.Lines {
		e.time(line.At)
		e.ints(WithMark(line.State, line.Partitioned))
		e.pointer(line.Gateway, a.From)
	}
}

func (d *decoder) lines(a *Attempt) {
	for range d.count() {
		line := Line{At: d.time()}
		line.State, line.Partitioned = CutMark[State](d.int())
		line.Gateway = d.pointer(a.From)
		a.Lines = append(a.Lines, line)
	}
}
