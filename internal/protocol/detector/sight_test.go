package detector_test

import (
	"testing"
	"time"
)

func TestOneLateEchoDoesNotLengthenVerdictsForASweep(t *testing.T) {
	o := newObserver(t)
	o.Table.Neighbors[0].Echoed(o.Self.Now, 2*time.Second)
	o.Detector.Audit()
	if o.run(time.Second); o.Detector.Ways().Detour() != 0 {
		t.Errorf("a detour of %v", o.Detector.Ways().Detour())
	}
}
