package pacer

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// heavy is a demand that a field link carries and no radio does.
const heavy = 300 * kbit

func jittery(c channel, jitter time.Duration, loss float64) channel {
	c.jitter, c.loss = jitter, loss
	return c
}

// onRigs plays a story on several seeds.
func onRigs(t *testing.T, link channel, story func(t *testing.T, r *rig)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(5) {
		story(t, newRig(seed, link))
	}
}

// mustFollowRate allows for the probing that finds a link that has grown faster. With no pacing, the links here drop over half.
func mustFollowRate(t *testing.T, r *rig) {
	t.Helper()
	r.demand = heavy
	r.run(8 * time.Second)
	if used, dropped := r.measure(20 * time.Second); used < 0.8 || dropped > 0.15 {
		t.Errorf("it uses %.2f of the link, which drops %.2f of what it is given", used, dropped)
	}
}

func mustCarryDemand(t *testing.T, r *rig) {
	t.Helper()
	r.demand = heavy
	r.run(8 * time.Second)
	if used, _ := r.measure(20 * time.Second); used*r.up.rate < 0.85*heavy {
		t.Errorf("it sends %.0f kbit/s of %d", used*r.up.rate/kbit, heavy/kbit)
	}
}

func TestTheRateOfASlowLinkIsFound(t *testing.T) {
	policed := radio(96)
	policed.policed = true
	for name, link := range map[string]channel{
		"radio": radio(128), "part of a channel": radio(30), "policer": policed,
		"jitter": jittery(radio(96), 150*ms, 0.025), "worst jitter": jittery(radio(64), 250*ms, 0.05),
	} {
		t.Run(name, func(t *testing.T) { onRigs(t, link, mustFollowRate) })
	}
}

func TestJitterAndNoiseAreNoQueue(t *testing.T) {
	for name, link := range map[string]channel{"jitter": jittery(radio(1000), 250*ms, 0.05), "noise": jittery(radio(1000), 15*ms, 0.3)} {
		t.Run(name, func(t *testing.T) { onRigs(t, link, mustCarryDemand) })
	}
}

func TestALongerPathIsNoQueue(t *testing.T) {
	onRigs(t, radio(1000), func(t *testing.T, r *rig) {
		for _, c := range []*channel{&r.up, &r.down} {
			c.delay, c.loss = c.delay+300*ms, 0.1
		}
		mustCarryDemand(t, r)
	})
}

func TestTheRateIsFollowedDownAndUp(t *testing.T) {
	onRigs(t, radio(1000), func(t *testing.T, r *rig) {
		r.answered = true
		mustCarryDemand(t, r)
		r.up.rate = 128 * kbit
		mustFollowRate(t, r)
		r.up.rate = 1000 * kbit
		mustCarryDemand(t, r)
	})
}

func TestADeepBufferSlowsTheSenderBeforeItDrops(t *testing.T) {
	deep := radio(96)
	deep.depth = time.Minute
	onRigs(t, deep, func(t *testing.T, r *rig) {
		r.demand = heavy
		if r.run(4 * time.Second); r.Link().Rate > 2*deep.rate {
			t.Errorf("%+v", r.Link())
		}
	})
}

func TestAFloodedDownlinkIsPressure(t *testing.T) {
	onRigs(t, radio(128), func(t *testing.T, r *rig) {
		if link := r.Link(); link.Pressure > 0.1 || r.State() != Clear {
			t.Errorf("idle: %+v", link)
		}
		r.flood = heavy
		r.run(5 * time.Second)
		if link := r.Link(); link.Pressure < 0.8 || link.Rate > r.down.rate || link.Rate < r.down.rate/2 || r.State() == Clear {
			t.Errorf("flooded: %+v", link)
		}
	})
}

func TestAStarvedProcessIsNoSlowLink(t *testing.T) {
	onRigs(t, radio(1000), func(t *testing.T, r *rig) {
		r.flood, r.down.jitter = heavy, 400*ms
		for range 20 {
			r.self.Lag = 350 * ms
			r.WokeLate(350 * ms)
			r.run(time.Second / 2)
		}
		if r.Link().Rate < heavy {
			t.Errorf("%+v", r.Link())
		}
	})
}

// junked returns a gateway whose estimates, and those of its edges, are junk.
func junked(seed uint64, link channel) *rig {
	r := newRig(seed, link)
	s := coretest.Scrambler(seed, r.self.Now)
	s.Scramble(r.Pacer)
	for _, n := range r.peers {
		s.Scramble(&n.near)
	}
	r.ForgetJunk()
	return r
}

// Lookups have to be right again 30 s after planted junk.
func TestJunkThatUnderratesALinkIsRefutedByLoad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := junked(seed, radio(1000))
		r.demand = heavy
		for range 3 {
			r.run(8 * time.Second)
			r.Audit()
		}
		mustCarryDemand(t, r)
	}
}

func TestJunkDoesNotHideASlowLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := junked(seed, radio(128))
		for range 3 {
			r.run(8 * time.Second)
			r.Audit()
		}
		mustFollowRate(t, r)
	}
}

