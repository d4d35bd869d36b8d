package watch_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// lose has a gateway, from its next start on, lose each datagram with a message that is picked.
func lose(n *sim.Node, lost func(wire.Message) bool) {
	sealer, decoder := wire.NewSealer(n.Config.Network, n.Config.Keys), new(wire.Decoder)
	n.Config.Repeated = func(_ netip.AddrPort, datagram []byte) bool {
		_, rest, err := sealer.Open(nil, datagram)
		for err == nil && len(rest) > 0 {
			var message wire.Message
			if message, rest, err = decoder.Next(rest); lost(message) {
				return true
			}
		}
		return false
	}
}

func isNews(message wire.Message) bool {
	update, ok := message.(*wire.Update)
	return ok && update.Nonce == 0
}

// change has a crash, a restart, a move and a join among five members in a row or more, and demands that each view shows them in 30 s.
func (f *fleet) change(members []*sim.Node, views ...*view) {
	f.t.Helper()
	step := len(members) / 5
	restarted := members[2*step+1]
	before := views[0].members[restarted.ID()].Run
	members[step].PowerCut()
	restarted.Start()
	members[3*step].Readdress(f.Address(100000))
	f.Add(members[4*step].ID()+1, sim.FieldLink).Start(f.nodes[0].Address())
	f.RunFor(30 * time.Second)
	for _, v := range views {
		if flaw := f.flaw(v); flaw != "" || v.members[restarted.ID()].Run == before {
			f.t.Fatalf("after 30 s the restart shows: %t. %s", v.members[restarted.ID()].Run != before, flaw)
		}
	}
}

// watchTooWide returns a view of the whole fleet from a gateway whose budget cannot call half of it.
func (f *fleet) watchTooWide(lost func(wire.Message) bool) *view {
	watcher := f.nodes[3]
	watcher.Config.Budget = 4
	lose(watcher, lost)
	watcher.Start()
	f.RunFor(10 * time.Second)
	v := f.watch(watcher, skipplus.WholeLine)
	f.RunUntil(2*time.Minute, func() bool { return v.synced })
	// On so small a budget the join may outlast the first search.
	v.events = slices.DeleteFunc(v.events, func(e watch.Event) bool { return e.Reason == string(search.ReasonNotJoined) })
	f.RunFor(20 * time.Second)
	f.mustBeTrueIn(0, v)
	return v
}

func TestAListTooWideToCallShowsEveryChangeThoughAllNewsIsLost(t *testing.T) {
	f := newFleet(t, 32)
	v := f.watchTooWide(isNews)
	if f.change(f.nodes, v); v.count(watch.Stale) > 0 {
		t.Errorf("it went stale %d times", v.count(watch.Stale))
	}
}

func TestAListThatCannotBeCheckedIsStaleUntilItCan(t *testing.T) {
	f, losing := newFleet(t, 32), false
	v := f.watchTooWide(func(message wire.Message) bool {
		_, isRoll := message.(*wire.Roll)
		return isRoll && losing
	})
	losing = true
	if !f.RunUntil(25*time.Second, func() bool { return !v.synced }) {
		t.Fatal("it is still synced")
	}
	losing = false
	f.mustBeTrueIn(10*time.Second, v)
}

// Each by itself, they would send 370 bytes a second.
func TestWatchersOfTheirOwnFeedersShareTheCalls(t *testing.T) {
	const period, mostBytesASecond = time.Minute, 250
	f := newFleet(t, 8)
	var views []*view
	for i, n := range f.nodes {
		views = append(views, f.watch(n, skipplus.Range{From: feederRange(i / 32 * 2).From, To: feederRange(i/32*2 + 1).To}))
	}
	f.RunFor(2 * time.Minute)
	before := f.Meter().PacketBytes
	f.RunFor(period)
	rate := float64(f.Meter().PacketBytes-before) / period.Seconds() / float64(len(f.nodes))
	if t.Logf("%.0f bytes a second", rate); rate > mostBytesASecond {
		t.Errorf("a gateway sends %.0f bytes a second", rate)
	}
	f.mustBeTrueIn(0, views...)
}
