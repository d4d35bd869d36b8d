package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// lingering is how long a temporary pointer must stay to undo an earlier drain.
const lingering = 10 * time.Second

// regroup works out which overlays the fleet must form after an epoch's burst.
func (r *replayer) regroup(e *epoch, faults []*fault, presumed map[int32]bool) {
	before := r.network
	r.network = r.networkAt(e.quiet.from, presumed)
	overlays, pieces := r.findOverlays(e, faults)
	r.healing = r.healing || slices.ContainsFunc(faults, func(f *fault) bool { return f.Op == scenario.OpHeal })
	e.setOverlays(overlays)
	r.noteUpheaval(e, faults, overlays, pieces)
	r.overlays = overlays
	r.noteStragglers(e, faults, pieces)

	needed := 0
	r.oracle.Regroup(overlays, func(gateway int32, old []int32) {
		convergedBefore := e == &r.epochs[0] && !r.scenario.Cold && r.lives[gateway].mayHaveRun(instant(longAgo))
		if r.judged.members[gateway] && !convergedBefore {
			needed += differences(old, r.oracle.Neighbors(gateway), cmp.Compare, func(int32) {})
		}
		r.compare(gateway)
	})
	r.secondAt(e.scheduled).changesNeeded += needed
	for gateway := range int32(len(r.ids)) {
		if before.slots[gateway] != r.network.slots[gateway] {
			for _, neighbor := range r.oracle.Neighbors(gateway) {
				r.compare(neighbor)
			}
		}
	}
}

// networkAt also brings the set of judged gateways up to date.
func (r *replayer) networkAt(at time.Duration, presumed map[int32]bool) *network {
	n := &network{slots: make([]scenario.Slot, len(r.ids)), sides: r.sidesAt(at), occupants: make([]int32, r.scenario.Slots)}
	for gateway := range int32(len(r.ids)) {
		awake := r.lives[gateway].awake.cover(instant(at))
		n.slots[gateway] = scenario.NoSlot
		if awake || presumed[gateway] {
			n.place(gateway, r.lives[gateway].slotAt(at))
		}
		if awake != r.judged.members[gateway] {
			r.judged.set(gateway, awake)
			r.compare(gateway)
		}
	}
	return n
}

// findOverlays numbers each running gateway's overlay. It also numbers the pieces
// that stable pointers alone make of the acknowledged ones.
func (r *replayer) findOverlays(e *epoch, faults []*fault) (overlays, pieces []int32) {
	linked := newComponents(r.network)
	linked.linkStable(r.tables)
	pieces = linked.overlays()
	first := scenario.NoSlot
	for gateway, judged := range r.judged.members {
		if !judged || !r.lives[gateway].acknowledged.cover(instant(e.quiet.from)) {
			pieces[gateway] = oracle.Absent
		} else if e.calm {
			// The scenario says that these are one overlay, whatever their tables say.
			if first == scenario.NoSlot {
				first = r.network.slots[gateway]
			}
			linked.link(int32(gateway), first)
		}
	}
	if !slices.ContainsFunc(faults, severs) && len(faults) > 0 {
		// Any split is the gateways' own doing, and does not release them from being one overlay.
		for gateway, root := range r.overlays {
			if root != oracle.Absent && r.judged.members[gateway] {
				linked.link(int32(gateway), r.network.slots[root])
			}
		}
	}
	later, _ := slices.BinarySearchFunc(r.pending, e.quiet.to-1, func(s step, at time.Duration) int { return startsAfter(s.at, at) })
	linked.linkHidden(r.known, r.pending[:later], r.seen, r.blocksThroughout(span{e.quiet.from, e.quiet.to - 1}))
	e.strays = linked.spare
	return linked.overlays(), pieces
}

// severs reports whether a fault can by itself take away the last pointer between two gateways.
func severs(f *fault) bool {
	switch f.Op {
	case scenario.OpStop, scenario.OpStart, scenario.OpPause, scenario.OpReaddress, scenario.OpPartition, scenario.OpCorrupt:
		return true
	default:
		return false
	}
}

func (e *epoch) setOverlays(overlays []int32) {
	e.overlays, e.sizes = overlays, map[int32]int{}
	running := 0
	for _, overlay := range overlays {
		if overlay != oracle.Absent {
			e.sizes[overlay]++
			running++
		}
	}
	if len(e.sizes) == 1 {
		e.overlays, e.sizes = nil, map[int32]int{0: running}
	}
}

