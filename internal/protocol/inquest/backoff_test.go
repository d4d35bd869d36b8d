package inquest

import (
	"testing"
	"time"
)

func TestAJoinerThatGetsNoAnswerAsksLessAndLessOften(t *testing.T) {
	f := newFixture(600)
	f.script[own] = nil
	f.run(time.Minute)
	f.asked = nil
	if f.run(time.Minute); len(f.asked) == 0 || len(f.asked) > 30 {
		t.Errorf("it asked %d times in its second minute", len(f.asked))
	}
}
