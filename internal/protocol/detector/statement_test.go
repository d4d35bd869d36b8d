package detector_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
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
