package roster

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Gateways that start together and apart from their fleet come to trust one another's disks, however old those are.
// If they then turn out to be generations behind, their other ids have expired. But only one that sees all of its island can tell
// which those are. A young fleet that meets an old one makes the same jump, and is no island: it reaches its whole size.

// islandLasts outlasts the time from the first contact with the fleet to the first comparison of rosters.
const islandLasts = 30 * time.Second

type island struct {
	// possible: this run began with a disk, and has not reached its fleet since.
	possible bool
	// ids were all that it reached at seenAt.
	ids    Set
	seenAt base.Time
}

// MayBeIsland reports whether NoteReach is worth a call.
func (r *Roster) MayBeIsland() bool { return r.island.possible }

// NoteReach takes in how many gateways this one reaches, and whether that is under half of its fleet.
func (r *Roster) NoteReach(count int, cutOff bool) {
	if !cutOff {
		r.island.possible = !r.trusted
		return
	}
	ids := []skipplus.ID{r.self.ID}
	for _, n := range r.table.Neighbors {
		ids = append(ids, n.ID)
	}
	for _, h := range r.table.Hints.Entries {
		ids = append(ids, h.ID)
	}
	slices.Sort(ids)
	if ids = slices.Compact(ids); len(ids) < count {
		return
	}
	if !r.onIsland() {
		r.island.ids = Set{}
	}
	r.island.ids, _ = r.island.ids.With(ids...)
	r.island.seenAt = r.self.Now
}

func (r *Roster) onIsland() bool {
	return r.island.ids.Len() > 0 && (r.self.Now-r.island.seenAt).Abs() < islandLasts
}

// leaveIsland keeps only those who run. The roster then lacks most of the fleet, and the fleet's may lack these.
func (r *Roster) leaveIsland(generation uint64) {
	running := r.island.ids
	r.trusted, r.island = false, island{}
	r.replace(Saved{Generation: generation, Known: running, Renewed: running})
	r.announce(slices.Collect(running.Within(skipplus.WholeLine)), true)
}
