package check

import (
	"slices"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// upheaval is a heal, a planting of garbage or a cold start. These alone
// excuse whole overlays: until they are exact, and for P4's 30 s at most.
type upheaval struct {
	epoch    int
	overlays map[int32]bool
	// garbage says that some was planted, and unseen that it lay in variables other than pointers. The record cannot show when those are right again.
	garbage, unseen bool
	// blackStart marks overlays whose only trouble is that all their gateways have restarted.
	blackStart bool
}

// upheavalExcusesDenial leaves out a black start, since a gateway that restarts is never denied once it is acknowledged.
func (c *checker) upheavalExcusesDenial(origin, target int32, during span, stretch scenario.Stretch) bool {
	acknowledged := c.lives[target].joinedBy(during.from)
	return slices.ContainsFunc(c.upheavals, func(u upheaval) bool {
		return (!u.blackStart || !acknowledged) && c.upsets(u, origin, during, stretch)
	})
}

func (c *checker) inUpheaval(gateway int32, during span, stretch scenario.Stretch) bool {
	return slices.ContainsFunc(c.upheavals, func(u upheaval) bool { return c.upsets(u, gateway, during, stretch) })
}

func (c *checker) upsets(u upheaval, gateway int32, during span, stretch scenario.Stretch) bool {
	e := &c.epochs[u.epoch]
	if !e.burst.touches(lately(during, stretch)) {
		return false
	}
	if overlay := e.overlayOf(gateway); overlay != oracle.Absent && !u.overlays[overlay] {
		return false
	}
	return u.unseen || !c.exact.cover(during) && !slices.ContainsFunc(c.epochs[u.epoch:max(u.epoch, c.epochAt(during.from))+1], func(later epoch) bool {
		return later.exactFrom <= during.from
	})
}

// countMembers counts the gateways with each number.
func countMembers(numbers []int32) []int32 {
	counts := make([]int32, len(numbers))
	for _, number := range numbers {
		if number != oracle.Absent {
			counts[number]++
		}
	}
	return counts
}

// noteUpheaval finds the overlays that an epoch's faults leave to be rebuilt.
func (r *replayer) noteUpheaval(e *epoch, faults []*fault, overlays, pieces []int32) {
	upset := map[int32]bool{}
	var mended, garbage, unseen bool
	for _, f := range faults {
		switch f.Op {
		case scenario.OpCorrupt, scenario.OpResume:
			if gateway := r.places[f.ID]; len(f.junk) > 0 && overlays[gateway] != oracle.Absent {
				upset[e.overlayOf(gateway)], garbage = true, true
				unseen = unseen || slices.ContainsFunc(f.junk, scrambles)
			}
		case scenario.OpHeal:
			for _, id := range r.scenario.Members(f.Group) {
				upset[e.overlayOf(r.places[id])] = true
			}
		case scenario.OpUnblock, scenario.OpUndegrade:
			mended = true
		default:
		}
	}
	if mended {
		// That is a heal if the trouble had split the overlay as a partition does.
		noteMerges(e, overlays, pieces, upset)
	}
	noteMerges(e, overlays, r.overlays, upset)

	if len(upset) > 0 {
		r.upheavals = append(r.upheavals, upheaval{epoch: r.current, overlays: upset, garbage: garbage, unseen: unseen})
	}
	r.noteColdStarts(e, overlays, pieces)
}

// noteColdStarts finds the overlays with nobody acknowledged to grow from. The pointers of a scenario that begins so are planted garbage.
func (r *replayer) noteColdStarts(e *epoch, overlays, pieces []int32) {
	upset, grown := map[int32]bool{}, make([]bool, len(overlays))
	for gateway, piece := range pieces {
		if piece != oracle.Absent {
			grown[overlays[gateway]] = true
		}
	}
	for gateway, overlay := range overlays {
		if overlay != oracle.Absent && overlay != int32(gateway) && !grown[overlay] {
			upset[e.overlayOf(int32(gateway))] = true
		}
	}
	if len(upset) > 0 {
		r.upheavals = append(r.upheavals, upheaval{epoch: r.current, overlays: upset, garbage: r.scenario.Cold, blackStart: !r.scenario.Cold})
	}
}

// scrambles reports whether a fault is a corrupt that touches no pointer, which is how the chaos search declares junk elsewhere.
func scrambles(f *scenario.Fault) bool {
	return f.Op == scenario.OpCorrupt && !f.Replace && len(f.Pointers) == 0
}

// noteMerges marks the overlays that take in two parts with more than one gateway each.
func noteMerges(e *epoch, overlays, parts []int32, upset map[int32]bool) {
	sizes, taken := countMembers(parts), slices.Repeat([]int32{oracle.Absent}, len(parts))
	for gateway, part := range parts {
		overlay := overlays[gateway]
		if part == oracle.Absent || overlay == oracle.Absent || sizes[part] < 2 {
			continue
		}
		if taken[overlay] != oracle.Absent && taken[overlay] != part {
			upset[e.overlayOf(int32(gateway))] = true
		}
		taken[overlay] = part
	}
}

// noteStragglers finds who is alone, and whom the faults have just parted from the largest piece of its overlay.
func (r *replayer) noteStragglers(e *epoch, faults []*fault, pieces []int32) {
	sizes, overlaySizes := countMembers(pieces), countMembers(r.overlays)
	largest := slices.Repeat([]int32{oracle.Absent}, len(pieces))
	for gateway, piece := range pieces {
		if overlay := r.overlays[gateway]; piece != oracle.Absent && (largest[overlay] == oracle.Absent || sizes[piece] > sizes[largest[overlay]]) {
			largest[overlay] = piece
		}
	}
	severed := slices.ContainsFunc(faults, severs)
	for gateway, overlay := range r.overlays {
		l := &r.lives[gateway]
		adrift := pieces[gateway] != oracle.Absent && pieces[gateway] != largest[overlay]
		if adrift && severed && !r.adrift[gateway] {
			l.adrift.add(e.burst)
		}
		r.adrift[gateway] = adrift
		if overlay != oracle.Absent && overlaySizes[overlay] == 1 {
			l.alone.add(span{e.burst.from, e.quiet.to})
		}
	}
}
