package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/veto"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// spared counts how many of ten datagrams in a second are kept from a way, after that has said whether it is full with each of some.
func spared(full ...bool) (count int) {
	r, way, far := newRig(), coretest.Peer(left[0]), coretest.Peer(right[0])
	word := wire.Tie{Lasts: wire.SpanOf(safety.LongestVeto), Hops: 1, Way: way}
	r.OnTie(repairtest.From(left[1]), &word, func(func(veto.Loss) bool) bool { return false })
	for _, says := range full {
		r.OnCarried(far.Address, says)
	}
	for range 10 {
		if r.wait(time.Second / 10); r.Spares(far.Address) {
			count++
		}
	}
	return count
}

func TestRepairIsRationedOnAWayThatStaysFull(t *testing.T) {
	if count := spared(slices.Repeat([]bool{true}, 20)...); count != 8 {
		t.Errorf("%d of 10 were kept from a full way", count)
	}
	if count := spared(false, true, true, true, true); count > 0 {
		t.Errorf("%d of 10 were kept from a way that was full for a moment", count)
	}
}

// Most repair crosses through a neighbor that has a path by the way, and a way is named only after many seconds.
func TestRepairIsRationedOnARelayThatIsNoNamedWay(t *testing.T) {
	r, far := newRig(), coretest.Peer(stranger)
	r.OnTie(repairtest.From(left[1]), &wire.Tie{Lasts: wire.SpanOf(safety.LongestVeto), Hops: 1}, func(func(veto.Loss) bool) bool { return false })
	for range 20 {
		r.OnCarried(coretest.Peer(right[0]).Address, true)
	}
	if !r.Spares(far.Address) {
		t.Error("a stranger is tried through it")
	}
}
