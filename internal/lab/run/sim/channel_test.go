package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func TestAChannelCarriesItsRateInAll(t *testing.T) {
	const senders, packets, payload = 4, 10, 1250 - 28
	// Each packet takes 10 ms, so a queue of 200 ms takes 21 of a burst.
	profile := link.Profile{KbitS: 1000, DelayMs: 20}
	for want, channelOf := range map[int]func(*Channel) *Channel{
		21:                func(one *Channel) *Channel { return one },
		senders * packets: func(*Channel) *Channel { return new(Channel) },
	} {
		w, one := NewWorld(Settings{Workers: 2}), new(Channel)
		receiver := w.Add(0, link.Profile{DelayMs: 20})
		receiver.Start()
		receiver.Pause()
		for id := range skipplus.ID(senders) {
			sender := w.AddOn(channelOf(one), 1+id, profile)
			sender.restartMeter()
			for range packets {
				driver{sender}.Send(receiver.Address(), make([]byte, payload))
			}
		}
		if w.RunFor(time.Second); receiver.buffered != want {
			t.Errorf("%d arrived, want %d", receiver.buffered, want)
		}
	}
}

// fleetOnChannels returns a repaired fleet in which so many members in a row share each channel.
func fleetOnChannels(t *testing.T, channels, members int) (fleet, []*Node) {
	t.Helper()
	f := fleet{NewWorld(Settings{Seed: 1}), t}
	for c := range channels {
		channel := new(Channel)
		for i := range members {
			f.AddOn(channel, skipplus.ID((c*members+i+1)*idSpacing), FieldLink)
		}
	}
	nodes := slices.Clone(f.Nodes())
	f.must(f.Converge(nodes))
	return f, nodes
}

// Each gateway has 25 kbit/s if all use the channel, which the alarm alone overflows many times.
func TestAStormOnSharedChannelsEvictsNobodyWhoLives(t *testing.T) {
	const channels, members = 4, 40
	t.Parallel()
	f, nodes := fleetOnChannels(t, channels, members)
	for _, n := range nodes[members : 2*members] {
		n.PowerCut()
	}
	living := f.Up()
	f.forbid("a living gateway was evicted", func(_ *Node, e base.Event) bool {
		return e.Kind == base.EventPeerLost && slices.ContainsFunc(living, func(n *Node) bool { return n.ID() == e.Peer.ID })
	})
	f.mustSettle(living)
}

// Each has 20 kbit/s. The joiners' challenges, and the trains and introductions of all, kept their channel full, with 9 MB in all.
func TestAFeederThatReturnsToASharedChannelHoldsBack(t *testing.T) {
	const channels, members, limit, mostBytes = 4, 40, 30 * time.Second, 7_500_000
	t.Parallel()
	f, radio := fleet{NewWorld(Settings{Seed: 1}), t}, FieldLink
	radio.KbitS = 20 * members
	for c := range channels {
		channel := new(Channel)
		for i := range members {
			f.AddOn(channel, skipplus.ID((c*members+i+1)*idSpacing), radio)
		}
	}
	nodes := slices.Clone(f.Nodes())
	f.must(f.Converge(nodes))
	dark := nodes[members : 2*members]
	for _, n := range dark {
		n.PowerCut()
	}
	f.mustSettle(f.Up())
	for _, n := range dark {
		n.Start(nodes[0].Address())
	}
	before := f.Meter().PacketBytes
	joining := func(n *Node) bool { return !n.Status().Joined }
	if !f.RunUntil(limit, func() bool { return !slices.ContainsFunc(dark, joining) }) {
		t.Errorf("not all have joined after %v", limit)
	}
	if sent := f.Meter().PacketBytes - before; sent > mostBytes {
		t.Errorf("the joins took %d bytes", sent)
	}
}
