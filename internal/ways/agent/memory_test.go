package agent

import (
	"testing"
	"time"
)

func TestAChargeThatIsNotUsedYetHidesNoneOfTheGatewaysMemory(t *testing.T) {
	const gateway, batch = 30 << 20, 11 << 20
	var own ownMemory
	now := time.Now()
	own.update(now, gateway, 0, false)
	if own.update(now.Add(time.Second), gateway, batch, false); own.bytes != gateway-shrinkPerSecond {
		t.Errorf("beside a batch, it holds %d", own.bytes)
	}
	if own.update(now.Add(2*time.Second), 1<<20, 0, false); own.bytes != 1<<20 {
		t.Errorf("once its watch has ended, it holds %d", own.bytes)
	}
}

func TestAChargeHidesNoneOfARecordThatIsReadMeanwhile(t *testing.T) {
	const record, batch = 12 << 20, 6 << 20
	var own ownMemory
	now := time.Now()
	own.update(now, 1<<20, 0, true)
	if own.update(now.Add(time.Second), record, batch, false); own.bytes != record {
		t.Errorf("beside a batch, it holds %d", own.bytes)
	}
}

func TestOnlyClientsRaiseABusyAgentsLimit(t *testing.T) {
	for _, c := range []struct{ used, own, want int64 }{{3, 3, 42}, {15, 12, 42}, {30, 30, 42}, {23, 3, 114}, {200, 3, 336}} {
		if got := collectBy(c.used<<20, c.own<<20, 0, maxScale*softLimitBytes) >> 20; got != c.want {
			t.Errorf("%+v: got %d MiB", c, got)
		}
	}
}

func TestALoadThatMakesMuchGarbageGetsRoomForIt(t *testing.T) {
	const own = 70 << 20
	var allocated allocation
	now, bytes := time.Now(), uint64(1<<30)
	for _, step := range []struct{ mibPerSecond, wantMiB int64 }{{0, 81}, {60, 201}, {500, 336}, {1, 83}} {
		now, bytes = now.Add(time.Second), bytes+uint64(step.mibPerSecond<<20)
		if got := collectBy(own, own, allocated.garbage(now, bytes), maxScale*softLimitBytes) >> 20; got != step.wantMiB {
			t.Errorf("%+v: got %d MiB", step, got)
		}
	}
}
