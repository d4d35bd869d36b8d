package pacer

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// lateness gives that of the near scout, and of the far one, if a train has followed them or not.
type lateness func(followed bool) [2]base.Time

func steadily(near, far base.Time) lateness {
	return func(followed bool) (late [2]base.Time) {
		if followed {
			late = [...]base.Time{near, far}
		}
		return late
	}
}

// soundFor idles for a period, and returns how many soundings were made.
func (p *Pacer) soundFor(period base.Time, late lateness) (count int) {
	scout := Scout{netip.MustParseAddrPort("192.0.2.1:7000"), fieldTrip}
	for end := p.self.Now + period; p.self.Now < end; p.self.Now += time.Second {
		if p.Audit(); !p.Gauge().WantsSounding() {
			continue
		}
		for _, followed := range []bool{false, true} {
			p.Gauge().Sound(scout, scout, wire.Sync{})
			sent := p.sounding.scouts
			if followed {
				p.self.Now = p.Gauge().TrainDueAt()
				p.Gauge().BeginTrain()
			}
			for i, by := range late(followed) {
				p.self.Now = sent.leftAt + fieldTrip + by
				p.ReadSync(new(Edge), &wire.Sync{Echo: sent.nonce + uint32(i)*(base.TryMask+1)})
			}
		}
		count++
	}
	return count
}

func TestOnlyANearEchoThatWaitsBehindEachTrainShowsASharedChannel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	jitter := func() base.Time { return base.Time(random.NormFloat64() * float64(20*ms)) }
	for name, c := range map[string]struct {
		late   lateness
		shared bool
	}{
		"a link of its own": {steadily(0, 0), false},
		"half duplex":       {steadily(50*ms, 50*ms), false},
		"jitter":            {func(bool) [2]base.Time { return [...]base.Time{jitter(), jitter()} }, false},
		"a slow neighbor":   {func(bool) [2]base.Time { return [...]base.Time{50 * ms, 0} }, false},
		"a shared channel":  {steadily(30*ms, 0), true},
	} {
		p, count := onFastLink(MaxRate, fieldTrip), 0
		for range 12 {
			if count += p.soundFor(2*time.Hour, c.late); p.Shared() != c.shared {
				t.Fatalf("%s: it has %+v", name, p.Link())
			}
		}
		if count > 10*24 {
			t.Errorf("%s: %d soundings in a day", name, count)
		}
	}
}

func TestALinkThatIsNoLongerSharedLosesItsCeiling(t *testing.T) {
	p := onFastLink(sharedRate, fieldTrip)
	if p.soundFor(2*time.Hour, steadily(0, 0)); p.Narrow() || p.Gauge().Measured() != MaxRate {
		t.Errorf("%+v", p.Link())
	}
}
