package detector

import (
	"iter"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Strangers gives a trial to gateways that have gone unanswered without a verdict, and that belong among the neighbors or may be the only tie to a fleet.
// Where there are few ways, such a one may be behind a block, with nobody left who holds it.
type Strangers struct {
	parts
	sought   []stranger
	calledAt base.Time
}

type stranger struct {
	wire.Pointer
	since base.Time
}

// Seek has others try a gateway for as long as word of it may take. Where there are many ways, some view will name it if it runs.
func (s *Strangers) Seek(pointer wire.Pointer) {
	known := slices.ContainsFunc(s.sought, func(other stranger) bool { return other.Pointer == pointer })
	if !s.Ways().Few() || known || len(s.sought) >= maxStrangers {
		return
	}
	s.sought = append(s.sought, stranger{pointer, s.self.Now})
	s.self.RepairSoon()
}

func (s *Strangers) over(stranger stranger) bool {
	return s.self.Now >= stranger.since+safety.Stranger(s.Ways().Detour())
}

// Found ends the trial of the gateway at an address, and reports whether there was one.
func (s *Strangers) Found(address netip.AddrPort) bool {
	count := len(s.sought)
	s.sought = slices.DeleteFunc(s.sought, func(stranger stranger) bool { return stranger.Address == address })
	return len(s.sought) < count
}

// Spare takes back a Seek.
func (s *Strangers) Spare(pointer wire.Pointer) {
	s.sought = slices.DeleteFunc(s.sought, func(stranger stranger) bool { return stranger.Pointer == pointer })
}

// announce tells the gateways that views name that this one runs, while all its neighbors are silent.
// It cannot tell their deaths from its own outage, and so is slow to replace them, while others gain tenure for its id.
func (s *Strangers) announce(helpers *Helpers) {
	if !s.Ways().Few() || s.self.Now < s.calledAt+peer.RecallGap(s.Ways().Detour()) {
		return
	}
	s.calledAt = s.self.Now
	word := &wire.Sought{By: wire.Pointer{ID: s.self.ID, Address: s.port.Address()}, Answering: true}
	for _, address := range helpers.farHints(manyHelpers) {
		s.pacer.Post(pacer.Chores, address, word)
	}
}

// Sought yields those whose trial is not over.
func (s *Strangers) Sought() iter.Seq[skipplus.ID] {
	return func(yield func(skipplus.ID) bool) {
		for _, stranger := range s.sought {
			if !s.over(stranger) && !yield(stranger.ID) {
				return
			}
		}
	}
}

// call asks the helpers about all of them at once, if that is due.
func (s *Strangers) call(helpers *Helpers) {
	now := s.self.Now
	s.sought = slices.DeleteFunc(s.sought, func(stranger stranger) bool {
		needless := stranger.since > s.calledAt && !s.Ways().Few() // a joiner has found its fleet to be large
		return needless || s.table.Neighbors.Find(stranger.ID) != nil || s.table.Anchored() && s.over(stranger)
	})
	if len(s.sought) == 0 || !s.table.Anchored() {
		for i := range s.sought {
			s.sought[i].since = now // its trial waits until there is a fleet to call on
		}
		return
	}
	gap := peer.RecallGap(s.Ways().Detour())
	if now >= s.calledAt+gap {
		s.calledAt = now
		var pointers []wire.Pointer
		for _, stranger := range s.sought {
			pointers = append(pointers, stranger.Pointer)
		}
		count := manyHelpers
		if s.Ways().large() {
			count = min(count, maxStrangers/len(pointers)+1) // after garbage all have dozens, whose tries would take half of every budget
		}
		helpers.ask(count, s.Ways().Detour(), pointers)
	}
	s.self.RepairBy(s.calledAt + gap)
}

func (s *Strangers) audit() {
	s.calledAt = min(s.calledAt, s.self.Now)
	s.sought = append([]stranger(nil), slices.DeleteFunc(s.sought, func(stranger stranger) bool { return stranger.since > s.self.Now })...)
}
