package recorded

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

const (
	network, dataDir = "net", "/data"
	// keptEvents is so few that a history is soon trimmed.
	keptEvents = 40
)

var (
	everyID = []skipplus.Range{skipplus.WholeLine}
	lineage = store.Lineage{Tags: []uint32{1}}
)

// Agent is one machine.
type Agent struct {
	Node *sim.Node
	Disk *memdisk.Disk
	// Inventory applies at the next start.
	Inventory []skipplus.ID
	// ClockError is how far its time of day is ahead. It may change at any time.
	ClockError time.Duration

	fleet  *Fleet
	center bool
	// boot counts the machine's, and bootedAt is when the last was.
	boot     uint32
	bootedAt time.Duration
	// run is nil while no process runs.
	run *run
}

// Running reports whether its process does.
func (a *Agent) Running() bool { return a.run != nil }

// Boots counts its machine's.
func (a *Agent) Boots() uint32 { return a.boot }

// steady reads the machine's clock that nobody sets.
func (a *Agent) steady() time.Time {
	return time.Unix(0, 0).Add(a.fleet.Now() - a.bootedAt + time.Minute)
}

func (a *Agent) timeOfDay() time.Time { return epoch.Add(a.fleet.Now() + a.ClockError) }

// Start reads the data folder, and starts the gateway. It returns what could not be read.
func (a *Agent) Start() error {
	r := &run{Agent: a, ledger: ledger.New()}
	r.setClock()
	r.ledger.SetInventory(a.Inventory)
	if a.center {
		r.ledger.Chronicle(everyID)
	}
	saved, err := r.load()
	r.remembers = len(saved.Remembered) > 0
	unfetched := r.record.Unfetched(r.remembers)
	if a.center {
		r.watch = r.ledger.Open(everyID)
	}

	a.Node.Recall(saved)
	a.Node.Start(a.fleet.Seeds...)
	a.Node.Drive(func(now base.Time, core *gateway.Gateway) { r.core, r.coreAhead = core, now-a.fleet.Now() })
	r.saver.Clock.Origin = -r.coreAhead
	r.recorder = recorder.New(recorder.Config{Host: r, Random: a.fleet.random, HasFolder: true, Shared: true})
	r.step(recorder.RosterLoaded{Roster: saved.Roster})
	r.step(recorder.RecordLoaded{Unfetched: unfetched})
	r.step(recorder.ListChanged{})
	a.run = r
	return err
}

// load reads the folder. The sightings go by the world's clock, which stands in for the machine's.
func (r *run) load() (saved gateway.Config, err error) {
	folder, _ := store.OpenOn(r.Disk, dataDir) // It has no lock, and no folder to make.
	r.saver = store.Saver{Folder: folder, Network: network, Clock: store.MachineClock{Boot: r.boot}, Health: new(store.Health)}
	s := &r.saver.Saved
	s.Peers, _ = folder.Load() // A gateway goes on without any of these.
	s.Fleet, _ = folder.LoadFleet()
	s.Roster, _ = folder.LoadRoster(network)
	s.Rate, s.Lineage = folder.LoadRate(), folder.LoadLineage()
	saved = gateway.Config{Remembered: s.Peers.All, Heard: s.Peers.Heard, Fleet: s.Fleet, Roster: s.Roster, MeasuredRate: s.Rate}
	saved.Witnessed, r.size = folder.LoadSightings(r.saver.Clock), s.Fleet

	r.record = folder.Record(network, r.ledger, r.share)
	r.record.History.Keep(keptEvents)
	saved.Retirements, err = r.record.Load(r.setClock())
	return saved, err
}

// Stop ends the process cleanly.
func (a *Agent) Stop() {
	r := a.run
	if r == nil {
		return
	}
	r.leaving = true
	if r.watch != nil {
		r.watch.Close(a.steady())
	}
	r.saveRecord(r.recorder.RecordSave(), true, nil)
	_ = r.saver.Save(r.snapshot()) // That costs only time at the next start.
	a.end(a.Node.Stop)
}

// Kill ends the process at once. The machine stays on.
func (a *Agent) Kill() { a.end(a.Node.PowerCut) }

// PowerCut also loses some of what was not synced, and begins another boot.
func (a *Agent) PowerCut() {
	a.Kill()
	a.Disk.PowerCut()
	a.boot, a.bootedAt = a.boot+1, a.fleet.Now()
}

func (a *Agent) end(stop func()) {
	a.run = nil
	stop()
	a.fleet.World.RunFor(0) // What it has said goes to no later run.
}

// List returns the gateways that a running agent has in a state, and whether its outage list is complete.
func (a *Agent) List(state ledger.State) (deaths []ledger.Death, complete bool) {
	r := a.run
	r.feed(r.recorder.Feed(r.now()))
	for d := range r.ledger.Deaths(state, 0, nil) {
		deaths = append(deaths, d)
	}
	return deaths, r.ledger.Trust(everyID, r.setClock()).Complete()
}

// History returns the events that a running center has stored.
func (a *Agent) History() ([]store.Event, error) {
	const all = 1 << 16
	return a.run.record.History.Read(store.Cursor{}, all, a.run.setClock())
}

// Retirements returns a running agent's copy of that register.
func (a *Agent) Retirements() register.Table { return a.run.core.Retirements() }

// Synced returns the retirements that its disk would have after any power cut.
func (a *Agent) Synced() register.Table {
	folder, _ := store.OpenOn(a.Disk.Synced(), dataDir)
	stored := folder.Register(store.RetirementsName, network)
	_ = stored.Refresh() // What is damaged is missing.
	return stored.Table()
}
