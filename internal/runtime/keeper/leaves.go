package keeper

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// noticeLeafList follows a change of any register.
func (k *Keeper) noticeLeafList() {
	core := k.driver.Core()
	if core != nil && core.LeafList().Sum() != k.leafListSum {
		k.leafListSum = core.LeafList().Sum()
		k.record(recorder.LeavesChanged{})
		k.planLeafSave(recorder.FirstSavePause)
	}
}

// planLeafSave is for a moment later. A leaf is acknowledged once its entry has had time to reach every member's disk.
func (k *Keeper) planLeafSave(pause time.Duration) {
	if !k.HasFolder() || k.saves.leaves {
		return
	}
	k.saves.leaves = true
	k.after(pause, func() {
		// A list that is still being fetched would be written whole many times over.
		if k.opening.loading || !k.driver.Core().LeafListWhole() {
			k.saves.leaves = false
			k.planLeafSave(pause)
			return
		}
		k.driver.Write(k.Folder.saveLeafList)
	})
}

func (f *Folder) saveLeafList() {
	k := f.k
	var list gateway.LeafList
	k.driver.Hold(func() { list, k.saves.leaves = k.driver.Core().LeafList(), false })
	if f.store == nil {
		return
	}
	if err := f.saver.SaveLeafList(list); err != nil {
		k.log.Warn("cannot save the list of leaves", "error", err)
		k.driver.Turn(func() { k.planLeafSave(recorder.FailedSavePause) })
	}
}
