package base

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestLagRisesAtOnceAndIsRememberedAndWarnedOfWhenItRecurs(t *testing.T) {
	s := NewSelf(0, 1, "", DefaultRound, DefaultBudget, rand.NewPCG(1, 2), nil)
	for _, step := range []struct {
		what              string
		at, late, want    Time
		lagging, warnedOf bool
	}{
		{"noise", time.Second, 20 * time.Millisecond, 0, false, false},
		{"one pause", 2 * time.Second, time.Second, time.Second, true, false},
		{"another datagram of that pause", 2 * time.Second, 900 * time.Millisecond, time.Second, true, false},
		{"a prompt turn", 2500 * time.Millisecond, 0, time.Second / 2, true, false},
		{"the pause forgotten", 5 * time.Second, 0, 0, false, false},
		{"late again", 5500 * time.Millisecond, time.Second, time.Second, true, true},
		{"a prompt turn after that", 7500 * time.Millisecond, 0, time.Second / 2, true, true},
		{"long after", time.Minute, 0, 0, false, false},
		{"an outage", time.Hour, 10 * time.Minute, MaxLag, true, false},
	} {
		s.SetClock(step.at)
		s.NoteLag(step.late)
		if s.Lag != step.want || s.Lagging() != step.lagging || s.Warns(WarnShortOfCPU) != step.warnedOf {
			t.Errorf("%s: lag %v, lagging %t, warned of %t", step.what, s.Lag, s.Lagging(), s.Warns(WarnShortOfCPU))
		}
	}
}

func TestAPeriodFromJunkIsJitteredToNothing(t *testing.T) {
	s := NewSelf(0, 1, "", DefaultRound, DefaultBudget, rand.NewPCG(1, 2), nil)
	if got := s.Jitter(LongAgo); got != 0 {
		t.Errorf("got %v", got)
	}
}
