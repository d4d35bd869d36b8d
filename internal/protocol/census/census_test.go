package census

import (
	"math"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

type silentSeeds bool

func (s silentSeeds) MostSeedsSilent() bool    { return bool(s) }
func (silentSeeds) Adrift() bool               { return false }
func (silentSeeds) SilentTie() base.Tie        { return base.Tie{} }
func (silentSeeds) FoundedApart() bool         { return false }
func (silentSeeds) RetrySilentSeeds(base.Time) {}

type noRoster struct{ Roster }

func (noRoster) Most() int { return math.MaxInt32 }

func TestOnlyTheMarkForSilentSeedsClearsAfterADayOfRunning(t *testing.T) {
	const never = 100
	for name, c := range map[string]struct {
		seeds        silentSeeds
		saved        Memory
		peers, hours int
	}{
		"a fleet that shrank": {false, Memory{Size: 500}, 40, never},
		"lost peers":          {true, Memory{}, 40, never},
		"retired seeds":       {true, Memory{}, 0, 25},
	} {
		hours := 0
		for marked := true; marked && hours < never; {
			self := &base.Self{Joined: true}
			census := New(self, &overlay.Table{}, c.seeds, noRoster{}, Config{Saved: c.saved, SavedPeers: c.peers})
			for hours += 5; self.Now < 5*time.Hour+time.Minute; self.Now += 10 * time.Second {
				census.Audit()
			}
			marked, c.saved = census.Reach().Partitioned(), census.Memory()
		}
		after := New(&base.Self{Joined: true}, &overlay.Table{}, c.seeds, noRoster{}, Config{Saved: c.saved, SavedPeers: c.peers})
		if hours != c.hours || after.Reach().Partitioned() != (hours == never) {
			t.Errorf("%s: cleared in the run that ended after %d hours, and the next has %+v", name, hours, after.Reach())
		}
	}
}

func TestAStatedSizeOutranksMemoryAndSeeds(t *testing.T) {
	for expected, want := range map[int]bool{2: false, 3: true} {
		for _, saved := range []Memory{{}, {Size: 1}, {Size: 500}} {
			self := &base.Self{Joined: true}
			c := New(self, &overlay.Table{}, silentSeeds(true), noRoster{}, Config{Expected: expected, Saved: saved})
			for ; self.Now < 3*forgetAfter; self.Now += time.Hour {
				if c.Audit(); c.Reach().Partitioned() != want {
					t.Fatalf("expecting %d, with %+v saved, after %v: %+v", expected, saved, self.Now, c.Reach())
				}
			}
		}
	}
}

func TestScrambledMemoryIsNeverBelieved(t *testing.T) {
	c := New(&base.Self{}, &overlay.Table{}, silentSeeds(false), noRoster{}, Config{SavedPeers: 40})
	if !c.Reach().Partitioned() {
		t.Errorf("alone, with 40 saved peers: %+v", c.Reach())
	}
	for seed := range uint64(200) {
		coretest.Scrambler(seed, time.Hour).Scramble(&c)
		audited := c
		if audited.Audit(); c.Reach().Partitioned() || c.Memory() != (Memory{}) || audited.Reach() != (Reach{Now: 1, Before: 1}) {
			t.Errorf("%+v gives %+v, and then %+v", c, c.Reach(), audited.Reach())
		}
	}
}

func TestOnlyAFreshCountOfMostOfALargeFleetIsClear(t *testing.T) {
	type count struct {
		size, reached int
		age           time.Duration
	}
	for c, want := range map[count]bool{
		{60_000, 48_000, time.Second}: true,
		{60_000, 48_000, clearFor}:    false,
		{60_000, 39_000, 0}:           false,
		{1000, 1000, 0}:               false,
	} {
		census := New(&base.Self{Joined: true, Now: c.age}, &overlay.Table{}, silentSeeds(false), noRoster{}, Config{Saved: Memory{Size: c.size}})
		if census.latest.Set(latest{count: c.reached}); census.Clear() != want {
			t.Errorf("%+v: clear is %v", c, !want)
		}
	}
}
