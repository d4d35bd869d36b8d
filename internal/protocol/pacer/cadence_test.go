package pacer

import (
	"math"
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// arrive has a gateway with a fast link and late echoes receive so many packets. gap is the time before one that takes so long on the air.
func arrive(count int, rate float64, gap func(*rand.Rand, base.Time) base.Time) *Pacer {
	const stallEvery, stall = 300 * ms, 40 * ms
	p, random := onFastLink(MaxRate, fieldTrip), rand.New(rand.NewPCG(1, 2))
	p.hearEchoes(2, rate, fieldTrip+2*queueDepth)
	for at := p.self.Now; count > 0 && !p.Slowed(); count-- {
		bytes := 70 + random.IntN(60)
		at += gap(random, airTime(bytes, rate))
		p.self.Now = max(at, at.Truncate(stallEvery)+stall)
		p.MeterInbound(bytes - packetOverhead)
	}
	return p
}

func TestAFullDownlinkShowsItsRateThroughStalls(t *testing.T) {
	for _, rate := range []float64{8000, 16_000, 32_000} {
		p := arrive(2*cadencePackets, rate, func(_ *rand.Rand, onAir base.Time) base.Time { return onAir })
		if got := float64(p.Gauge().Measured()); math.Abs(got-rate) > rate/20 {
			t.Errorf("%v bytes a second were read as %v", rate, got)
		}
	}
}

func TestPacketsThatComeAtRandomShowNoRate(t *testing.T) {
	atRandom := func(random *rand.Rand, mean base.Time) base.Time {
		return base.Time(random.ExpFloat64() * float64(mean))
	}
	if p := arrive(200_000, 16_000, atRandom); p.Slowed() {
		t.Errorf("after %v it has %+v", p.self.Now, p.Link())
	}
}

func TestAFastLinkNeedsTwoReadingsBelowWhatArrives(t *testing.T) {
	const low, arriving = 5000, 17_000
	c := &onFastLink(MaxRate, fieldTrip).capacity
	if c.doubts(low, low) || !c.doubts(low, arriving) || c.doubts(low, arriving) {
		t.Error("it must doubt just the first that arrivals contradict")
	}
}

func TestACadenceKeepsItsOrderHoweverManyPacketsCome(t *testing.T) {
	const bytes, gap, rate = 80, 10 * ms, 8000
	var c cadence
	for i := range base.Time(1000) {
		if c.note(i*gap, bytes); i >= cadencePackets && math.Abs(c.rate()-rate) > 1 {
			t.Fatalf("after %d packets it reads %v", i, c.rate())
		}
	}
}
