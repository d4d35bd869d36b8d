package agent

import (
	"hash/maphash"
	"slices"
	"sync/atomic"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/ways/config"
)

// inventory follows that file. It takes a change only when asked: a file that is half written looks like a smaller fleet, and would hide the dark.
type inventory struct {
	// The file has no path if there is none.
	config.InventoryFile
	// inUse is the sum of the ids that were last taken, and seen the version of the file that was last read.
	inUse idSum
	seen  []int64
	// bad: the last reload has failed. outdated: the file has other ids than are in use.
	bad, outdated atomic.Bool
}

// idSum tells two lists of ids apart, whatever their order.
type idSum struct {
	count int
	mixed uint64
}

func sumOfIDs(ids []fernmoor.ID) (sum idSum) {
	for _, id := range ids {
		sum.mixed += maphash.Comparable(idSeed, id)
	}
	sum.count = len(ids)
	return sum
}

var idSeed = maphash.MakeSeed()

// followInventory ends once reloads is closed.
func (a *agent) followInventory(reloads, looks <-chan struct{}) {
	for _, m := range a.members {
		if len(m.Node.Inventory) > 0 {
			a.inventory.inUse = sumOfIDs(m.Node.Inventory)
		}
	}
	for {
		select {
		case _, open := <-reloads:
			if !open {
				return
			}
			a.reloadInventory()
		case <-looks:
			a.lookAtInventory()
		}
	}
}

func (i *inventory) canBeReread() bool { return i.Path != "" && !textfile.IsPipe(i.Path) }

func (a *agent) reloadInventory() {
	i := &a.inventory
	if !i.canBeReread() {
		return
	}
	ids, err := i.Read()
	if i.bad.Store(err != nil); err != nil {
		a.log.Error("cannot reload, so the old inventory stays in use", "error", err)
		return
	}
	for _, m := range a.members {
		if m.KeepsRecord() {
			m.node.SetInventory(ids)
		}
	}
	i.inUse, i.seen = sumOfIDs(ids), nil
	i.outdated.Store(false)
	a.log.Info("reloaded the inventory", "gateways", len(ids))
}

// lookAtInventory warns of a change, such as the rest of an export that had paused at the last reload.
func (a *agent) lookAtInventory() {
	i := &a.inventory
	if !i.canBeReread() || i.inUse.count == 0 {
		return
	}
	version := versionsOf([]string{i.Path})
	if i.seen != nil && slices.Equal(version, i.seen) {
		return
	}
	ids, err := i.Read()
	i.seen = version
	differs := err != nil || sumOfIDs(ids) != i.inUse
	if was := i.outdated.Swap(differs); differs && !was {
		a.log.Warn("the inventory has changed, and is not in use until a reload", "file", i.Path)
	}
}
