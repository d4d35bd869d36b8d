package base

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestNoticesKeepToTheirCapAndLapse(t *testing.T) {
	var s Notices
	must := func(after Time, want ...skipplus.ID) {
		t.Helper()
		if got := slices.Collect(s.After(after)); !slices.Equal(got, want) {
			t.Errorf("after %d there are %v, want %v", after, got, want)
		}
	}
	if added := []bool{s.Add(1, 10, 2), s.Add(1, 99, 2), s.Add(2, 20, 2), s.Add(3, 30, 2)}; !slices.Equal(added, []bool{true, false, true, false}) {
		t.Errorf("added %v", added)
	}
	must(10, 2)
	s.Renew(2, 5, 2)
	s.Renew(1, 40, 2)
	must(10, 1, 2)
	s.Renew(3, 30, 2)
	must(0, 2, 3)
	s.Renew(4, Never, 3)
	s.Keep(20, 30)
	must(0, 3)
	s.Drop(3)
	must(0)
}