// conclude notes how an epoch ended.
func (r *replayer) conclude(e *epoch) {
	if e.quiet.to-e.quiet.from >= repairAtReference {
		r.noteLinks(e)
	}
	if e.exactFrom == forever {
		if gateway := slices.Index(r.wrong.members, true); gateway >= 0 {
			e.flaw = fmt.Sprintf("%d stable sets are wrong: %s", r.wrong.count, r.describeTable(int32(gateway)))
		}
		if r.healing {
			linked := newComponents(r.network)
			linked.linkStable(r.tables)
			e.unhealed = len(linked.rootsOf(r.judged.list())) > len(e.sizes)
		}
		return
	}
	r.healing = false
	for _, gateway := range r.judged.list() {
		if e.drainedAt == forever && r.holding.members[gateway] || r.holdingFrom[gateway] < e.quiet.to-lingering {
			e.drainedAt = forever
			e.flaw = fmt.Sprintf("%d gateways hold temporary pointers: %s has since %v", r.holding.count, r.ids[gateway], r.holdingFrom[gateway])
			break
		}
	}
	r.measureDegrees(e)
	for i := range r.known {
		r.known[i].given = nil
	}
}

// noteLinks finds what slow links, bad links and blocks mean for P2 at an epoch's end. A gateway that
// is hard to reach may be in or out of its neighbors' tables. No other table depends on that.
func (r *replayer) noteLinks(e *epoch) {
	end, excused := e.quiet.to-1, make([]bool, len(r.ids))
	for _, gateway := range r.judged.list() {
		e.stretch = max(e.stretch, scenario.StretchFor(r.links.PathAt(int(gateway), end).RoundTrip()))
		if !r.lives[gateway].impairedAt(end) {
			continue
		}
		e.impaired, excused[gateway] = true, true
		for _, neighbor := range r.oracle.Neighbors(gateway) {
			excused[neighbor] = true
		}
	}
	for _, gateway := range r.wrong.list() {
		if !excused[gateway] {
			e.bystanderFlaw = "a table was wrong: " + r.describeTable(gateway)
			return
		}
	}
	for _, gateway := range r.judged.list() {
		if !excused[gateway] && r.holdingFrom[gateway] < e.quiet.to-lingering {
			e.bystanderFlaw = fmt.Sprintf("%s has held temporary pointers since %v", r.ids[gateway], r.holdingFrom[gateway])
			return
		}
	}
	e.excused = excused
}

func (t *tally) list() (gateways []int32) {
	for gateway, member := range t.members {
		if member {
			gateways = append(gateways, int32(gateway))
		}
	}
	return gateways
}

func (r *replayer) describeTable(gateway int32) string {
	held, wanted := r.tables[gateway], table{}
	for _, neighbor := range r.oracle.Neighbors(gateway) {
		p := r.pointerTo(neighbor)
		if wanted = append(wanted, p); !slices.Contains(held, p) {
			return fmt.Sprintf("%s lacks %s at slot %d", r.ids[gateway], p.ID, p.Slot)
		}
	}
	// A wrong table that lacks nothing has something extra.
	extra := held[max(0, slices.IndexFunc(held, func(p scenario.Pointer) bool { return !slices.Contains(wanted, p) }))]
	return fmt.Sprintf("%s should not hold %s at slot %d", r.ids[gateway], extra.ID, extra.Slot)
}

// measureDegrees is P3's cap on neighbors. The tables are exact, so any excess is SKIP+'s own.
func (r *replayer) measureDegrees(e *epoch) {
	peak, highest := &r.report.Peak, 0
	for _, gateway := range r.judged.list() {
		degree := len(r.tables[gateway])
		if degree <= highest && e.overlays == nil {
			continue
		}
		highest = max(highest, degree)
		if limit := 6 * math.Log2(float64(e.sizeAround(gateway))); float64(degree) > limit && !peak.OverDegreeCap {
			peak.OverDegreeCap = true
			r.notef("exact SKIP+ gives %s %d neighbors, above 6·log2 n = %.1f", r.ids[gateway], degree, limit)
		}
	}
	peak.ExactNeighbors = max(peak.ExactNeighbors, highest)
}
