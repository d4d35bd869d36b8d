package node

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAStarvedNodePutsOffItsSaveOnlySoOften(t *testing.T) {
	n := &Node{disk: &disk{timer: time.NewTimer(time.Hour)}}
	defer n.disk.timer.Stop()
	if n.putOffSave() {
		t.Error("a node that is on time put off its save")
	}
	n.lag.until = time.Hour
	for range 2 {
		putOff := 0
		for putOff <= maxPutOffs && n.putOffSave() {
			putOff++
		}
		if putOff != maxPutOffs {
			t.Errorf("a save was put off %d times, want %d", putOff, maxPutOffs)
		}
	}
}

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
		n.disk.pause, n.disk.savedFleet = lastSavePause, gateway.FleetMemory{}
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

func TestASeedsNameCountsBeforeItIsResolved(t *testing.T) {
	seeds, err := parseSeeds([]string{"a.invalid:1", "10.0.0.1:7470", "b.invalid:1"}, netip.IPv6Unspecified())
	if got, want := seeds.addresses(), []netip.AddrPort{netip.MustParseAddrPort("10.0.0.1:7470"), {}, {}}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestARosterThatHasOnlyAgedIsSavedDailyAndAtAStop(t *testing.T) {
	saved := gateway.Roster{Generation: 1, Age: time.Hour}
	one, _ := saved.Known.With(1)
	for name, c := range map[string]struct {
		keepsake
		want bool
	}{
		"the same at a stop": {keepsake{roster: saved, last: true}, false},
		"older":              {keepsake{roster: gateway.Roster{Generation: 1, Age: 5 * time.Hour}}, false},
		"older at a stop":    {keepsake{roster: gateway.Roster{Generation: 1, Age: 2 * time.Hour}, last: true}, true},
		"days older":         {keepsake{roster: gateway.Roster{Generation: 1, Age: 48 * time.Hour}}, true},
		"a new generation":   {keepsake{roster: gateway.Roster{Generation: 2}}, true},
		"a new id":           {keepsake{roster: gateway.Roster{Generation: 1, Known: one}}, true},
		"a renewed id":       {keepsake{roster: gateway.Roster{Generation: 1, Renewed: one}}, true},
	} {
		if got := c.outdates(saved); got != c.want {
			t.Errorf("%s: saved is %v", name, got)
		}
	}
}

func TestAStarvedNodePutsOffNoSaveOfANewSizeOrNeighbor(t *testing.T) {
	for name, news := range map[string]func(*Node){
		"size": func(n *Node) {
			n.disk.fleet.Store(&gateway.FleetMemory{Size: 50})
			n.noticeFleet()
		},
		"neighbor": func(n *Node) {
			n.disk.newcomers = newcomers{}
			n.noticeNeighbor(n.id)
		},
	} {
		dir := t.TempDir()
		_ = os.WriteFile(filepath.Join(dir, "fleet"), []byte("fernmoor fleet 1 60 0\n"), 0o600)
		n := startWithOneDark(t, dir)
		n.turn(func() {
			n.lag.until, n.disk.pressing = n.now+time.Hour, false
			if news(n); n.putOffSave() {
				t.Errorf("the save of a new %s was put off", name)
			}
		})
	}
}