func TestAFadeIsNoSlowLink(t *testing.T) {
	onRigs(t, radio(1000), func(t *testing.T, r *rig) {
		r.demand, r.up.loss, r.down.loss = heavy, 1, 1
		for _, n := range r.peers {
			n.probeAt = r.self.Now
		}
		r.run(1500 * ms)
		r.up.loss, r.down.loss = 0.02, 0.02
		if r.run(time.Second); r.Slowed() {
			t.Errorf("%+v", r.Link())
		}
	})
}

// The others on a crowded channel cause most of a gateway's loss, so sending less hardly lessens it.
func TestAJammedChannelIsLeftToClear(t *testing.T) {
	onRigs(t, radio(200), func(t *testing.T, r *rig) {
		r.demand, r.others = heavy, 2*r.up.rate
		r.run(15 * time.Second)
		if rate := r.Link().Rate; rate > 40*kbit || !r.Fragile() {
			t.Errorf("jammed, it plans with %.0f kbit/s", rate/kbit)
		}
		r.demand, r.others = 0, 0
		if r.run(time.Minute); r.State() == Jammed || !r.Fragile() {
			t.Errorf("a quiet minute later: state %v, fragile %v", r.State(), r.Fragile())
		}
		r.demand, r.up.rate = heavy, 1000*kbit
		r.run(30 * time.Second)
		if mustCarryDemand(t, r); r.Fragile() {
			t.Error("it is fragile on a link that has carried all its demand")
		}
	})
}

func TestWeatherIsNoJam(t *testing.T) {
	weather := jittery(radio(1000), 250*ms, 0.1)
	weather.delay = 200 * ms
	onRigs(t, weather, func(t *testing.T, r *rig) {
		r.demand = 50 * kbit
		for range 60 {
			if r.run(time.Second); r.Narrow() {
				t.Fatalf("%+v", r.Link())
			}
		}
	})
}

// One try in three is what bad weather loses, and what a channel loses that is only a little too full.
func TestTheSameLossIsAJamOnlyAmongFragileNeighbors(t *testing.T) {
	for _, fragile := range []bool{false, true} {
		p := newPacer(1, nil)
		p.self.Joined, p.jam.points, p.jam.ceiling, p.jam.cutAt, p.self.Now = true, 0, 8500, 0, jamLasts
		for echo := range 60 {
			p.self.Now += 100 * ms
			p.sent.Add(p.self.Now, 800)
			p.ReadSync(new(Edge), &wire.Sync{Neighbor: true, Fragile: fragile})
			p.ObserveEcho(&base.Challenge{FirstAt: p.self.Now}, uint8(echo%2), 500*ms, 90*ms)
		}
		if (p.State() == Jammed) != fragile {
			t.Errorf("neighbors fragile: %v; %+v", fragile, p.jam)
		}
	}
}

// A seed that thousands call has a full downlink. It owes them answers, and its uplink is free.
func TestAFullDownlinkDoesNotSlowTheUplink(t *testing.T) {
	for name, flood := range map[string]float64{"just full": 1100 * kbit, "overrun": 1500 * kbit, "far overrun": 4000 * kbit} {
		t.Run(name, func(t *testing.T) {
			onRigs(t, radio(1000), func(t *testing.T, r *rig) {
				r.flood, r.demand = flood, heavy/2
				for second := range 20 {
					if r.run(time.Second); r.Slowed() {
						t.Fatalf("after %d s: %+v", second, r.Link())
					}
				}
			})
		})
	}
}

func TestAnIdleLinkIsMeasuredWithAFewTrains(t *testing.T) {
	for _, rate := range []float64{40, 64, 128, 256, 1000} {
		for seed := range uint64(5) {
			r := newRig(seed, jittery(radio(rate), 100*ms, 0.02))
			r.run(time.Minute)
			most := 5
			if !r.Slowed() {
				most = 1
			}
			if share := r.capacity.rate() / r.up.rate; share < sameShare || share > 1.2 || r.trains > most {
				t.Errorf("%d trains show %.2f of %.0f kbit/s", r.trains, share, rate)
			}
		}
	}
}

func TestAStatedRateIsKeptToAndNeverMeasured(t *testing.T) {
	onRigs(t, radio(1000), func(t *testing.T, r *rig) {
		r.up.rate, r.trains = 500*kbit, 0
		r.Gauge().SetRate(500*kbit, 0)
		r.demand = 2 * r.up.rate
		if used, dropped := r.measure(10 * time.Second); used < 0.4 || dropped > 0 || r.trains > 0 || r.Link().Rate != usedShare*r.up.rate {
			t.Errorf("it uses %.2f of the link, which drops %.2f, after %d trains: %+v", used, dropped, r.trains, r.Link())
		}
	})
}

func TestAnIdleLinkKeepsItsRateAndSendsNoMoreTrains(t *testing.T) {
	onRigs(t, jittery(radio(64), 100*ms, 0.05), func(t *testing.T, r *rig) {
		rate, trains := r.capacity.rate(), r.trains
		if r.run(3 * time.Minute); r.capacity.rate() != rate || r.trains > trains {
			t.Errorf("%d more trains, and the rate went from %.0f to %.0f", r.trains-trains, rate, r.capacity.rate())
		}
	})
}
