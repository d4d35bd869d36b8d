package detector_test

import (
	"net/netip"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAGoodbyeIsRepeatedToThoseWhoStillHoldItsSender(t *testing.T) {
	o := newObserver(t)
	holder, accuser := o.Table.Neighbors[3], coretest.Peer(999)
	left := holder.ID%100*6 + 1
	told := func() []netip.AddrPort {
		o.sent = nil
		o.Detector.Canvass(left)
		o.Detector.OnSuspect(o.sender(accuser), &wire.Suspect{IDs: []skipplus.ID{left}})
		o.run(1000 * ms)
		return o.receivers(with("Goodbye"))
	}
	o.Detector.Helpers.NoteGoodbye(wire.Goodbye{ID: left, Boot: 1, Onward: true})
	o.Detector.Audit()
	if to := told(); !slices.Contains(to, holder.Address) || !slices.Contains(to, accuser.Address) || len(o.receivers(with("Goodbye", "Onward"))) > 0 {
		t.Errorf("it was repeated to %v", to)
	}
	o.Detector.Helpers.NoteGoodbye(wire.Goodbye{ID: 998, Boot: 1})
	if o.Detector.Audit(); len(told()) > 0 {
		t.Error("it is kept beside newer ones")
	}
}
