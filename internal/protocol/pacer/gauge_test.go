package pacer

import (
	"testing"
	"time"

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

func TestAFloodedDownlinkIsPressureAndLeavesTheUplinkAlone(t *testing.T) {
	onRigs(t, radio(128), func(t *testing.T, r *rig) {
		if link := r.Link(); link.Pressure > 0.1 || r.OnSlowLink() || r.Capacity() != float64(r.Budget()) {
			t.Errorf("idle: %+v", link)
		}
		r.flood = heavy
		r.run(5 * time.Second)
		if link := r.Link(); link.Pressure < 0.8 || link.Rate > r.down.rate || link.Rate < r.down.rate/2 || !r.OnSlowLink() || r.Slowed() {
			t.Errorf("flooded: %+v, uplink slowed: %v", link, r.Slowed())
		}
	})
}

func TestAStarvedProcessIsNoSlowLink(t *testing.T) {
	onRigs(t, radio(1000), func(t *testing.T, r *rig) {
		r.flood, r.down.jitter = heavy, 400*ms
		for range 20 {
			r.WokeLate(350 * ms)
			r.run(time.Second / 2)
		}
		if r.Link().Rate < heavy || !r.Distrusted() {
			t.Errorf("%+v", r.Link())
		}
	})
}

// Lookups have to be right again 30 s after planted junk. A false belief in a slow link needs load to be
// refuted. Junk offsets need a quiet spell, without which a queue that was there all along passes for noise.
func TestEstimatesRecoverFromJunk(t *testing.T) {
	for name, c := range map[string]struct {
		link   channel
		demand float64
		must   func(*testing.T, *rig)
	}{"fast": {radio(1000), heavy, mustCarryDemand}, "slow": {radio(128), 0, mustFollowRate}} {
		t.Run(name, func(t *testing.T) {
			onRigs(t, c.link, func(t *testing.T, r *rig) {
				s := coretest.Scrambler(r.random.Uint64(), r.self.Now)
				r.Scramble(s)
				for _, n := range r.peers {
					n.near.Scramble(s)
				}
				r.ForgetJunk()
				r.demand = c.demand
				for range 3 {
					r.run(8 * time.Second)
					r.Audit()
				}
				c.must(t, r)
			})
		})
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
func TestAJammedUplinkIsLeftToClear(t *testing.T) {
	onRigs(t, radio(1000), func(t *testing.T, r *rig) {
		r.demand, r.up.loss = heavy, 0.9
		for range 100 {
			n := r.peers[r.random.IntN(4)]
			n.probeAt = min(n.probeAt, r.self.Now)
			r.ReadSync(&n.near, &wire.Sync{Neighbor: true, Tally: n.Tally(&n.far)}, false)
			r.run(100 * ms)
		}
		if rate := r.Link().Rate; rate > 40*kbit {
			t.Errorf("jammed, it plans with %.0f kbit/s", rate/kbit)
		}
		r.up.loss = 0.02
		r.run(15 * time.Second)
		mustCarryDemand(t, r)
	})
}

// A gateway that holds itself to such a rate may get no probe through its own gate, and so no reading.
func TestARateBelowThePromisedOneLapsesWithoutLoss(t *testing.T) {
	r := newRig(1, radio(1000))
	r.gauge.up.limit(slowestLink)
	r.gauge.down.limit(slowestLink)
	for range 3 {
		r.self.Now += lease
		r.MeterInbound(SmallPacket)
	}
	if rate := r.Link().Rate; rate < usedShare*promisedLink {
		t.Errorf("it plans with %.0f kbit/s", rate/kbit)
	}
}
