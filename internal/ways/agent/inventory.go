package agent

import "fernmoor.example/fernmoor"

// reloadInventory is done only when asked: a file that is half written looks like a smaller fleet, and would hide the dark.
func (a *agent) reloadInventory() {
	if a.inventory.Path == "" || isPipe(a.inventory.Path) {
		return
	}
	ids, err := a.inventory.Read()
	if err != nil {
		a.log.Error("cannot reload, so the old inventory stays in use", "error", err)
		return
	}
	a.recorder.node.SetInventory(ids)
	a.shareInventory(ids)
	a.log.Info("reloaded the inventory", "gateways", len(ids))
}

// shareInventory gives it to the other gateways that may be asked who is dark beyond the standing picture.
func (a *agent) shareInventory(ids []fernmoor.ID) {
	for _, m := range a.members {
		if m != a.recorder && len(m.Listeners) > 0 && !a.recorder.records(fernmoor.Prefix(0, 0)) {
			m.node.SetInventory(ids)
		}
	}
}
