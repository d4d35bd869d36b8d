package census

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

type marked struct {
	Mark
	unstable bool
	reached  int
	clear    bool
	counts   int
}

func (m *marked) Reach() Reach {
	m.counts++
	return Reach{Now: m.reached, Before: 100}
}

func (m *marked) Clear() bool       { return m.clear }
func (m *marked) Stable() bool      { return !m.unstable }
func (m *marked) Placed() bool      { return false }
func (m *marked) Link() safety.Link { return safety.Link{} }

// healed returns a gateway whose count has just come back.
func healed(joined bool) *marked {
	self, m := &base.Self{Joined: joined, Round: base.DefaultRound}, &marked{}
	m.Mark = NewMark(self, m, m)
	self.Counters.NeighborChanges++
	m.Advance()
	m.reached = 100
	return m
}

func (m *marked) after(period time.Duration) bool {
	for end := m.self.Now + period; m.self.Now < end; m.Advance() {
		m.self.Now += m.self.Round
	}
	return m.Since(m.self.Now)
}

func TestAMarkEndsOnlyOnceRepairHasRested(t *testing.T) {
	rest, longest := safety.Link{}.Repair(), safety.Link{}.LongestHeal()
	check := func(when string, got, want bool) {
		t.Helper()
		if got != want {
			t.Errorf("%s, marked is %v", when, got)
		}
	}
	check("at a start", healed(false).after(0), false)

	check("though nobody has asked", healed(true).after(rest+time.Second), false)

	m := healed(true)
	check("as the count comes back", m.after(rest-time.Second), true)
	began := m.self.Now
	check("after a rest", m.after(2*time.Second), false)
	check("for a request from before that", m.Since(began), true)
	m.self.Counters.NeighborChanges++
	check("when a neighbor changes", m.after(rest-time.Second), true)
	check("after another rest", m.after(2*time.Second), false)

	m = healed(true)
	m.reached = 60
	check("while many are still missing", m.after(longest-time.Second), true)

	m = healed(true)
	m.unstable = true
	check("while repair goes on", m.after(longest-time.Second), true)
	check("if it never ends", m.after(2*time.Second), false)
}

func TestAScrambledMarkClears(t *testing.T) {
	m := healed(true)
	for seed := range uint64(200) {
		coretest.Scrambler(seed, time.Hour).Scramble(&m.Mark)
		if later := *m; later.after(safety.Link{}.LongestHeal() + time.Second) {
			t.Errorf("it stays: %+v", later.Mark)
		}
	}
}

func TestAMarkOnAnothersWordEndsOnceRepairRests(t *testing.T) {
	m := healed(false)
	m.reached = 55
	if m.Told(); m.after(10 * time.Second) {
		t.Error("a majority keeps the mark for good")
	}
}

func TestAMarkOnAnothersWordLastsWhileTheCountMayStillFall(t *testing.T) {
	m := healed(false)
	m.unstable = true
	if m.reached = 55; m.after(time.Minute) {
		t.Error("it is marked before any word")
	}
	if m.Told(); !m.after(time.Minute) || m.CutOff() {
		t.Error("it has lost the mark, or passes it on")
	}
	m.reached, m.unstable = 70, false
	if m.after(time.Second); m.after(time.Minute) {
		t.Error("it is marked though its count is back")
	}
	if m.reached, m.unstable = 55, true; m.after(time.Minute) {
		t.Error("the word holds for a later fall")
	}
}

func TestACountThatDipsInAStormMarksOnlyUntilRepairRests(t *testing.T) {
	for lasts, stays := range map[time.Duration]bool{time.Second: false, 2 * safety.Verdict: true} {
		m := healed(true)
		m.after(time.Minute)
		if m.reached = 48; !m.after(0) || !m.after(lasts) {
			t.Error("it is not marked under half")
		}
		if m.reached = 58; m.after(safety.Link{}.Repair()+time.Second) != stays {
			t.Errorf("after %v under half, marked is %v", lasts, !stays)
		}
	}
}

func TestWhileTheLastCountIsClearOnlyAnAnswerTakesAnother(t *testing.T) {
	self, m := &base.Self{Joined: true, Round: base.DefaultRound}, &marked{clear: true, reached: 10}
	m.Mark = NewMark(self, m, m)
	self.Counters.NeighborChanges++
	if dueAt := m.Advance(); m.counts > 0 || dueAt > self.Now+clearFor {
		t.Errorf("it has counted %d times, and looks again at %v", m.counts, dueAt)
	}
	if !m.CutOff() {
		t.Error("an answer goes by the last count")
	}
}
