package watch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const chainedFleet = 2000

// newChainingCenter returns one whose roster is whole, and where it counts the members that its ranges have had to call.
func newChainingCenter(t *testing.T) (r *rig, called *int) {
	r, called = newCenter(t, chainedFleet), new(int)
	r.RosterIsWhole = func() bool { return true }
	r.stalls = func(request search.RangeRequest) bool {
		if request.Limit > 0 {
			*called += len(slices.DeleteFunc(slices.Clone(r.listed), func(id skipplus.ID) bool { return !request.Range.Contains(id) }))
		}
		return false
	}
	return r, called
}

// mustSyncWithAll opens a watch, and wants each running gateway up before its first synced.
func (r *rig) mustSyncWithAll() {
	r.t.Helper()
	r.watchAll()
	r.run(3 * time.Second)
	before := r.events[:max(slices.Index(r.events, "synced"), 0)]
	for id, run := range r.running {
		if !slices.Contains(before, fmt.Sprintf("up %d.%d", id, run)) {
			r.t.Fatalf("%d is not among the %d events before a synced", id, len(before))
		}
	}
}

// passOver has the gateways on both sides of one take each other for adjacent.
func (r *rig) passOver(id skipplus.ID, vouching bool) {
	r.stop(id)
	place, _ := slices.BinarySearch(r.listed, id)
	frozen := map[skipplus.ID]wire.Surroundings{}
	for _, beside := range r.listed[place-1 : place+1] {
		seen := r.surroundings(beside)
		seen.Sides[base.SideOf(beside, id)].Vouched = vouching
		frozen[beside] = seen
	}
	r.frozen = frozen
	r.start(id)
}

func TestACentersFirstListIsChainedWithoutCallingEachMemberTwice(t *testing.T) {
	r, called := newChainingCenter(t)
	r.start(r.listed[500] + 1) // The roster lacks it.
	r.stop(r.listed[300], r.listed[700], r.listed[701])
	if r.mustSyncWithAll(); *called > pageSize {
		t.Errorf("its ranges called %d members", *called)
	}
}

func TestAChainLeavesOutNobodyWhomASearchWouldFind(t *testing.T) {
	const place = 2*pageFill + 1 // It is no anchor.
	for name, hide := range map[string]func(*rig){
		"the roster has it":   func(r *rig) { r.passOver(r.listed[place], true) },
		"nobody vouches":      func(r *rig) { r.passOver(r.listed[place]+1, false) },
		"beside a page's end": func(r *rig) { r.passOver(r.listed[2*pageFill]-1, false) },
		"the roster falls behind": func(r *rig) {
			r.passOver(r.listed[place]+1, true)
			r.RosterIsWhole = func() bool { return len(r.events) == 0 }
		},
		"beyond a dead district": func(r *rig) {
			r.stop(slices.Clone(r.listed[100:place])...)
			r.stop(slices.Clone(r.listed[101:600])...)
			r.passOver(r.listed[100], false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := newChainingCenter(t)
			hide(r)
			r.mustSyncWithAll()
		})
	}
}
