package recorded_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// aged returns a small fleet whose first agent would now wait an hour with its peers.
func aged() (*recorded.Fleet, *recorded.Agent) {
	f := recorded.NewFleet(1)
	first := f.Add(1, sim.FieldLink, false)
	f.Seeds = append(f.Seeds, first.Node.Address())
	first.Start()
	f.Add(2, sim.FieldLink, false).Start()
	for _, pause := range []time.Duration{5 * time.Second, 15 * time.Second, 90 * time.Second, 11 * time.Minute} {
		f.RunFor(pause)
		f.Agents[1].Stop()
		f.Agents[1].Start()
	}
	f.RunFor(time.Minute)
	return f, first
}

func TestANewFleetSizeIsSavedThoughThePeersWouldWaitAnHour(t *testing.T) {
	t.Parallel()
	f, first := aged()
	for id := range skipplus.ID(8) {
		f.Add(3+id, sim.FieldLink, false).Start()
	}
	f.RunFor(20 * time.Second)
	counted := func() (size gateway.FleetMemory) {
		first.Node.Drive(func(_ base.Time, core *gateway.Gateway) { size = core.Fleet() })
		return size
	}
	before := counted()
	if !f.RunUntil(2*time.Hour, func() bool { return counted() != before }) {
		t.Fatalf("the count stays at %v", before)
	}
	f.RunFor(2 * recorder.FirstSavePause)
	if saved, err := first.SyncedFolder().LoadFleet(); saved.Size != counted().Size || err != nil {
		t.Errorf("it has counted %v, and saved %v: %v", counted(), saved, err)
	}
}

// A larger fleet size is saved soon too, but is counted only seconds later.
func TestANewNeighborIsSoonOnDiskHoweverLongThePeersWouldWait(t *testing.T) {
	t.Parallel()
	f, first := aged()
	f.Agents[1].Stop()
	f.Add(3, sim.FieldLink, false).Start()
	onDisk := f.RunUntil(2*recorder.FirstSavePause, func() bool {
		roster, _ := first.SyncedFolder().LoadRoster(skipplus.DefaultNetwork)
		return roster.Known.Has(3)
	})
	if !onDisk {
		t.Error("a blackout would lose it")
	}
}
