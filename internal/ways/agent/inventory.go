package agent

import "fernmoor.example/fernmoor/internal/base/textfile"

// reloadInventory is done only when asked: a file that is half written looks like a smaller fleet, and would hide the dark.
func (a *agent) reloadInventory() {
	if a.inventory.Path == "" || textfile.IsPipe(a.inventory.Path) {
		return
	}
	ids, err := a.inventory.Read()
	if a.secrets.badInventory.Store(err != nil); err != nil {
		a.log.Error("cannot reload, so the old inventory stays in use", "error", err)
		return
	}
	for _, m := range a.members {
		if m.KeepsRecord() {
			m.node.SetInventory(ids)
		}
	}
	a.log.Info("reloaded the inventory", "gateways", len(ids))
}
