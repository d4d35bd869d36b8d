package leaf

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestAPlanReservesKeepalivesFirst(t *testing.T) {
	plan, err := NewPlan(50, DefaultKeepalive, false)
	if err != nil || plan.Reserved > 18.5e6 || plan.Reserved < 18e6 {
		t.Fatalf("%+v, %v", plan, err)
	}
	if calls := 2 * float64(month/plan.CallEvery); calls*108 > float64(plan.Bytes-plan.Reserved) || calls < 200_000 {
		t.Errorf("the rest pays for %.0f calls", calls)
	}
}

func TestAPlanThatKeepalivesDoNotFitIsAnError(t *testing.T) {
	for _, monthlyMB := range []float64{18, 0, -1, math.NaN()} {
		_, err := NewPlan(monthlyMB, DefaultKeepalive, false)
		if err == nil || !strings.Contains(err.Error(), "need 18.3 MB") {
			t.Errorf("%v MB: %v", monthlyMB, err)
		}
	}
	if _, err := NewPlan(25, DefaultKeepalive, true); err == nil {
		t.Error("IPv6 fits what IPv4 just does")
	}
	if _, err := NewPlan(1.7, 5*time.Minute, false); err != nil {
		t.Error(err)
	}
}
