package pacer

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const fieldTrip = 90 * ms

// onFastLink returns a member of a large fleet that has idled for a while with these round trips.
func onFastLink(remembered int, trips ...base.Time) *Pacer {
	p := newPacer(1, func(netip.AddrPort, []byte) {})
	p.self.Joined, p.self.Listed = true, 1000
	p.Gauge().SetRate(0, remembered)
	p.hearEchoes(100, 0, trips...)
	return p
}

// hearEchoes has neighbors echo ten times a second, while so many bytes a second are sent. They are fragile if this gateway is narrow.
func (p *Pacer) hearEchoes(count int, load float64, trips ...base.Time) {
	for i := range count {
		p.self.Now += 100 * ms
		p.sent.Add(p.self.Now, load/10)
		p.ReadSync(new(Edge), &wire.Sync{Neighbor: true, Fragile: p.Narrow(), Slowed: p.Narrow()})
		p.ObserveEcho(&base.Challenge{FirstAt: p.self.Now}, 0, trips[i%len(trips)], fieldTrip)
	}
}

// hearTries has one try in so many arrive from a neighbor, behind a full queue.
func (p *Pacer) hearTries(oneIn uint32) {
	for challenge := range uint32(30) {
		var edge Edge
		for try := oneIn - 1; try < 9; try += oneIn {
			p.hearEchoes(1, 20_000, 600*ms)
			p.ReadSync(&edge, &wire.Sync{Neighbor: true, Nonce: (challenge+1)*(base.TryMask+1) + try})
		}
	}
}

func TestRepairFollowsASharedQueueAndLookupsDoNot(t *testing.T) {
	p := onFastLink(sharedRate, fieldTrip+5*ms)
	budget := p.Budget()
	if p.hearEchoes(30, 3000, 300*ms); p.Link().Rate > 1.1*leastCeiling || p.Budget() != budget || p.Cost() > base.UsualCost {
		t.Errorf("behind a queue: %+v, a budget of %d after %d, cost %v", p.Link(), p.Budget(), budget, p.Cost())
	}
	if p.hearEchoes(30, 3000, fieldTrip+5*ms); p.Link().Rate < largestPart {
		t.Errorf("once that has drained: %+v", p.Link())
	}
}

func TestDelayThatAnIdleLinkHasTooIsNoQueue(t *testing.T) {
	jittery := []base.Time{300 * ms, 350 * ms, 250 * ms, 400 * ms}
	p := onFastLink(sharedRate, jittery...)
	if p.hearEchoes(100, 3000, jittery...); p.Link().Rate < narrowestLink {
		t.Errorf("%+v", p.Link())
	}
}

func TestTriesThatFailToArriveShowASharedChannel(t *testing.T) {
	for oneIn, want := range map[uint32]bool{1: false, 4: true} {
		p := onFastLink(MaxRate, fieldTrip+5*ms)
		if p.hearTries(oneIn); p.Shared() != want {
			t.Errorf("one try in %d arrives, and it has %+v", oneIn, p.jam)
		}
	}
}

func TestASharedChannelIsRememberedThroughCalmAndRestart(t *testing.T) {
	p := onFastLink(MaxRate, fieldTrip+5*ms)
	p.hearTries(4)
	for range 1000 {
		p.self.Now += 8 * time.Second
		p.Audit()
	}
	for name, p := range map[string]*Pacer{"hours later": p, "in its next run": onFastLink(p.Gauge().Measured(), fieldTrip)} {
		if !p.Shared() || p.Link().Rate > 1.1*narrowestLink {
			t.Errorf("%s: %+v", name, p.Link())
		}
	}
}

func TestAFullQueueAloneBringsACeilingOnlyAmongNeighborsThatHaveOne(t *testing.T) {
	for _, share := range []float64{0, 1} {
		p := onFastLink(MaxRate, fieldTrip+5*ms)
		p.jam.sharingPeers = share
		if p.hearEchoes(queuedEchoes, 3000, 600*ms); p.Shared() != (share > 0) {
			t.Errorf("%+v", p.jam)
		}
	}
}
