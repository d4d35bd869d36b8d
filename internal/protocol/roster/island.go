package roster

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Gateways that start together and apart from their fleet come to trust one another's disks, however old those are, or wherever they are from.
// So they judge their rosters again when they meet it. If they are generations behind, or know few of its gateways, they keep only those whom they have seen run.
// A young fleet that meets an old one sees the same, and is no island: it has reached its whole size.

const (
	// islandLasts outlasts the time from the first contact with the fleet to the first comparison of rosters.
	islandLasts = 30 * time.Second
	// noteEvery is the least time between two counts for an island.
	noteEvery = time.Second
)

type island struct {
	// possible: this run has not had a trusted roster in a whole fleet. fromDisk: it began with a roster.
	possible, fromDisk bool
	// notedAt is when it last counted, cutOffAt when that last showed a cut, and trustedAt when it did so with a trusted roster.
	notedAt, cutOffAt, trustedAt base.Time
	// heldAt is when the roster was last held back from strangers.
	heldAt base.Time
	// met are those that have been in sight during the cut, in order. They are no bench's, though they may have died since.
	met []skipplus.ID
}

func newIsland(fromDisk bool) island {
	return island{possible: true, fromDisk: fromDisk, notedAt: base.LongAgo, cutOffAt: base.LongAgo, trustedAt: base.LongAgo, heldAt: base.LongAgo}
}

func (r *Roster) lately(at, period base.Time) bool { return (r.self.Now - at).Abs() < period }

// MayBeIsland reports whether NoteReach is worth a call.
func (r *Roster) MayBeIsland() bool {
	return r.island.possible && !r.lately(r.island.notedAt, noteEvery)
}

// NoteReach takes in whether this gateway is cut off from its fleet.
func (r *Roster) NoteReach(cutOff bool) {
	i, now := &r.island, r.self.Now
	switch i.notedAt = now; {
	case !cutOff:
		i.possible = !r.trusted
	case r.trusted:
		i.cutOffAt, i.trustedAt = now, now
	default:
		i.cutOffAt = now
	}
	if cutOff {
		i.met = seenToRun(r)
	}
}

func (i *island) expires(r *Roster) bool {
	return i.possible && i.fromDisk || r.lately(i.cutOffAt, islandLasts)
}

// meet follows a sign of an acknowledged gateway. If an island's roster lacks that, it is held back like a disk until repair has shown who else is there.
// The sign silences it for that long in any case.
func (i *island) meet(r *Roster, id skipplus.ID) {
	if r.trusted && r.disk == nil && r.lately(i.trustedAt, islandLasts) && !r.lately(i.heldAt, 2*islandLasts) && !r.saved.Known.Has(id) {
		r.disk, i.heldAt = new(r.saved), r.self.Now
		r.announce(inSight(r), true) // the others cannot pull them meanwhile
	}
}

// judge ends that. A roster that lacks most of those in sight is another fleet's, as a bench's is.
// But if three quarters of its ids run here, it is taken for the site's own, whose dead must not be forgotten.
func (i *island) judge(r *Roster) {
	if r.lately(i.heldAt, safety.SignLasts(r.SpreadTakes())) {
		return
	}
	seen, held := sight(r), r.disk.Known
	r.disk = nil
	known := len(slices.DeleteFunc(slices.Clone(seen), func(id skipplus.ID) bool { return !held.Has(id) }))
	if 2*known < len(seen) && 4*known < 3*held.Len() && !r.knowsSeeds(held) {
		r.foreignIDs = held.Len()
		i.leave(r, 0)
	}
}

// leave keeps only those who have been seen to run. The roster then lacks most of the fleet, and the fleet's may lack these.
func (i *island) leave(r *Roster, generation uint64) {
	running, _ := Set{}.With(seenToRun(r)...)
	r.trusted, r.news, r.disk = false, nil, nil
	*i = newIsland(false)
	r.replace(Saved{Generation: generation, Known: running, Renewed: running})
	r.announce(slices.Collect(running.Within(skipplus.WholeLine)), true)
}

// expire leaves for a far later generation. The neighbors are told at once, so that the signs of the whole island follow without a gap.
func (i *island) expire(r *Roster, generation uint64) {
	i.leave(r, generation)
	for _, n := range r.table.Neighbors {
		r.pacer.Post(pacer.Notices, n.Address, &wire.Page{RosterPlace: wire.RosterPlace{Generation: generation, From: 1}})
	}
}

// sight returns the ids of this gateway, its neighbors and theirs, in order.
func sight(r *Roster) []skipplus.ID {
	ids := []skipplus.ID{r.self.ID}
	for _, n := range r.table.Neighbors {
		ids = append(ids, n.ID)
	}
	for _, h := range r.table.Hints.Entries {
		ids = append(ids, h.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// inSight returns those of them that the roster has, which leaves out junk.
func inSight(r *Roster) []skipplus.ID {
	return slices.DeleteFunc(sight(r), func(id skipplus.ID) bool { return !r.saved.Known.Has(id) })
}

// seenToRun adds those that were in sight earlier in the cut.
func seenToRun(r *Roster) []skipplus.ID {
	ids := append(sight(r), r.island.met...)
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id skipplus.ID) bool { return !r.saved.Known.Has(id) })
}
