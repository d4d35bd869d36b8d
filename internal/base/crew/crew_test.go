package crew

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACrewWithNoWorkGoesHome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(t.Context().Done())
		for range maxIdle {
			c.Start(func() { time.Sleep(time.Second) })
		}
		time.Sleep(2 * time.Second)
		waiting := c.idle.Load()
		if time.Sleep(2 * longestIdle); waiting != maxIdle || c.idle.Load() != 0 {
			t.Errorf("%d waited, and %d still do", waiting, c.idle.Load())
		}
	})
}
