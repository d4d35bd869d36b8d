package register_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// timelines counts those on which the gateways date a retirement.
func (f fleet) timelines() int {
	const nameFrom, nameTo = 6, 10
	names, first := map[wire.Note]bool{}, int(f.Now()/time.Millisecond)
	for i, n := range f.Up() {
		names[reverse(n, absent(first+i, 1)...)[0].Note[nameFrom:nameTo]] = true
	}
	return len(names)
}

func TestAFleetComesToOneTimeline(t *testing.T) {
	eachFleet(t, func(f fleet) {
		mustHaveOne := func(when string) {
			if got := f.timelines(); got != 1 {
				t.Errorf("%s there are %d", when, got)
			}
		}
		f.addCenter()
		mustHaveOne("with a center")
		f.blackOut(f.Nodes())
		f.RunFor(healsWithin)
		mustHaveOne("after a black start")
		for _, n := range f.Nodes() {
			n.Scramble([]wire.Pointer{{ID: firstAbsent, Address: f.Address(5000)}})
		}
		f.RunFor(3 * healsWithin)
		mustHaveOne("after junk")
	})
}
