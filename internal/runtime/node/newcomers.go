package node

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A blackout of the whole fleet loses every id that is on no disk. So a new gateway's neighbors save it soon, and the rest in their own time.
const (
	// newcomerPause lets one save begin before the next is planned. A gateway meets few new ids in its life, so the flash needs no more.
	newcomerPause = firstSavePause
	// maxNewcomers is more than a gateway has neighbors.
	maxNewcomers = 64
)

// newcomers is under the node's mutex.
type newcomers struct {
	// stored is the roster as it was last read, or handed to a save.
	stored gateway.Roster
	// unlisted are neighbors that it lacks, and that the core's roster has yet to take in.
	unlisted []skipplus.ID
	// resting: a save has been started for one lately. Due asks for another after that rest.
	resting, due bool
}

func (n *Node) noticeNeighbor(id skipplus.ID) {
	if n.disk == nil {
		return
	}
	if c := &n.disk.newcomers; !c.stored.Known.Has(id) {
		c.unlisted = append(c.unlisted[max(len(c.unlisted)-maxNewcomers, 0):], id)
		n.saveNewcomers()
	}
}

// saveNewcomers follows any change of the roster.
func (n *Node) saveNewcomers() {
	if n.disk == nil || n.core == nil {
		return
	}
	c := &n.disk.newcomers
	before := len(c.unlisted)
	c.unlisted = slices.DeleteFunc(c.unlisted, n.core.Roster().Known.Has)
	if c.due = c.due || len(c.unlisted) < before; !c.due || c.resting {
		return
	}
	c.resting, c.due, n.disk.pressing = true, false, true
	n.saveSoon()
	time.AfterFunc(newcomerPause, func() {
		n.turn(func() {
			c.resting = false
			n.saveNewcomers()
		})
	})
}
