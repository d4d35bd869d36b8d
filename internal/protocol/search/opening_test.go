package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const farOrigin, feederMembers = 20, 7

// timeFeeder returns how long the whole feeder takes.
func (f *fleet) timeFeeder() time.Duration {
	f.t.Helper()
	began := f.gateways[farOrigin].Self.Now
	f.list(farOrigin, feeder, 100)
	if a := f.answer(farOrigin, search.Complete); len(a.Members) != feederMembers {
		f.t.Errorf("it lists %v", a.Members)
	}
	return f.gateways[farOrigin].Self.Now - began
}

func TestOpenersThatCallTheirFeederSaveAHop(t *testing.T) {
	idle := newFleet(t)
	idle.lost = func(_, _ skipplus.ID, m wire.Message) bool {
		if q, query := m.(*wire.Query); query {
			q.Calls = skipplus.Range{}
		}
		return false
	}
	if with, without := newFleet(t).timeFeeder(), idle.timeFeeder(); with > without-hop {
		t.Errorf("it took %v, against %v if they call nobody", with, without)
	}
}

func TestTheOriginCallsThoseWhomAnOpenerHasNotReached(t *testing.T) {
	f, lost := newFleet(t), 0
	f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
		q, query := m.(*wire.Query)
		if query && q.Purpose == wire.Call && from != farOrigin {
			lost++
			return true
		}
		return false
	}
	if took := f.timeFeeder(); lost == 0 || took > time.Second/2 {
		t.Errorf("it took %v, with %d calls lost", took, lost)
	}
}

func TestACenterCallsAFeederThatItKnowsAtOnce(t *testing.T) {
	f := newFleet(t)
	f.gateways[farOrigin].Self.Budget = 4 * base.DefaultBudget
	if cold, warm := f.timeFeeder(), f.timeFeeder(); warm > 3*hop || warm >= cold {
		t.Errorf("it took %v, and then %v", cold, warm)
	}
}
