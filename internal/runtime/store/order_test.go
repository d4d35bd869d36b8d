package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// clockedRun is a run on a machine whose time of day is wrong by skew.
type clockedRun struct {
	*run
	dir  string
	boot uint32
	skew time.Duration
}

func (c *clockedRun) start(t *testing.T, now time.Time) {
	c.run = &run{Ledger: ledger.New(), t: t, folder: openFolder(t, c.dir), now: now}
	c.outage = c.folder.Record("net", c.Ledger, c.write)
	c.setClock()
	c.copy, c.loadErr = c.outage.Load(c.now)
}

func (c *clockedRun) setClock() { c.SetClock(c.boot, c.now, c.now.Add(c.skew)) }

// moveIn replaces the record as tar does, which leaves its second name behind.
func moveIn(t *testing.T, dir, backup string) {
	put(t, dir, "copy", backup)
	must(t, os.Rename(filepath.Join(dir, "copy"), filepath.Join(dir, outageName)))
}

func TestABackupOfTheFirstFormatOverrulesNoLaterDecision(t *testing.T) {
	const backup = "fernmoor outage 1 3\ntimes 0 0\n" +
		"gateway 0000000000000001 dark 1799150000000 1799140000000 true power  1 \n" +
		"gateway 0000000000000002 retired 1799150000000 1799140000000 true power  1 \n"
	dir := t.TempDir()
	put(t, dir, outageName, backup)
	r := startRun(t, dir, "net")
	_, _ = r.Retire(skipplus.Only(1), r.now)
	r.Unretire(skipplus.Only(2), r.now)
	r.save().stop()
	r = r.restartLater(dir)
	moveIn(t, dir, backup)
	r.save().expect(false, 1).stop()
	r.restartLater(dir).expect(false, 1)
}

func TestTheLastWordOnARetirementStandsWhateverTheClockSaid(t *testing.T) {
	skews := []time.Duration{0, -90 * time.Second, 3 * time.Second, -48 * time.Hour, 365 * 24 * time.Hour}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, c := rand.New(rand.NewPCG(seed, 0)), &clockedRun{dir: t.TempDir(), boot: 1}
			c.start(t, time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC))
			c.retire(1)
			retired, backups := []skipplus.ID{1}, []string{content(t, c.dir, outageName)}
			for range 30 {
				switch c.now = c.now.Add(time.Duration(random.IntN(60_000)) * time.Millisecond); random.IntN(7) {
				case 0:
					c.skew = skews[random.IntN(len(skews))]
					c.setClock()
				case 1:
					c.stop()
					c.boot += uint32(random.IntN(2))
					c.start(t, c.now)
				case 2, 3:
					moveIn(t, c.dir, backups[random.IntN(len(backups))])
				case 4:
					c.crash()
					moveIn(t, c.dir, backups[random.IntN(len(backups))])
					c.start(t, c.now)
				default:
					if retired = nil; c.Unretire(skipplus.Only(1), c.now) == 0 {
						_, _ = c.Retire(skipplus.Only(1), c.now)
						retired = []skipplus.ID{1}
					}
				}
				c.save().expect(false, retired...)
				backups = append(backups, content(t, c.dir, outageName))
			}
		})
	}
}
