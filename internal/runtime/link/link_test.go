package link

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

func seeded() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func TestPerfectLinkChangesNothing(t *testing.T) {
	var l Link
	if at, ok := l.Out(time.Second, 1200, nil); !ok || at != time.Second {
		t.Fatalf("got %v, %v", at, ok)
	}
}

func TestBurstQueuesAtTheRateAndTheTailIsDropped(t *testing.T) {
	l := Link{Profile: Profile{KbitS: 1000, DelayMs: 20}}
	// 1,250 bytes take 10 ms, so the 21st packet waits exactly 200 ms.
	for i := 1; i <= 30; i++ {
		at, ok := l.Out(0, 1250, nil)
		if want := time.Duration(20+10*i) * time.Millisecond; ok != (i <= 21) || ok && at != want {
			t.Fatalf("packet %d: got %v, %v", i, at, ok)
		}
	}
	if at, ok := l.In(0, 1250, nil); !ok || at != 30*time.Millisecond {
		t.Errorf("a full uplink held back the downlink: %v, %v", at, ok)
	}
	if at, ok := l.Out(time.Second, 1250, nil); !ok || at != 1030*time.Millisecond {
		t.Errorf("the queue did not drain: %v, %v", at, ok)
	}
}

func TestLossAndJitterFollowTheProfile(t *testing.T) {
	const packets = 100_000
	l, random := Link{Profile: Profile{DelayMs: 20, JitterMs: 5, Loss: 0.1}}, seeded()
	passed, total := 0, time.Duration(0)
	for range packets {
		if at, ok := l.In(0, 100, random); ok {
			if at < 20*time.Millisecond || at > 25*time.Millisecond {
				t.Fatalf("delay %v", at)
			}
			passed, total = passed+1, total+at
		}
	}
	meanMs := total.Seconds() * 1000 / float64(passed)
	if math.Abs(float64(passed)/packets-0.9) > 0.005 || math.Abs(meanMs-22.5) > 0.05 {
		t.Errorf("%d passed, with a mean delay of %.2f ms", passed, meanMs)
	}
}

func TestDegradedAddsAndKeepsTheRate(t *testing.T) {
	got := Profile{20, 5, 0.5, 1000, 0, 0}.Degraded(Profile{300, 1, 0.7, 0, 0, 576}).Degraded(Profile{MTU: 900}).Degraded(Profile{})
	if want := (Profile{320, 6, 1, 1000, 0, 576}); got != want {
		t.Errorf("got %+v", got)
	}
}

func TestValidate(t *testing.T) {
	for _, bad := range []Profile{{DelayMs: -1}, {JitterMs: 1e9}, {Loss: 1.5}, {Loss: math.NaN()}, {KbitS: -1}, {MTU: -1}, {KbitS: 1e-9}} {
		if bad.Validate() == nil {
			t.Errorf("%+v passed", bad)
		}
	}
	if err := (Profile{20, 5, 0.005, 1000, 0, 576}).Validate(); err != nil {
		t.Error(err)
	}
}

func TestPacketBytes(t *testing.T) {
	v4, v6 := PacketBytes(netip.MustParseAddrPort("127.0.0.1:1"), 100), PacketBytes(netip.MustParseAddrPort("[::1]:1"), 100)
	if v4 != 128 || v6 != 148 {
		t.Errorf("got %d and %d", v4, v6)
	}
}

func TestPacketsOverTheMTUVanishBothWays(t *testing.T) {
	l := Link{Profile: Profile{MTU: 576}}
	for bytes, want := range map[int]bool{576: true, 577: false} {
		_, out := l.Out(0, bytes, nil)
		if _, in := l.In(0, bytes, nil); out != want || in != want {
			t.Errorf("%d bytes: out %t, in %t", bytes, out, in)
		}
	}
}

func TestSharingLinksWaitForOneAnother(t *testing.T) {
	first := Link{Profile: Profile{KbitS: 1000}, Shared: new(Queues)}
	second := first
	first.Out(0, 1250, nil)
	if at, ok := second.Out(0, 1250, nil); !ok || at != 20*time.Millisecond {
		t.Errorf("got %v, %v", at, ok)
	}
}

func TestAFaultCanNarrowALinkAndDeepenItsQueue(t *testing.T) {
	l := Link{Profile: Profile{KbitS: 1000}.Degraded(Profile{KbitS: 64, QueueMs: 5000}).Degraded(Profile{KbitS: 128})}
	// 800 bytes take 100 ms, so the 51st packet waits exactly 5 s.
	for i := 1; i <= 60; i++ {
		if at, ok := l.Out(0, 800, nil); ok != (i <= 51) || ok && at != time.Duration(i)*100*time.Millisecond {
			t.Fatalf("packet %d: got %v, %v", i, at, ok)
		}
	}
}
