package recorder

import (
	"testing"
	"time"
)

func TestEndlessSightingsAreSavedOftenWhileCutOff(t *testing.T) {
	var s sightingSaves
	inTheSecondHour := 0
	for now := firstSightingPause; now <= 2*time.Hour; now += firstSightingPause {
		if s.maySave(now, true) && now > time.Hour {
			inTheSecondHour++
		}
	}
	if inTheSecondHour != 300 {
		t.Errorf("%d saves an hour", inTheSecondHour)
	}
}
