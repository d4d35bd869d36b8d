package pacer

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestTheFirstRoundCountsAsSpent(t *testing.T) {
	p := newPacer(1, nil)
	for _, s := range []Share{ReservedRepair, SpareRepair, Echoes, Lookups} {
		if opensAt := p.OpensAt(s); p.MaySend(0, s) || p.Room() > 0 || opensAt < base.DefaultRound || opensAt > 2*base.DefaultRound {
			t.Errorf("share %d opens at %v", s, opensAt)
		}
	}
	if p.self.Now = p.OpensAt(Lookups); !p.MaySend(0, ReservedRepair) || p.Room() < base.DefaultBudget/2 || p.Peak() > 0 {
		t.Errorf("after it there is room for %d, and the peak is %d", p.Room(), p.Peak())
	}
}

func TestASlowLinkPacesAllButEchoes(t *testing.T) {
	p := newPacer(1, func(netip.AddrPort, []byte) {})
	p.self.Now, p.jam.ceiling = time.Second, 12*kbit
	p.gate.drainedAt = p.self.Now // it has saved nothing up
	p.port.Begin()
	p.port.Put(&wire.Suspect{IDs: append(make([]skipplus.ID, 50), 1)})
	p.Send(coretest.Peer(2).Address, ReservedRepair)
	if p.self.Now += 2 * base.DefaultRound; p.Admits(ReservedRepair) || p.Admits(Lookups) || !p.Admits(Echoes) {
		t.Errorf("%+v", p.gate)
	}
}

func TestMessagesForOneAddressShareDatagramsThatEveryPathCarries(t *testing.T) {
	var sizes []int
	p := newPacer(1, func(_ netip.AddrPort, datagram []byte) { sizes = append(sizes, len(datagram)) })
	for range 100 {
		p.Post(Chores, coretest.Peer(2).Address, &wire.Taken{Nonce: 1})
	}
	p.self.Now = time.Second
	if p.Drain(Chores, Lookups); len(sizes) != 2 || sizes[0] > wire.PackedBytes || sizes[0]+sizes[1] != 2*wire.SealBytes+100*6 {
		t.Errorf("datagrams of %v bytes", sizes)
	}
}

func TestAFullLaneShedsAndKeepsItsOrder(t *testing.T) {
	var sent []netip.AddrPort
	p := newPacer(1, func(to netip.AddrPort, _ []byte) { sent = append(sent, to) })
	const offered, held = 100, outboxRounds * base.DefaultBudget
	for id := range skipplus.ID(offered) {
		if posted := p.Post(Queries, coretest.Peer(id).Address, &wire.Taken{}); posted != (id < held) {
			t.Fatalf("message %d posted: %v", id, posted)
		}
	}
	if p.Post(Chores, netip.AddrPort{}, &wire.Taken{}) || p.self.Counters.Shed != offered-held {
		t.Errorf("%d shed", p.self.Counters.Shed)
	}
	for p.Waiting(Queries) > 0 {
		p.self.Now = p.OpensAt(Lookups)
		p.Drain(Queries, Lookups)
	}
	for id, to := range sent {
		if to != coretest.Peer(skipplus.ID(id)).Address {
			t.Fatalf("datagram %d went to %v", id, to)
		}
	}
	if len(sent) != held || !p.Crowded() {
		t.Errorf("%d sent, crowded: %v", len(sent), p.Crowded())
	}
}

func TestTheQueriesOfASlowLinkWaitNoLongerThanAnOriginDoes(t *testing.T) {
	p := newPacer(1, nil)
	p.jam.ceiling = 48 * kbit
	for id := skipplus.ID(2); p.Post(Queries, coretest.Peer(id).Address, &wire.Taken{}); id++ {
		continue
	}
	if wait := p.AirTime(p.Waiting(Queries) * SmallPacket); wait > time.Second || p.Waiting(Queries) < base.MinBudget {
		t.Errorf("%d wait, the last for %v", p.Waiting(Queries), wait)
	}
}

