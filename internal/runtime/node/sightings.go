package node

import (
	"cmp"
	"hash/crc32"
	"os"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// The sightings are saved firstSightingPause after a change, which lets a new neighbor be heard. While changes go on, the pause doubles, to spare the flash.
// A gateway has dozens of witnesses, so one of them still saves soon. Behind a cut it may have only a few.
const firstSightingPause, cutOffSightingPause, lastSightingPause = 3 * time.Second, 12 * time.Second, 15 * time.Minute

// With no change, the pause grows with the length of a cut, so that one of a day takes about 300 saves.
const cutPerPause = 40

// sightings is under the node's mutex.
type sightings struct {
	// due: a look is planned. The next save comes pause after savedAt.
	due            bool
	savedAt, pause time.Duration
	// cutAt is when the first save of the present cut was made, or zero. again is nil until there has been one.
	cutAt time.Duration
	again *time.Timer
}

// machineClock counts a container's other offset as another boot. The timeline would otherwise leap, for the whole fleet.
var machineClock = sync.OnceValue(func() store.MachineClock {
	clock := store.MachineClock{Boot: bootNumber(), Origin: originSinceBoot}
	if offsets, err := os.ReadFile("/proc/self/timens_offsets"); err == nil && clock.Boot != 0 {
		clock.Boot = crc32.Update(clock.Boot, crc32.IEEETable, offsets)
	}
	return clock
})

// noticeSighting follows a neighbor's coming or going, or a new timeline.
func (n *Node) noticeSighting() {
	if d := n.disk; d != nil && !d.sightings.due {
		d.sightings.due = true
		time.AfterFunc(firstSightingPause, n.tendSightings)
	}
}

func (n *Node) tendSightings() {
	var witnessed register.Witnessed
	d := n.disk
	n.turn(func() {
		if d.sightings.due = false; !n.paused && !n.Recalling() && n.heritage.doubted() == nil && d.sightings.maySave(n.now, n.core.CutOff()) {
			witnessed = n.core.Witnessed()
			n.planSightingsInACut()
		} else {
			n.noticeSighting()
		}
	})
	if witnessed.Timeline != 0 && d.write(func(*store.Folder) error { return d.saveSightings(witnessed) }) != nil {
		n.turn(n.noticeSighting)
	}
}

// planSightingsInACut has them saved again with no change. The other side may retire a neighbor that runs, and all here may then lose power.
func (n *Node) planSightingsInACut() {
	s := &n.disk.sightings
	if s.again != nil {
		s.again.Stop()
	}
	if !n.core.CutOff() || n.seen.stable == 0 {
		s.cutAt = 0
		return
	}
	s.cutAt = cmp.Or(s.cutAt, n.now)
	pause := min(max((n.now-s.cutAt)/cutPerPause, cutOffSightingPause), lastSightingPause)
	s.again = time.AfterFunc(pause-firstSightingPause, func() { n.turn(n.noticeSighting) })
}

func (s *sightings) maySave(now time.Duration, cutOff bool) bool {
	switch rested := now - s.savedAt; {
	case rested > 2*s.pause:
		s.pause = firstSightingPause
	case rested >= s.pause:
		s.pause = min(2*s.pause, lastSightingPause)
	case !cutOff || rested < cutOffSightingPause:
		return false
	}
	s.savedAt = now
	return true
}

// saveSightings has the disk's turn. With no timeline there is nothing that another run could use.
func (d *disk) saveSightings(w register.Witnessed) error {
	if w.Timeline == 0 {
		return nil
	}
	return d.note(sightingsFile, d.folder.SaveSightings(w, machineClock()))
}
