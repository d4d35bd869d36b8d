package wire_test

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAReportSaysWhereEachOfTheSilentWasHeardAndWhereToTryIt(t *testing.T) {
	tried, other := netip.MustParseAddrPort("10.0.0.1:7470"), netip.MustParseAddrPort("[fd00::2]:7470")
	heard := map[skipplus.ID]netip.AddrPort{1: tried, 2: other}
	sent := wire.Report{Finding: wire.Result}
	silent := []wire.Pointer{{ID: 1, Address: tried}, {ID: 2, Address: tried}, {ID: 3, Address: tried}}
	sent.FillSilent(silent, func(id skipplus.ID) netip.AddrPort { return heard[id] }, wire.PackedBytes)
	message, _, err := new(wire.Decoder).Next(new(wire.Encoder).Append(nil, &sent))
	if err != nil {
		t.Fatal(err)
	}
	got := message.(*wire.Report)
	for i, gateway := range silent {
		if got.Silent[i] != gateway || got.LastHeard(gateway.ID) != heard[gateway.ID] {
			t.Errorf("%v came as %v, last heard at %v", gateway, got.Silent[i], got.LastHeard(gateway.ID))
		}
	}
}
