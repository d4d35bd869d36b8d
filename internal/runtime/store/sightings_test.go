package store

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestSightingsAreReadWholeOrNotAtAll(t *testing.T) {
	dir := t.TempDir()
	folder, err := Open(dir)
	must(t, err)
	defer folder.Close()
	clock, seen := MachineClock{Boot: 9, Origin: time.Minute}, []register.Sighting{{ID: 1<<64 - 1, Moment: register.Moment{Timeline: 1<<32 - 1, Seconds: 1<<32 - 1}}, {ID: 7}}
	saved := register.Witnessed{Sightings: seen, Timeline: 5, Began: -time.Hour}
	must(t, folder.SaveSightings(saved, clock))
	for next, want := range map[MachineClock]register.Witnessed{
		{Boot: 9, Origin: time.Hour + time.Minute}: {Sightings: seen, Timeline: 5, Began: -2 * time.Hour},
		{Boot: 8, Origin: time.Minute}:             {Sightings: seen},
	} {
		if got := folder.LoadSightings(next); !reflect.DeepEqual(got, want) {
			t.Errorf("by the clock %v: got %v, want %v", next, got, want)
		}
	}
	for i := range formatSightings(saved, clock) {
		damaged := formatSightings(saved, clock)
		damaged[i] ^= 1
		must(t, folder.replace(sightingsName, damaged))
		if got := folder.LoadSightings(clock); !reflect.DeepEqual(got, register.Witnessed{}) {
			t.Errorf("%q gave %v", damaged, got)
		}
	}
}

func TestATimelinesPastOutlastsAPowerCutButNotAnotherTimeline(t *testing.T) {
	folder := openFolder(t, t.TempDir())
	with := register.Witnessed{Timeline: 9}
	with.Past[0], with.Past[1] = register.Moment{Timeline: 7, Seconds: 100}, register.Moment{Timeline: 0xfffffff5, Seconds: 1 << 30}
	for _, saved := range []register.Witnessed{with, {Timeline: 11}} {
		must(t, folder.SaveSightings(saved, MachineClock{Boot: 1}))
		for _, boot := range []uint32{1, 2} {
			if got := folder.LoadSightings(MachineClock{Boot: boot}); got.Past != saved.Past {
				t.Errorf("in boot %d, got %+v for %+v", boot, got, saved)
			}
		}
	}
}

func TestUnendedSightingsOutlastAPowerCutAndARollback(t *testing.T) {
	folder := openFolder(t, t.TempDir())
	ended := register.Sighting{ID: 2, Moment: register.Moment{Timeline: 7, Seconds: 10}}
	unended := register.Sighting{ID: 3, Moment: register.Moment{Timeline: 7, Seconds: 20}}
	for name, saved := range map[string]register.Witnessed{
		"this release":  {Timeline: 7, Sightings: []register.Sighting{ended, unended}, Unended: []register.Sighting{unended}, NextSave: time.Minute},
		"release 0.6.1": {Timeline: 7, Sightings: []register.Sighting{unended, endOfUnended(time.Minute), ended}},
	} {
		must(t, folder.SaveSightings(saved, MachineClock{Boot: 1}))
		w := folder.LoadSightings(MachineClock{Boot: 2})
		whole := len(w.Sightings) == 2 && slices.Contains(w.Sightings, ended) && slices.Contains(w.Sightings, unended)
		if !whole || w.NextSave != time.Minute || !slices.Equal(w.Unended, []register.Sighting{unended}) {
			t.Errorf("after a save by %s it has %+v", name, w)
		}
	}
}

func TestWhatIsKnownOfASightingOutlastsAPowerCut(t *testing.T) {
	folder := openFolder(t, t.TempDir())
	saved := register.Witnessed{Timeline: 7}
	for i, facts := range []register.Facts{
		{OverBy: register.Moment{Timeline: 9, Seconds: 1}}, {SawEnd: true, Apart: true}, {Spent: true, Left: true}, {}, {Carried: true, CarriedNextSave: 900, OverBy: register.Moment{Timeline: 9, Seconds: 40}}, {Answering: true},
	} {
		saved.Sightings = append(saved.Sightings, register.Sighting{ID: skipplus.ID(i), Moment: register.Moment{Timeline: 7, Seconds: uint32(i)}, Facts: facts})
	}
	saved.Unended = saved.Sightings[4:]
	saved.Handovers[0] = register.Handover{From: 5, To: 7, Later: -30}
	saved.Leases = register.Leases{Moment: register.Moment{Timeline: 7, Seconds: 9}, Apart: true, NextSave: time.Minute, IDs: []skipplus.ID{0, 9, skipplus.MaxID}}
	saved.EarlierLeases = []register.Leases{{Moment: register.Moment{Timeline: 5}, OverBy: register.Moment{Timeline: 7, Seconds: 1}, IDs: []skipplus.ID{4}}}
	must(t, folder.SaveSightings(saved, MachineClock{Boot: 1}))
	if got := folder.LoadSightings(MachineClock{Boot: 1}); !reflect.DeepEqual(got, saved) {
		t.Errorf("got %+v, want %+v", got, saved)
	}
	// Release 0.6.1 dates the disk by the last line.
	if lines := strings.Split(string(formatSightings(saved, MachineClock{})), "\n"); lines[len(lines)-2] != "0000000000000005 00000007 5" {
		t.Errorf("it has %q", lines)
	}
}
