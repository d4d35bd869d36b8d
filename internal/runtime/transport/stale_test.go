package transport_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// restsOf knocks on a seed every 2 s for 20 minutes, and returns the silences that resulted.
func restsOf(t *testing.T, answersFresh, answersOwn bool) (rests []time.Duration) {
	local := netip.MustParseAddr("127.0.0.1")
	seed, err := transport.Listen(netip.AddrPortFrom(local, 0))
	if err != nil {
		t.Fatal(err)
	}
	defer seed.Close()
	flows, sentAt := transport.NewStaleFlows(0), time.Duration(0)
	defer flows.Close()
	for now := time.Duration(0); now < 20*time.Minute; now += 2 * time.Second {
		if flows.Passes(now, seed.Address()) {
			if now-sentAt > 2*time.Second {
				rests = append(rests, now-sentAt)
			}
			sentAt = now
		}
		if answersOwn {
			flows.Heard(seed.Address())
		}
		if !flows.TrialOver(now) {
			continue
		}
		_, fresh, _ := flows.Next(now, local, []netip.AddrPort{seed.Address()})
		if fresh != nil && answersFresh {
			_ = seed.Send(fresh.Address(), []byte("answer"))
			time.Sleep(10 * time.Millisecond)
		}
	}
	return rests
}

func TestASeedIsLeftAloneOnlyIfItAnswersAFreshPortAndNotTheGatewaysOwn(t *testing.T) {
	rests := restsOf(t, true, false)
	if len(rests) < 2 || slices.Min(rests) != 40*time.Second || slices.Max(rests) != 80*time.Second {
		t.Errorf("a stale translation gets the rests %v", rests)
	}
	if dead, living := restsOf(t, false, false), restsOf(t, true, true); dead != nil || living != nil {
		t.Errorf("a dead seed gets the rests %v, and one that answers %v", dead, living)
	}
}
