package pacer

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestStrainIsTheShareOfBusyReportsAndFadesWithoutAny(t *testing.T) {
	p := newPacer(1, func(netip.AddrPort, []byte) {})
	for i := range 1000 {
		p.self.SetClock(p.self.Now + 2*ms)
		p.HearReport(skipplus.ID(i), i%2 == 0)
	}
	if math.Abs(p.Strain()-0.5) > 0.05 || p.Afford(1) {
		t.Errorf("half were busy: the strain is %.2f, and copies are afforded: %t", p.Strain(), p.Afford(1))
	}
	if p.self.SetClock(p.self.Now + 5*time.Second); p.Queueing() > ms || !p.Afford(1) {
		t.Errorf("5 s later, answers get %v more", p.Queueing())
	}
}

func TestOneBusyGatewayIsNoStrain(t *testing.T) {
	p := newPacer(1, func(netip.AddrPort, []byte) {})
	for range 1000 {
		p.HearReport(2, true)
	}
	if p.Strain() >= slightStrain {
		t.Errorf("the strain is %.2f", p.Strain())
	}
}

func TestALongLagCountsAsBusyOnceItRecurs(t *testing.T) {
	p := newPacer(1, func(netip.AddrPort, []byte) {})
	for _, want := range []bool{false, true} {
		p.self.SetClock(p.self.Now + time.Second)
		if p.self.NoteLag(2 * busyLag); p.Busy() != want {
			t.Errorf("busy is %t", !want)
		}
	}
}
