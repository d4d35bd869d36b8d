package node

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// briefFetch is how long a list stays complete while the register is being fetched.
const briefFetch = 3 * time.Second

// firstFetchTakes is how long after the start a request about retirements waits for them.
const firstFetchTakes = 5 * time.Second

func (n *Node) foldersWithheld() bool { return n.core.FolderWithheld(n.remembers || n.memory.settled) }

// retirementsLag reports whether the register has been known to lack something for longer than news takes, or a folder in doubt may have more.
func (n *Node) retirementsLag() bool {
	if n.foldersWithheld() {
		n.memory.levelAt = base.LongAgo
	} else if !n.core.RetirementsFetching() {
		n.memory.levelAt = n.now
	}
	return n.now-n.memory.levelAt > briefFetch
}

// AwaitRetirements reports whether this run has heard the fleet's retirements. Just after the start it waits for them.
func (n *Node) AwaitRetirements() bool {
	return n.awaitFirstFetch(func() bool {
		heard := n.core.RetirementsCaughtUp() || n.core.RetirementsCompared()
		heard = heard && !n.foldersWithheld()
		newAndAlone := len(n.coreConfig.Seeds) == 0 && !n.remembers && n.seen.stable == 0
		return heard || newAndAlone
	})
}

// mayDecide reports whether it has ever had the fleet's retirements, in this run or on its disk. It too waits just after the start.
func (n *Node) mayDecide() bool {
	return n.awaitFirstFetch(func() bool {
		return n.memory.everFetched || n.core.RetirementsCompared() || n.core.IsWholeFleet()
	})
}

// awaitFirstFetch calls fetched under the node's mutex.
func (n *Node) awaitFirstFetch(fetched func() bool) bool {
	for {
		n.mu.Lock()
		done := fetched()
		waits := !done && !n.stopped && Clock() < n.memory.recalledAt+firstFetchTakes
		n.mu.Unlock()
		if !waits {
			return done
		}
		time.Sleep(lookEvery)
	}
}
