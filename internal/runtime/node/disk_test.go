package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

func TestANewFleetSizeIsSavedThoughThePeersWouldWaitAnHour(t *testing.T) {
	const saved = "fernmoor fleet 1 50 0\n"
	dir := t.TempDir()
	path := filepath.Join(dir, "fleet")
	_ = os.WriteFile(path, []byte(saved), 0o600)
	_ = os.WriteFile(filepath.Join(dir, "peers"), []byte("fernmoor peers 1\n0000000000000002 127.0.0.1:9\n"), 0o600)
	faults := Faults{}
	faults.Link.Loss = 1
	n, err := Start(Config{ID: 1, Keys: []wire.Key{{1}}, Listen: "127.0.0.1:0", DataDir: dir, Faults: faults})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	n.call(func() { // as if the core had just counted
		_ = os.Remove(path)
		n.disk.saver.Saved.Fleet = gateway.FleetMemory{}
		n.putOffSaves()
		n.disk.fleet.Store(new(gateway.FleetMemory))
	})
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if content, _ := os.ReadFile(path); strings.HasPrefix(string(content), "fernmoor fleet 2 50 0 ") {
			return
		} else if time.Since(start) > time.Minute {
			t.Fatalf("the file holds %q", content)
		}
	}
}

// putOffSaves has the recorder forget what it has planned, and then wait an hour with the peers, as it does late in a run.
func (n *Node) putOffSaves() {
	n.recording.Recorder = recorder.New(n.recording.Config)
	n.recording.Step(n.now, recorder.RosterLoaded{Roster: n.core.Roster()})
	n.recording.Step(n.now, recorder.Event{Kind: base.EventRateChanged})
	for range 6 {
		n.recording.Ready(n.recording.WakeAt())
		n.recording.Step(n.now, recorder.Event{Kind: base.EventJoined})
	}
}
