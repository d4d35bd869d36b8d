package detector_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestASecondFadeIsWaitedOutOnlyIfAnotherSuspectCameBack(t *testing.T) {
	for returns, want := range map[bool]peer.State{false: peer.Dead, true: peer.Presumed} {
		o := newObserver(t)
		slow := o.Table.Neighbors[0]
		o.slack[slow.ID] = uint8(900 * ms / wire.SlackUnit)
		o.Detector.Probe(slow)
		o.run(200 * ms)
		suspects := o.silence(o.Table.Neighbors[3], o.Table.Neighbors[5])
		o.run(safety.LongestSilence)
		o.silent[suspects[1].ID] = !returns
		if o.run(5 * time.Second); suspects[0].State() != want {
			t.Errorf("another returns: %v; state %d, want %d", returns, suspects[0].State(), want)
		}
	}
}

func TestAnothersSlowNeighborCountsInFullUntilTheSuspectHasSpokenSince(t *testing.T) {
	const distant = 3 * time.Second
	for spoke, want := range map[bool]time.Duration{false: distant, true: safety.UsualRoundTrip} {
		o := newObserver(t)
		teller, suspect := o.Table.Neighbors[0], o.Table.Neighbors[3]
		o.slowest[teller.ID] = uint8(distant / wire.SlackUnit)
		o.Detector.Probe(teller)
		if o.run(safety.Patience + time.Second); spoke {
			o.sync(suspect, wire.Sync{})
		}
		o.silence(suspect)
		if o.run(time.Second); o.Detector.Ways().Detour() != want {
			t.Errorf("it has spoken: %v; a detour of %v, want %v", spoke, o.Detector.Ways().Detour(), want)
		}
	}
}

func TestOneLateEchoDoesNotLengthenVerdictsForASweep(t *testing.T) {
	o := newObserver(t)
	o.Table.Neighbors[0].Echoed(o.Self.Now, 2*time.Second)
	o.Detector.Audit()
	if o.run(time.Second); o.Detector.Ways().Detour() != 0 {
		t.Errorf("a detour of %v", o.Detector.Ways().Detour())
	}
}

func TestARelayToAStrangerShowsABlockOnlyWhileThatIsHeard(t *testing.T) {
	o := newObserver(t)
	o.Port.Unwrap(o.sender(o.Table.Neighbors[5].Pointer), &wire.Relay{From: coretest.Peer(900)}, func(session.Sender) {})
	if o.run(10 * time.Second); o.Detector.Ways().Detour() != safety.CrowdedRelay {
		t.Errorf("at first, a detour of %v", o.Detector.Ways().Detour())
	}
	if o.run(safety.Patience); o.Detector.Ways().Detour() != 0 {
		t.Errorf("in the end, a detour of %v", o.Detector.Ways().Detour())
	}
}
