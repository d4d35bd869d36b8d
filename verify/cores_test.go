//go:build linux

package main

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyUsableCoresCount(t *testing.T) {
	const stat = "cpu  1 9 9 9 9 9 9 9 9 9\ncpu0 1 1 1 50 0 0 0 0 0 0\ncpu1 10 20 30 5 1 0 2 3 0 0\nintr 1 2 3 4 5 6 7 8 9\n"
	var usable unix.CPUSet
	usable.Set(1)
	if got, want := readTicks(stat, &usable), (ticks{idle: 6, stolen: 3, all: 71}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestALoadedMachineCastsDoubtOnlyOnTiming(t *testing.T) {
	rec := &record{CoresFull: []span{seconds(50, 51)}}
	for v, want := range map[violation]bool{{"P1 late", 49 * time.Second, ""}: true, {"P1 late", time.Minute, ""}: false, {"P1", 50 * time.Second, ""}: false} {
		if rec.inDoubt(v) != want {
			t.Errorf("%v: want in doubt %t", v, want)
		}
	}
}
