package detector_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAGatewayStatesWhatItsNeighborsMustAllowFor(t *testing.T) {
	stated := func(change func(*observer)) (m wire.Sync) {
		o := newObserver(t)
		change(o)
		o.Detector.Own.Describe(&m)
		return m
	}
	if m := stated(func(*observer) {}); m.Slack != 0 || m.Loss != 0 {
		t.Errorf("on a field link it states %+v", m)
	}
	if m := stated(func(o *observer) { o.Self.Round, o.Self.Budget = time.Second, base.MinBudget }); base.Time(m.Slack)*wire.SlackUnit < time.Second {
		t.Errorf("on a small budget it states %+v", m)
	}
	losesHalf := func(o *observer) {
		for range 100 {
			o.Pacer.ObserveLoss(1)
		}
	}
	if m := stated(losesHalf); m.Loss < 40 {
		t.Errorf("losing half of its tries it states %+v", m)
	}
}

func TestAGatewayTellsTheOthersOfItsSlowestNeighbor(t *testing.T) {
	const slack = 40
	o := newObserver(t)
	slow, other := o.Table.Neighbors[0], o.Table.Neighbors[1]
	o.sync(slow, wire.Sync{Slack: slack})
	if toOther, toSlow := o.Detector.Own.Slowest(other), o.Detector.Own.Slowest(slow); toOther != slack || toSlow != 0 {
		t.Errorf("it tells another %d, and that one %d", toOther, toSlow)
	}
}

func TestAHelperThatHoldsASuspectVouchesForItItself(t *testing.T) {
	o := newObserver(t)
	accuser := coretest.Peer(999)
	o.Detector.Helpers.OnSeek(o.sender(accuser), &wire.Seek{Pointers: []wire.Pointer{o.Table.Neighbors[0].Pointer}})
	o.run(time.Second)
	if told := o.receivers(with("Sought", "Answering")); !slices.Equal(told, []netip.AddrPort{accuser.Address}) {
		t.Errorf("it vouched to %v", told)
	}
}

func TestWhereWaysAreFewAMeasuredRoundTripIsToldAsTheSlowest(t *testing.T) {
	const roundTrip = 500 * ms
	o := newSmallObserver(t)
	o.Table.Neighbors[0].Echoed(o.Self.Now, roundTrip)
	if told := base.Time(o.Detector.Own.Slowest(o.Table.Neighbors[1])) * wire.SlackUnit; told != roundTrip {
		t.Errorf("it tells %v", told)
	}
}

// A fade of the only way may swallow any one call.
func TestWhereWaysAreFewTheyAreCalledWithinEveryFade(t *testing.T) {
	o := newSmallObserver(t)
	o.slack[o.Table.Neighbors[0].ID] = uint8(600 * ms / wire.SlackUnit)
	o.Detector.Probe(o.Table.Neighbors[0])
	o.run(200 * ms)
	dead := o.silence(o.Table.Neighbors[3])[0]
	for o.run(500 * ms); dead.State() != peer.Dead; {
		o.sent = nil
		if o.run(time.Second); dead.State() != peer.Dead && len(o.receivers(with("Seek"))) == 0 {
			t.Fatal("a second of the trial has passed with no call")
		}
	}
}

func TestWhereWaysAreFewANeighborThatIsGivenUpWithNoVerdictIsLookedFor(t *testing.T) {
	o := newSmallObserver(t)
	for o.silence(o.Table.Neighbors...); len(o.Table.Neighbors) == 5; {
		o.step()
	}
	if len(slices.Collect(o.Detector.Strangers.Sought())) == 0 {
		t.Error("nobody is sought")
	}
}

func TestOnlyASuspectThatMayShareAStarvedMachineIsWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		starving  int
		sameIP    bool
		waitedFor bool
	}{
		"two at other addresses": {2, false, false},
		"two at its own":         {2, true, true},
		"many, as in containers": {12, false, true},
	} {
		o := newObserver(t)
		dead, starving := o.Table.Neighbors[0], o.Table.Neighbors[1:][:c.starving]
		if c.sameIP {
			dead.Address = netip.AddrPortFrom(starving[0].Address.Addr(), 1)
		}
		for _, n := range starving {
			o.lag[n.ID], o.stall[n.ID] = uint8(time.Second/wire.SlackUnit), uint8(safety.SharedStall/wire.StallUnit)
			o.sync(n, wire.Sync{Lag: o.lag[n.ID], Stall: o.stall[n.ID]})
		}
		o.run(safety.Starving / 2)
		o.silence(dead)
		if o.run(7 * time.Second); (dead.State() < peer.Dead) != c.waitedFor {
			t.Errorf("%s: it is in state %d", name, dead.State())
		}
	}
}
