package store

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestWhatIsSeenInDoubtCountsOnlyInThatFleet(t *testing.T) {
	const home, away = 1, 2
	const before, meanwhile = "unrecorded, unwatched, up 1, up 2, down 1, down 2, retired 1", ", unrecorded, unwatched, up 1, up 9, retired 2"
	var dir string
	var now time.Time
	start := func(doubted bool, tags ...uint32) *chronicler {
		now = now.Add(time.Hour)
		r := startRun(t, dir, "net")
		r.now = now
		must(t, r.outage.LoadInterim(Lineage{Tags: tags}, doubted, now))
		return r.chronicle()
	}
	retire := func(c *chronicler, id skipplus.ID) {
		_, err := c.Retire(skipplus.Only(id), c.now)
		must(t, err)
		c.store().crash()
	}
	for name, then := range map[string]func(){
		"it goes home": func() {
			c := start(false, home)
			c.expect(false, 1, 2)
			c.mustTell(Cursor{}, before)
		},
		"it goes home after a rotation": func() {
			c := start(true, 3)
			must(t, c.outage.Accept())
			c.mustTell(Cursor{}, before)
			c.store().expect(false, 1, 2)
		},
		"it restarts, and is found to be at home": func() {
			c := start(true, away)
			must(t, c.outage.Accept())
			c.save().crash()
			c = start(false, home, away)
			c.expect(false, 2)
			c.mustTell(Cursor{}, before+meanwhile)
		},
		"it has crashed at that verdict": func() {
			c := start(false, home, away)
			must(t, c.outage.Accept())
			c.save().expect(false, 2)
			c.mustTell(Cursor{}, before+meanwhile)
		},
		"an earlier release has gone on with the history": func() {
			startChronicler(t, dir, now.Add(time.Minute)).tell(watch.Up, 5).store().crash()
			c := start(true, away)
			must(t, c.outage.Accept())
			c.save()
			c.mustTell(Cursor{}, before+", unrecorded, unwatched, up 5, (retired 2)")
		},
	} {
		t.Log(name)
		dir, now = t.TempDir(), noon
		retire(start(false, home).tell(watch.Up, 1, 2).tell(watch.Down, 1, 2), 1)
		retire(start(true, away).tell(watch.Up, 1, 9), 2)
		then()
		if left := (&Folder{system: files.Machine, dir: dir}).interimRecord(); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	}
}

func TestRetirementsOfAKeyThatABackupLacksWaitUntilThatIsKnownAsTheFleets(t *testing.T) {
	dir, backups, later := t.TempDir(), Lineage{Tags: []uint32{1}}, Lineage{Tags: []uint32{2}}
	r := startRun(t, dir, "net")
	must(t, r.folder.SaveLineage(later))
	must(t, r.retire(7).folder.SaveLineage(backups))
	for i, present := range []Lineage{later, backups, backups.Then(later)} {
		must(t, r.folder.SortRetirements(present))
		if found := r.folder.namesWith(RetirementsName); (len(found) > 0) != (i == 2) {
			t.Errorf("under %v, it has %v", present.Tags, found)
		}
	}
}

func TestALineageKeepsItsRetirementsUnlessAnotherFleetsRosterHasReplacedItsOwn(t *testing.T) {
	rosterOf := func(first, size skipplus.ID) (r gateway.Roster) {
		r.Known, _ = r.Known.With(firstIDs(first + size)[first:]...)
		return r
	}
	for name, c := range map[string]struct {
		own, found gateway.Roster
		tag        uint32
		kept       bool
	}{
		"a bench with some of the fleet's ids": {rosterOf(0, 3), rosterOf(0, 6), 2, false},
		"a large bench with other ids":         {rosterOf(90, 200), rosterOf(0, 100), 2, false},
		"a missed rotation":                    {rosterOf(0, 100), rosterOf(0, 100), 2, true},
		"growth during a rollback":             {rosterOf(0, 100), rosterOf(10, 150), 2, true},
		"a backup from the fleet's first days": {rosterOf(0, 1000), rosterOf(0, 8), 2, true},
		"no roster":                            {rosterOf(0, 3), gateway.Roster{}, 2, true},
		"the same key":                         {rosterOf(0, 3), rosterOf(0, 100), 1, true},
	} {
		r := startRun(t, t.TempDir(), "net")
		must(t, r.folder.SaveLineage(Lineage{Tags: []uint32{1}, Sample: SampleOf(c.own)}))
		must(t, r.retire(2).folder.SaveRoster("net", c.found))
		for range 2 {
			must(t, r.folder.SortRetirements(Lineage{Tags: []uint32{c.tag}}))
			if found := r.folder.namesWith(RetirementsName); (len(found) > 0) != c.kept || r.folder.LoadLineage().Has([]uint32{1}) != c.kept {
				t.Errorf("%s: it has %v", name, r.folder.namesWith(""))
			}
		}
	}
}
