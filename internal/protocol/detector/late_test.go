package detector_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// They may be a busy district behind a block, whose bridge learns of that only from the accusations.
func TestSuspectsSpreadTheAlarmThoughTheyHaveToldOfSomeLag(t *testing.T) {
	for lag := range uint8(2) {
		o := newObserver(t)
		late := o.Table.Neighbors[2:6]
		for _, n := range late {
			o.sync(n, wire.Sync{Lag: lag})
		}
		o.silence(late...)
		o.run(2 * time.Second)
		if !late[0].Doubted() {
			t.Fatalf("after a lag of %d, there is no suspect", lag)
		}
		if told := o.receivers(with("Suspect", "Reach")); len(told) == 0 {
			t.Errorf("after a lag of %d, the alarm went to nobody", lag)
		}
	}
}

func TestALaggardIsToldApartFromAWitnessOnASlowLink(t *testing.T) {
	const second = uint8(time.Second / wire.SlackUnit)
	for onlyLag, says := range map[bool]wire.Sync{true: {Lag: second}, false: {Slack: second}} {
		o := newObserver(t)
		o.sync(o.Table.Neighbors[0], says)
		if o.Detector.Own.Slowest(nil) == 0 || o.Detector.Own.OnlyLagSlows() != onlyLag {
			t.Errorf("after %+v, only lag slows: %v", says, !onlyLag)
		}
	}
}
