package trial

import (
	"context"
	"errors"
	"iter"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// answering is a system whose every lookup gets the function's answer.
type answering func(target int) (netip.AddrPort, error)

func (answering) Start(int) error { return nil }
func (answering) Stop(int)        {}

func (a answering) Lookup(_ context.Context, _, target int) (netip.AddrPort, error) { return a(target) }

func TestAnotherNodesAddressIsWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		liar := &trial{nodes: 10, system: answering(func(target int) (netip.AddrPort, error) {
			return Address(target + 1), nil
		})}
		got := liar.probe(liar.anyPair(), time.Second, nil).summary()
		if got.Asked != 50 || got.Found != 0 || liar.wrong.Load() != 50 {
			t.Errorf("got %+v and %d wrong, want 50 asked and all wrong", got, liar.wrong.Load())
		}
	})
}

func TestSlowAnswersDoNotSlowTheProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := &trial{nodes: 10, system: answering(func(target int) (netip.AddrPort, error) {
			time.Sleep(2 * time.Second)
			return Address(target), nil
		})}
		got := slow.probe(slow.anyPair(), time.Second, nil).summary()
		if want := (Lookups{Asked: 50, Found: 50, P50MS: 2000, P99MS: 2000, LastFoundS: 0.98}); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}

func TestWorkingMeansAnUnbrokenStreak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		relapsing := &trial{nodes: 10, system: answering(func(target int) (netip.AddrPort, error) {
			if age := time.Since(start); age >= 4*time.Second && age < 7*time.Second {
				return netip.AddrPort{}, errors.New("unknown")
			}
			return Address(target), nil
		})}
		if seconds, _ := relapsing.secondsUntilWorking(relapsing.anyPair(), time.Minute); seconds == nil || *seconds != 7 {
			t.Errorf("got %v, want 7 s", seconds)
		}
		if seconds, _ := relapsing.secondsUntilWorking(relapsing.anyPair(), time.Second); seconds != nil {
			t.Errorf("got %v s from a probe shorter than a streak", *seconds)
		}
	})
}

func TestOnlyATimelyNoSuchNodeIsAVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		learning := &trial{nodes: 10, system: answering(func(target int) (netip.AddrPort, error) {
			switch age := time.Since(start); {
			case age < time.Second:
				return Address(target), nil
			case age < 2*time.Second:
				return netip.AddrPort{}, errors.New("try again")
			case age < 3*time.Second:
				time.Sleep(lookupDeadline + 900*time.Millisecond)
			}
			return netip.AddrPort{}, ErrAbsent
		})}
		got := learning.followUntilAbsent(learning.anyPair(), time.Minute)
		if got.Told != followers || *got.FirstS != 13 || *got.LastS != 13 {
			t.Errorf("%d were told, from %v to %v s; want all at 13 s", got.Told, *got.FirstS, *got.LastS)
		}
		start = time.Now()
		if got := learning.followUntilAbsent(learning.anyPair(), time.Second); got != (Verdicts{Followers: followers}) {
			t.Errorf("got %+v from a wait that ended before any verdict", got)
		}
	})
}

// leased lists the dead for 2 s.
type leased struct {
	answering
	start time.Time
}

func (l leased) List(_ context.Context, _, feeder int) iter.Seq[[]netip.AddrPort] {
	var addresses []netip.AddrPort
	for node := range Members(feeder, 100) {
		if !doomed(node) || time.Since(l.start) < 2*time.Second {
			addresses = append(addresses, Address(node))
		}
	}
	return slices.Chunk(addresses, FeederSize)
}

func TestAListWithTheDeadInItIsNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := &trial{nodes: 100}
		got := registry.followFeeders(leased{start: time.Now()}, registry.anyPair(), time.Minute)
		if got.Misled != followers || *got.FirstS != 2 || *got.LastS != 2 {
			t.Errorf("%d were misled, and they were told from %v to %v s", got.Misled, *got.FirstS, *got.LastS)
		}
	})
}

func TestAddressesAreDistinctAndCarryTheFaultMarks(t *testing.T) {
	seen := map[netip.AddrPort]bool{}
	for node := range MaxNodes {
		address := Address(node)
		marks := address.Addr().As4()[1]
		if seen[address] || !address.Addr().IsLoopback() ||
			(marks&cutOffBit != 0) != cutOff(node) || (marks&doomedBit != 0) != doomed(node) {
			t.Fatalf("node %d has address %s", node, address)
		}
		seen[address] = true
	}
}
