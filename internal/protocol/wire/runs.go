package wire

import (
	"encoding/binary"
	"math"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A roster travels in bulk as runs: an ascending list in which a step of zero, and then a count, stand for so many steps of one.
const (
	// MaxRunIDs is the most ids in such a list.
	MaxRunIDs = 2048
	// A run takes runBytes, and has up to longestRun ids.
	runBytes, longestRun = 2, math.MaxUint8
)

// runs moves ids that are in order and not below the first argument.
func (c *codec) runs(ids *[]skipplus.ID, from skipplus.ID) {
	length := uint16(len(*ids))
	integer(c, &length, 2)
	switch {
	case !c.reading:
		c.writeRuns(*ids, from)
	case length > MaxRunIDs:
		c.failed = true
	default:
		resize(ids, int(length))
		c.readRuns(*ids, from)
	}
}

func (c *codec) writeRuns(ids []skipplus.ID, last skipplus.ID) {
	for i := 0; i < len(ids); last = ids[i-1] {
		run := 0
		for i > 0 && run < longestRun && i+run < len(ids) && ids[i+run] == ids[i+run-1]+1 {
			run++
		}
		if run > runBytes {
			c.bytes, i = append(c.bytes, 0, byte(run)), i+run
		} else {
			c.idNear(&ids[i], last)
			i++
		}
	}
}

func (c *codec) readRuns(ids []skipplus.ID, last skipplus.ID) {
	var run uint8
	for i := range ids {
		id := last + 1
		if run == 0 {
			if c.idNear(&id, last); i > 0 && id == last {
				integer(c, &run, 1)
			}
		}
		if run > 0 {
			id, run = last+1, run-1
		}
		c.failed = c.failed || id < last || i > 0 && id == last
		ids[i], last = id, id
	}
}

// RunGauge finds how many ids fit into a list of runs. It may be given them in either order.
type RunGauge struct {
	// Room is what is left for the ids after the first, in bytes.
	Room       int
	last       skipplus.ID
	count, run int
}

// Fits counts the next id, and reports whether the list can hold it.
func (g *RunGauge) Fits(id skipplus.ID) bool {
	switch step := skipplus.Distance(g.last, id); {
	case g.count == 0:
	case step != 1:
		var encoded [binary.MaxVarintLen64]byte
		g.Room, g.run = g.Room-binary.PutVarint(encoded[:], int64(step)), 0
	default:
		if g.run < runBytes {
			g.Room--
		}
		g.run = (g.run + 1) % longestRun
	}
	g.last, g.count = id, g.count+1
	return g.Room >= 0 && g.count <= MaxRunIDs
}
