package node

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// briefFetch is how long a list stays complete while the register is being fetched.
const briefFetch = 3 * time.Second

// firstFetchTakes is how long after the start a request about retirements waits for them.
const firstFetchTakes = 5 * time.Second

// canvass looks for a gateway that has a register of retirements, where all that have been heard are of release 0.5.0.
// A watch of all ids has each gateway answer, and the core asks any that shows itself to have one.
type canvass struct {
	// core is the run that it is for.
	core *gateway.Gateway
	// tag is that of its watch, or zero.
	tag uint64
	// done: every gateway within reach has been heard.
	done bool
}

// retirementsCaughtUp reports whether the core has compared its register with another, or nobody that it can reach has one.
// Asked says that a client waits to know. The fleet is canvassed only then, or for a picture.
func (n *Node) retirementsCaughtUp(asked bool) bool {
	m, c := &n.memory, &n.memory.canvass
	if c.core != n.core {
		*c = canvass{core: n.core}
	}
	widest := slices.IndexFunc(m.kept, func(k *keptRange) bool { return k.ids == skipplus.WholeLine && k.open() })
	c.done = c.done || widest >= 0 && m.kept[widest].feed.synced
	settled := c.done || n.core.RetirementsCompared()
	switch {
	case settled && c.tag != 0:
		n.stir()
		n.core.Unwatch(n.now, c.tag)
		c.tag = 0
	case !settled && c.tag == 0 && widest < 0 && n.core.RetirementsCaughtUp() && (len(m.kept) > 0 || asked && len(n.feeds.open) > 0):
		n.beginCanvass(c)
	}
	return settled && n.core.RetirementsCaughtUp()
}

func (n *Node) beginCanvass(c *canvass) {
	n.feeds.lastTag++
	n.stir()
	emit := func(event watch.Event) { c.done = c.done || event.Kind == watch.Synced }
	// After a refusal it is tried again at the next tick.
	if n.core.Watch(n.now, watch.Request{Tag: n.feeds.lastTag, Ranges: []skipplus.Range{skipplus.WholeLine}, Emit: emit}) == nil {
		c.tag = n.feeds.lastTag
	}
}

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
	for {
		n.mu.Lock()
		fleetOfOne := len(n.coreConfig.Seeds) == 0 && !n.remembers && n.seen.stable == 0
		heard := fleetOfOne || (n.core.RetirementsCaughtUp() || n.core.RetirementsCompared()) && !n.foldersWithheld()
		waits := !heard && !n.stopped && Clock() < n.memory.recalledAt+firstFetchTakes
		n.mu.Unlock()
		if !waits {
			return heard
		}
		time.Sleep(lookEvery)
	}
}
