package sim

import (
	"errors"
	"fmt"
	"net/netip"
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

// missesLastLink has a gateway that misses nobody lose hundreds of addresses, of which one is answered again after a while.
func missesLastLink(t *testing.T, silence time.Duration) error {
	const silent = 250
	f, nodes := convergedFleet(t, 2)
	var links []*Node
	for number := range silent {
		pointer := wire.Pointer{ID: nodes[1].ID() + 1 + skipplus.ID(number), Address: f.Address(spareSlot + number)}
		if number%50 == 25 {
			links = append(links, f.Add(pointer.ID, FieldLink))
			pointer = links[len(links)-1].Pointer()
		}
		nodes[1].Introduce(pointer)
		f.RunFor(100 * time.Millisecond)
	}
	f.RunFor(silence)
	for _, link := range links {
		link.Start()
	}
	return f.Settle(Expect(f.Nodes()), repairLimit)
}

func TestAGatewayThatMissesNobodyFindsALastLinkAmongHundredsWithinTheBoundOnRepair(t *testing.T) {
	if err := missesLastLink(t, 30*time.Minute); err != nil {
		t.Error(err)
	}
}

func TestALastLinkAmongHundredsIsFoundInTimeAfterHoursOfSilence(t *testing.T) {
	knownbug.Always(t, "r072-old-reserve-is-passed-slowly", missesLastLink(t, 2*time.Hour))
}

// A knock through a relay took the turn of a direct one.
func TestEachLostAddressIsKnockedOnDirectlyInEachTurn(t *testing.T) {
	const silent, longestTurn = 40, repairLimit + 5*time.Second
	f, nodes := convergedFleet(t, 4)
	holder := nodes[3]
	for number := range silent {
		holder.Introduce(wire.Pointer{ID: holder.ID() + 1 + skipplus.ID(number), Address: f.Address(spareSlot + number)})
	}
	last, longest := f.Now(), time.Duration(0)
	holder.OnSend = func(to netip.AddrPort, _ []byte) {
		if to == f.Address(spareSlot) {
			last, longest = holder.now, max(longest, holder.now-last)
		}
	}
	if f.RunFor(time.Hour); max(longest, f.Now()-last) > longestTurn {
		t.Errorf("two knocks were %v apart, and the last was %v ago", longest, f.Now()-last)
	}
}
