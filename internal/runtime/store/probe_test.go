package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAProbeGivesUpOnAFrozenDiskAndWaitsThereOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Probe
		thaw, tries := make(chan struct{}), 0
		try := func() { tries++; <-thaw }
		for range 3 {
			if p.ends(try, time.Second) {
				t.Error("a frozen disk has answered")
			}
		}
		close(thaw)
		synctest.Wait()
		if !p.ends(try, time.Second) || tries != 2 {
			t.Errorf("after the thaw and %d tries, it does not answer", tries)
		}
	})
}