func TestTheStateFollowsLanesLinkAndProcessor(t *testing.T) {
	post := func(datagrams skipplus.ID) func(*Pacer) {
		return func(p *Pacer) {
			for id := range datagrams {
				p.Post(Queries, coretest.Peer(id+2).Address, &wire.Taken{})
			}
		}
	}
	for name, c := range map[string]struct {
		trouble func(*Pacer)
		want    State
	}{
		"none":        {post(1), Clear},
		"a backlog":   {post(base.DefaultBudget + 1), Queued},
		"lag":         {func(p *Pacer) { p.self.Lag = 200 * ms }, Queued},
		"a full lane": {post(outboxRounds * base.DefaultBudget), Full},
		"a flood":     {(*Pacer).NoteFlood, Full},
	} {
		p := newPacer(1, nil)
		p.self.Now = time.Second
		calm := p.Cost()
		c.trouble(p)
		if p.State() != c.want || p.Afford(1) != (c.want == Clear) || p.Afford(base.DefaultBudget) || p.Cost() <= calm {
			t.Errorf("%s: state %d, affords a copy %v, cost %v against %v", name, p.State(), p.Afford(1), p.Cost(), calm)
		}
	}
}

func TestASmallBudgetKeepsNoLookupWaitingForLong(t *testing.T) {
	p := newPacer(1, nil)
	p.self.Round, p.self.Budget = time.Second, base.MinBudget
	for _, lane := range []Lane{Notices, Queries} {
		for id := range skipplus.ID(100) {
			p.Post(lane, coretest.Peer(id+2).Address, &wire.Taken{})
		}
	}
	if p.Backlog() > time.Second || p.Waiting(Notices) == 0 || p.Waiting(Queries) == 0 {
		t.Errorf("%d notices and %d queries wait, for %v", p.Waiting(Notices), p.Waiting(Queries), p.Backlog())
	}
}

func TestAnAnswerThatHasWaitedTooLongGivesWayToANewerOne(t *testing.T) {
	for name, c := range map[string]struct {
		old   wire.Message
		newer bool
		sent  int
	}{
		"an answer":               {&wire.Report{Finding: wire.Pending}, true, 1},
		"an answer that is alone": {&wire.Report{Finding: wire.Pending}, false, 1},
		"any other message":       {&wire.Taken{}, true, 2},
	} {
		sent := 0
		p := newPacer(1, func(netip.AddrPort, []byte) { sent++ })
		p.Post(Queries, coretest.Peer(2).Address, c.old)
		if p.self.Now += 2 * longestWait; c.newer {
			p.Post(Queries, coretest.Peer(3).Address, &wire.Report{Finding: wire.Pending})
		}
		if p.Drain(Queries, Lookups); sent != c.sent || p.Waiting(Queries) > 0 {
			t.Errorf("%s: %d were sent, want %d", name, sent, c.sent)
		}
	}
}

func TestRepairKeepsToHalfOfASlowLinkThatIsFull(t *testing.T) {
	const rate, lasts = 8000, 10 * time.Second
	for full, want := range map[bool]float64{false: 0.75, true: 0.5} {
		sent := 0
		p := newPacer(1, func(_ netip.AddrPort, datagram []byte) { sent += len(datagram) + packetOverhead })
		p.Gauge().SetRate(rate, 0)
		for ; p.self.Now < lasts; p.self.Now += time.Millisecond {
			if full {
				p.NoteFlood()
			}
			p.Post(Chores, coretest.Peer(skipplus.ID(p.self.Now/time.Millisecond)).Address, &wire.Taken{})
			p.Drain(Chores, SpareRepair)
		}
		if share := float64(sent) / lasts.Seconds() / p.Link().Rate; share < want-0.05 || share > want+0.05 {
			t.Errorf("full %v: repair took %.2f of the link", full, share)
		}
	}
}
