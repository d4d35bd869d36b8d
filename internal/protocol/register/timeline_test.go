package register_test

import (
	"encoding/binary"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A note has the timeline's name here.
const nameFrom, nameTo = 6, 10

// timelines counts those on which the gateways date a retirement.
func (f fleet) timelines() int {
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

// The leap makes the age too great, as it seems to a witness whose virtual machine was paused.
func TestNoAgeOverrulesTheTimeline(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.addCenter()
		gone := f.Nodes()[0]
		gone.PowerCut()
		parts := f.cutOff(*gateways - 1)
		retired := reverse(parts.near[0], gone.ID())[0]
		leap := &wire.Timeline{Name: binary.BigEndian.Uint32([]byte(retired.Note[nameFrom:])), Reading: uint64(time.Hour / wire.AgeUnit)}
		sealer := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{sim.FleetKey})
		parts.near[0].Inject(f.Address(5000), sealer.Seal(nil, wire.Header{Sender: firstAbsent, Boot: 1}, new(wire.Encoder).Append(nil, leap)))
		parts.near[0].StaysOn = true
		f.restart(parts.near...)
		parts.mustEndWith(retired)
	})
}
