package base

import (
	"testing"
	"time"
)

func TestAShareFollowsTheRunTimeAndFallsAtOnceInAPause(t *testing.T) {
	const turn = 50 * time.Millisecond
	var p Processor
	var now, ran Time
	for range 100 {
		now, ran = now+turn, ran+turn/2
		p.Note(now, ran)
	}
	if p.Share() < 0.45 || p.Share() > 0.5 {
		t.Errorf("half a core reads as %v", p.Share())
	}
	if p.Note(now+shareMemory, ran); p.Share() > 0.001 {
		t.Errorf("after a pause it reads as %v", p.Share())
	}
}
