package recorded

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/keeper"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

const (
	dataDir = "/data"
	// keptEvents is so few that a history is soon trimmed.
	keptEvents = 40
)

var everyID = []skipplus.Range{skipplus.WholeLine}

// Agent is one machine.
type Agent struct {
	Node *sim.Node
	Disk *memdisk.Disk
	// Inventory applies at the next start.
	Inventory []skipplus.ID
	// ClockError is how far its time of day is ahead. It may change at any time.
	ClockError time.Duration
	// DiskWait is how long each sync takes, and each stretch of a job between two turns. It may change at any time.
	DiskWait time.Duration
	// Warnings has the message of each that it has logged.
	Warnings []string

	fleet  *Fleet
	center bool
	// boot counts the machine's, and bootedAt is when the last was.
	boot     uint32
	bootedAt time.Duration
	// run is nil while no process runs.
	run *run
}

// TimeOfDay is by its own clock.
func (a *Agent) TimeOfDay() time.Time { return epoch.Add(a.fleet.Now() + a.ClockError) }

// Running reports whether its process does.
func (a *Agent) Running() bool { return a.run != nil || a.Node.IsLeaf() && a.Node.Up() }

// Retirements returns a running agent's copy of that register.
func (a *Agent) Retirements() register.Table { return a.run.core.Retirements() }

// Synced returns the retirements that its disk would have after any power cut.
func (a *Agent) Synced() register.Table { return a.synced(store.RetirementsName) }

// SyncedRevocations is like Synced.
func (a *Agent) SyncedRevocations() register.Table { return a.synced(store.RevocationsName) }

// SyncedFolder returns what its disk would have after any power cut.
func (a *Agent) SyncedFolder() *store.Folder {
	folder, _ := store.OpenOn(a.Disk.Synced(), dataDir) // It has no lock, and no folder to make.
	return folder
}

func (a *Agent) synced(name string) register.Table {
	stored := a.SyncedFolder().Register(name, a.network())
	_ = stored.Refresh() // What is damaged is missing.
	return stored.Table()
}

func (a *Agent) network() string { return cmp.Or(a.Node.Config.Network, skipplus.DefaultNetwork) }

// Keeper returns a running agent's.
func (a *Agent) Keeper() *keeper.Keeper { return a.run.keeper }

// Start starts the gateway once the data folder has been read. If that takes time, the fleet runs meanwhile.
func (a *Agent) Start() {
	if a.Node.IsLeaf() {
		a.Node.Start(a.fleet.Hosts...)
		return
	}
	r := newRun(a)
	a.run = r
	read := r.begin(r.keeper.Folder.Open)
	a.fleet.RunUntil(keeper.StartPatience, func() bool { return read() || r.killed })
	if !r.killed {
		r.startCore(r.keeper.Inherit)
		r.keeper.Start()
	}
}

// Stop ends the process cleanly, unless its disk takes too long. The fleet runs meanwhile.
func (a *Agent) Stop() {
	r := a.run
	if r == nil {
		if a.Running() {
			a.Node.Stop()
		}
		return
	}
	r.leaving = true
	r.keeper.Leave()
	a.Node.Stop()
	r.stopped = true
	r.keeper.Stop()
	saved := r.begin(r.keeper.Folder.SaveLast)
	a.fleet.RunUntil(2*keeper.HungAfter, func() bool { return saved() || r.killed })
	a.end()
}

// Kill ends the process at once. The machine stays on.
func (a *Agent) Kill() {
	a.Node.PowerCut()
	a.end()
}

// PowerCut also loses some of what was not synced, and begins another boot.
func (a *Agent) PowerCut() {
	if a.fleet.BeforePowerCut != nil {
		a.fleet.BeforePowerCut(a)
	}
	a.Kill()
	a.Disk.PowerCut()
	a.boot, a.bootedAt = a.boot+1, a.fleet.Now()
}

func (a *Agent) end() {
	if r := a.run; r != nil {
		a.run, r.stopped, r.killed = nil, true, true
		r.abandonJob()
	}
	a.fleet.World.RunFor(0) // What it has said goes to no later run.
}

// SetKeys replaces those of the key file, for a running agent too.
func (a *Agent) SetKeys(keys ...wire.Key) {
	a.Node.Config.Keys = keys
	if r := a.run; r != nil {
		r.Drive(func(_ base.Time, core *gateway.Gateway) { core.SetKeys(keys) })
		r.keeper.SetKeys(keys)
	}
}

// List returns the gateways that a running agent has in a state, and whether its outage list is complete.
func (a *Agent) List(state ledger.State) (deaths []ledger.Death, complete bool) {
	k := a.run.keeper
	now := k.CatchUp()
	return slices.Collect(k.Ledger.Deaths(state, 0, nil)), k.Ledger.Trust(everyID, now).Complete()
}

// Trust returns that of a running agent's outage list.
func (a *Agent) Trust() ledger.Trust {
	k := a.run.keeper
	return k.Ledger.Trust(everyID, k.CatchUp())
}

// History returns the events that a running center has stored. If the disk is busy, the fleet runs meanwhile.
func (a *Agent) History() ([]store.Event, error) {
	const all = 1 << 18
	var page keeper.HistoryPage
	r, err := a.run, keeper.ErrHung
	a.fleet.RunUntil(keeper.HungAfter, r.begin(func() { page, err = r.keeper.Folder.ReadHistory(store.Cursor{}, all) }))
	return page.Events, err
}
