package pacer

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// flood offers the gate datagrams of both lanes for ten seconds, in the order that Advance does.
func flood(budget int, size func(Share) int) (sent []sending) {
	g := newGate(base.DefaultRound, budget)
	for now := base.Time(0); now < 10*time.Second; now += time.Millisecond {
		for _, s := range []Share{ReservedRepair, Lookups, SpareRepair} {
			for bytes := size(s); bytes > 0 && g.admits(now, s); bytes = size(s) {
				g.record(now, s, bytes)
				g.pace(now, s, base.Time(bytes+packetOverhead)*base.DefaultRound/base.Time(budget*linkBytesPerDatagram), false, false)
				sent = append(sent, sending{at: now, bytes: uint16(bytes), lookup: s == Lookups})
			}
		}
	}
	return sent
}

func TestNoStretchOfOneRoundPassesTheBudget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, budget := range []int{base.MinBudget, base.DefaultBudget, 100} {
		sent := flood(budget, func(Share) int { return random.IntN(1 + wire.MaxDatagramBytes>>random.IntN(5)) })
		for i, first := range sent {
			var used usage
			for j := i; j < len(sent) && sent[j].at <= first.at+base.DefaultRound; j++ {
				used = usage{used.datagrams + 1, used.bytes + int(sent[j].bytes)}
			}
			if used.datagrams > budget || used.bytes > base.DefaultRoundBytes*budget/base.DefaultBudget {
				t.Fatalf("budget %d: %+v in the round from %v", budget, used, first.at)
			}
		}
	}
}

func TestNeitherLaneStarvesTheOther(t *testing.T) {
	for _, c := range []struct{ repairBytes, lookupBytes int }{{100, 100}, {1200, 100}, {100, 1200}, {1200, 1200}} {
		shares := map[bool]float64{}
		for _, s := range flood(base.DefaultBudget, func(s Share) int {
			if s == Lookups {
				return c.lookupBytes
			}
			return c.repairBytes
		}) {
			shares[s.lookup] += max(1.0/base.DefaultBudget, float64(s.bytes)/base.DefaultRoundBytes) / 100
		}
		if shares[false] < 0.45 || shares[true] < 0.25 {
			t.Errorf("%+v: repair got %.2f of the budget and Lookups %.2f", c, shares[false], shares[true])
		}
	}
}
