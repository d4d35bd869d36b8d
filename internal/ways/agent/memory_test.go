package agent

import (
	"testing"
	"time"
)

func TestAChargeThatIsNotUsedYetHidesNoneOfTheGatewaysMemory(t *testing.T) {
	const gateway, batch = 30 << 20, 11 << 20
	var own ownMemory
	now := time.Now()
	own.update(now, gateway, 0)
	if own.update(now.Add(time.Second), gateway, batch); own.bytes != gateway-shrinkPerSecond {
		t.Errorf("beside a batch, it holds %d", own.bytes)
	}
	if own.update(now.Add(2*time.Second), 1<<20, 0); own.bytes != 1<<20 {
		t.Errorf("once its watch has ended, it holds %d", own.bytes)
	}
}

func TestAWideWatchLeavesABusyAgentLittleGarbage(t *testing.T) {
	for _, c := range []struct{ used, own, least, most int64 }{{3, 3, 15, 15}, {12, 12, 30, 38}, {30, 30, 35, 38}, {23, 3, 115, 115}} {
		if heap := c.used + c.used*int64(garbagePercent(c.used<<20, c.own<<20, 1))/100; heap < c.least || heap > c.most {
			t.Errorf("%+v: the heap grows to %d MiB", c, heap)
		}
	}
}
