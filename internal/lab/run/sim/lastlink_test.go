package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// keepsLastLink gives an outsider its only link while that is blocked, between two batches of dead pointers.
// It reports whether the outsider joins in time once the block ends.
func keepsLastLink(t *testing.T, before, after int, restart bool, limit time.Duration) bool {
	f, nodes := convergedFleet(t, 8)
	outsider, number := f.Add(nodes[3].ID()+1, FieldLink), 0
	unblock := f.Block([]*Node{outsider}, nodes)
	outsider.Start()
	lose := func(count int) {
		for range count {
			number++
			outsider.Introduce(wire.Pointer{ID: outsider.ID() + skipplus.ID(number), Address: f.Address(spareSlot + number)})
			f.RunFor(100 * time.Millisecond)
		}
	}
	lose(before)
	outsider.Introduce(nodes[5].Pointer())
	lose(after)
	f.RunFor(5 * time.Minute)
	if restart {
		outsider.Save()
		outsider.PowerCut()
		outsider.Start()
		f.RunFor(time.Minute)
	}
	unblock()
	return f.RunUntil(limit, func() bool { return outsider.Status().Joined })
}

func TestALastLinkOutlastsHundredsOfOtherLosses(t *testing.T) {
	if !keepsLastLink(t, 100, 100, false, 2*time.Minute) {
		t.Error("the link was forgotten")
	}
}

func TestALastLinkAmongHundredsOutlastsARestart(t *testing.T) {
	if !keepsLastLink(t, 100, 100, true, 2*time.Minute) {
		t.Error("the link was forgotten")
	}
}

func TestALoneGatewayFindsItsLastLinkAmongOverAThousandWithinTheBoundOnRepair(t *testing.T) {
	const silent = 1500
	for _, before := range []int{300, 700, 1100} {
		t.Run(fmt.Sprint(before), func(t *testing.T) {
			if !keepsLastLink(t, before, silent-before, false, repairLimit) {
				t.Error("it is not back in time")
			}
		})
	}
}

func TestALastLinkOutlastsMoreLossesThanATableHolds(t *testing.T) {
	var forgotten error
	if !keepsLastLink(t, 1000, 3000, false, 20*time.Minute) {
		forgotten = errors.New("the link was forgotten")
	}
	knownbug.Sometimes(t, "k16-last-link-forgotten", forgotten)
}

func TestAPairThatIsCutOffFindsItsLastLinkAmongHundredsWithinTheBoundOnRepair(t *testing.T) {
	const silent = 600
	f, nodes := convergedFleet(t, 12)
	pair, link := nodes[:2], f.Add(nodes[1].ID()+silent, FieldLink)
	f.RunFor(time.Minute)
	for _, n := range nodes[2:] {
		n.PowerCut()
	}
	for number := range silent {
		if number == silent/2 {
			pair[1].Introduce(link.Pointer())
		}
		pair[1].Introduce(wire.Pointer{ID: link.ID() + 1 + skipplus.ID(number), Address: f.Address(spareSlot + number)})
		f.RunFor(100 * time.Millisecond)
	}
	f.RunFor(5 * time.Minute)
	link.Start()
	if !f.RunUntil(repairLimit, func() bool { return link.Status().Joined }) {
		t.Error("it is not found in time")
	}
}
