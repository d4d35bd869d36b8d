package detector_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// silenceWithWitness makes suspects of two neighbors, of which the second holds the first.
func (o *observer) silenceWithWitness() (suspect, witness *overlay.Neighbor) {
	both := o.silence(o.Table.Neighbors[3:5]...)
	o.run(500 * ms)
	new(peer.Conditions).Trial(&both[0].Watch).Doubt(both[0].Counter, []wire.Pointer{both[1].Pointer})
	o.sent = nil
	return both[0], both[1]
}

func TestASilentWitnessIsToldOfTheSuspectThroughoutItsFade(t *testing.T) {
	o := newSteadyObserver(t)
	_, witness := o.silenceWithWitness()
	if o.run(time.Second); !slices.Contains(o.receivers(with("Suspect", "IDs")), witness.Address) {
		t.Errorf("it sent only %v", o.sent)
	}
}

func TestOnlyAWitnessThatFadedForMostOfTheTrialEarnsAReprieve(t *testing.T) {
	for silence, want := range map[time.Duration]bool{600 * ms: false, safety.LongestFade: true} {
		o := newSteadyObserver(t)
		suspect, witness := o.silenceWithWitness()
		o.run(silence - 500*ms)
		o.sync(witness, wire.Sync{})
		if lasts := suspect.TakeReprieve(); lasts > 0 != want {
			t.Errorf("after %v, the reprieve lasts %v", silence, lasts)
		}
	}
}

func TestAGatewayThatHasJustToldOfALongPauseIsVouchedFor(t *testing.T) {
	for _, accusedFirst := range []bool{true, false} {
		o, accuser := newSteadyObserver(t), coretest.Peer(1)
		starved := o.silence(o.Table.Neighbors[3])[0]
		steps := []func(){
			func() { o.sync(starved, wire.Sync{Lag: uint8(2 * peer.NotableLag / wire.SlackUnit)}) },
			func() { o.Detector.OnSuspect(o.sender(accuser), &wire.Suspect{IDs: []skipplus.ID{starved.ID}}) },
		}
		if accusedFirst {
			slices.Reverse(steps)
		}
		for _, step := range steps {
			step()
		}
		if o.run(50 * ms); !slices.Contains(o.receivers(with("Sought")), accuser.Address) {
			t.Errorf("accused first: %t, it sent only %v", accusedFirst, o.sent)
		}
	}
}

func TestOneNeighborThatIsNotSteadyMakesTheWaysUnsteady(t *testing.T) {
	o := newSteadyObserver(t)
	if o.Detector.Own.Steady = true; !o.Detector.Own.SteadyWays() {
		t.Error("all are steady, and its ways are not")
	}
	o.steady = false
	if o.sync(o.Table.Neighbors[0], wire.Sync{}); o.Detector.Own.SteadyWays() {
		t.Error("its ways are still steady")
	}
}

func TestSignsOfTwoMissedGatewaysRaiseTheAlarm(t *testing.T) {
	o := newSteadyObserver(t)
	for i, id := range []skipplus.ID{1, 1, 2} {
		o.Detector.Alarm.Rumor(id)
		if o.run(50 * ms); o.Detector.Alarm.InStorm() != (id == 2) {
			t.Errorf("after %d signs, the alarm is raised: %t", i+1, o.Detector.Alarm.InStorm())
		}
	}
}
