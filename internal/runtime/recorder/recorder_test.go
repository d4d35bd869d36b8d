package recorder_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// listed is an id that the core's roster has, and the disk's lacks.
const listed = 2

// bench is a recorder beside a core that does nothing. It answers all work at once, and notes when each save came.
type bench struct {
	*recorder.Recorder
	core      *gateway.Gateway
	situation recorder.Situation
	now       time.Duration
	failing   bool

	peers, sightings, records []time.Duration
}

func (b *bench) Core() *gateway.Gateway        { return b.core }
func (b *bench) Situation() recorder.Situation { return b.situation }
func (*bench) Send(netip.AddrPort, []byte)     {}
func (*bench) Answer(search.Answer)            {}
func (*bench) Notice(base.Event)               {}

func newBench() *bench {
	b := new(bench)
	config := gateway.Config{ID: 1, Keys: []wire.Key{{1}}, Witnessed: register.Witnessed{Timeline: 1}, Workspace: new(gateway.Workspace)}
	config.Round, config.Budget = gateway.DefaultRound, gateway.DefaultBudget
	config.Roster.Known, _ = config.Roster.Known.With(1)
	config.Roster.Known, _ = config.Roster.Known.With(listed)
	b.core = gateway.New(0, config, b)
	b.Recorder = recorder.New(recorder.Config{Host: b, Random: rand.New(rand.NewPCG(1, 2)), HasFolder: true})
	return b
}

func (b *bench) tell(in recorder.Input) { b.Step(b.now, in) }

func (b *bench) run(while time.Duration) {
	end := b.now + while
	for b.WakeAt() <= end {
		b.now = max(b.now, b.WakeAt())
		ready := b.Ready(b.now)
		if ready.SavePeers {
			b.peers = append(b.peers, b.now)
			b.tell(recorder.PeersSaved{Failed: b.failing})
		}
		if ready.Sightings != nil {
			b.sightings = append(b.sightings, b.now)
		}
		if ready.Tick != nil {
			b.tell(recorder.Ticked{})
		}
		if ready.SaveRecord != nil {
			b.records = append(b.records, b.now)
			b.tell(recorder.RecordSaved{Save: *ready.SaveRecord, Failed: b.failing, Took: time.Second})
		}
	}
	b.now = end
}

// age has the peers' pause grow to its longest.
func (b *bench) age() *bench {
	for range 6 {
		b.tell(recorder.Event{Kind: base.EventJoined})
		b.run(2 * time.Hour)
	}
	b.peers = nil
	return b
}

func TestANewSizeOrNeighborIsSavedAtOnceThoughThePeersWouldWaitAnHourAndTheProcessorIsStarved(t *testing.T) {
	for name, c := range map[string]struct {
		in       recorder.Input
		pressing bool
	}{
		"size":     {recorder.Resized{}, true},
		"neighbor": {recorder.Event{Kind: base.EventNeighborAdded, Peer: wire.Pointer{ID: listed}}, true},
		"a loss":   {recorder.Event{Kind: base.EventNeighborRemoved}, false},
	} {
		b := newBench().age()
		b.tell(recorder.RosterLoaded{})
		b.situation.Starved = true
		b.tell(c.in)
		b.run(time.Second)
		soon := len(b.peers)
		b.run(50 * time.Minute)
		if c.pressing != (soon == 1) || len(b.peers) != soon {
			t.Errorf("%s: %d saves within a second, and %d within the hour", name, soon, len(b.peers))
		}
	}
}

func TestAStarvedGatewayPutsOffItsSaveOnlySoOften(t *testing.T) {
	b := newBench().age()
	b.situation.Starved = true
	for round := range 2 {
		began := b.now
		b.tell(recorder.FolderChanged{})
		b.run(time.Minute)
		if len(b.peers) != round+1 || b.peers[round]-began < 10*time.Second || b.peers[round]-began > 31*time.Second {
			t.Errorf("from %v it saved at %v", began, b.peers)
		}
	}
}

func TestSavesThatFailAreTriedAgainAtAPaceThatSparesTheDisk(t *testing.T) {
	b := newBench().age()
	b.failing = true
	b.tell(recorder.FolderChanged{})
	b.tell(recorder.ListChanged{})
	b.run(time.Hour)
	if len(b.peers) < 60 || len(b.peers) > 70 || len(b.records) < 600 || len(b.records) > 721 {
		t.Errorf("in an hour it tried the peers %d times, and the record %d", len(b.peers), len(b.records))
	}
	b.failing = false
	b.run(time.Minute)
	if b.WakeAt() != base.Never {
		t.Error("it goes on after a success")
	}
}

func TestEndlessChangesOfNeighborsSpareTheFlash(t *testing.T) {
	b := newBench()
	for b.now < 2*time.Hour {
		if b.now == time.Hour {
			b.sightings = nil
		}
		b.tell(recorder.Event{Kind: base.EventPeerLost})
		b.tell(recorder.Event{Kind: base.EventNeighborRemoved})
		b.run(3 * time.Second)
	}
	if len(b.sightings) != 4 {
		t.Errorf("%d saves in the second hour", len(b.sightings))
	}
	b.run(time.Hour)
	b.sightings = nil
	for range 2 {
		b.tell(recorder.Event{Kind: base.EventNeighborRemoved})
		b.run(3 * time.Second)
	}
	if len(b.sightings) != 2 {
		t.Errorf("%d saves soon after a calm", len(b.sightings))
	}
}

func TestSightingsAreSavedAgainOnlyAfterANeighborHasGoneWithNoGoodbye(t *testing.T) {
	const second = time.Second
	for lost, want := range map[bool][]time.Duration{false: {3 * second}, true: {3 * second, 30 * second, 90 * second}} {
		b := newBench()
		b.tell(recorder.Event{Kind: base.EventNeighborRemoved})
		if lost {
			b.tell(recorder.Event{Kind: base.EventPeerLost})
		}
		b.run(time.Hour)
		if !slices.Equal(b.sightings, want) {
			t.Errorf("lost: %t, it saved at %v", lost, b.sightings)
		}
	}
}
