package coretest

import (
	"fmt"
	"strconv"

	"github.com/cockroachdb/datadriven"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Bound writes the end of a claim: an id, "end" or "none".
func Bound(b wire.Bound) string {
	return [...]string{wire.BoundNone: "none", wire.BoundGateway: fmt.Sprintf("%d", b.ID), wire.BoundEnd: "end"}[b.Kind]
}

// Bounds reads a scenario's arguments left and right, as Bound writes them.
func Bounds(d *datadriven.TestData) (bounds [2]wire.Bound) {
	for side, key := range [...]string{"left", "right"} {
		if arg, given := d.Arg(key); given && arg.Vals[0] == "end" {
			bounds[side].Kind = wire.BoundEnd
		} else if given {
			id, _ := strconv.Atoi(arg.Vals[0])
			bounds[side] = wire.BoundAt(skipplus.ID(id))
		}
	}
	return bounds
}

// Relative returns a gateway's bounds as they travel: less its id.
func Relative(owner skipplus.ID, bounds [2]wire.Bound) [2]wire.Bound {
	return [2]wire.Bound{bounds[0].Shifted(-owner), bounds[1].Shifted(-owner)}
}

// Word returns a report on gateways in a row. An outer claim that ends at 0 is none.
func Word(fate wire.Fate, left, right skipplus.ID, run ...skipplus.ID) *wire.Report {
	m := &wire.Report{Fate: fate}
	for _, id := range run {
		m.Run = append(m.Run, Peer(id))
	}
	if left != 0 {
		m.Left = wire.BoundAt(left)
	}
	if right != 0 {
		m.Right = wire.BoundAt(right)
	}
	return m
}
