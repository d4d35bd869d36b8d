package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// withEachTrust runs a test with a fleet key, and with certificates.
func withEachTrust(t *testing.T, shape leafShape, test func(*testing.T, *leafFleet)) {
	for name, authority := range map[string]*issuer.Authority{"key": nil, "certificates": issuer.New("fleet")} {
		t.Run(name, func(t *testing.T) {
			f := unstartedLeafFleetUnder(t, authority, shape)
			f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
			test(t, f)
		})
	}
}

func TestALeafThatReachesItsHostsOnlyAtItsSeedsComesBackToThem(t *testing.T) {
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 8})
	for i, n := range f.hosts {
		n.Config.Host.Address = f.Address(200 + i)
	}
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	mustHaveBoth := func(when string) {
		for _, n := range f.leaves {
			if status := n.LeafStatus(); !status.Joined || len(status.Holders) < 2 {
				t.Fatalf("%s, %v is held by %v", when, n.ID(), status.Holders)
			}
		}
	}
	cutPower(f.site(0))
	f.RunFor(leaseLasts + 10*time.Second)
	f.start(f.site(0)...)
	f.RunFor(30 * time.Second)
	mustHaveBoth("after a site's return")

	f.start(f.leaves...)
	f.RunFor(5 * time.Second)
	mustHaveBoth("after its restart")

	cutPower(f.site(0))
	f.start(f.leaves...)
	f.RunFor(time.Minute)
	f.start(f.site(0)...)
	f.RunFor(90 * time.Second)
	mustHaveBoth("after the return of a site that it has yet to hear")
}

func TestALeafAsksTheOtherSiteIfOneIsCutOff(t *testing.T) {
	for name, companions := range map[string]int{"alone": 0, "with members": 2} {
		t.Run(name, func(t *testing.T) {
			f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
			rest := f.members[companions:]
			f.sever(slices.Concat(f.site(0), f.members[:companions]), slices.Concat(f.site(1), rest))
			f.RunFor(40 * time.Second)
			for _, n := range slices.Concat(rest, f.leaves[1:]) {
				if answer := f.leaves[0].await(LookupCall(n.ID())); answer.Outcome != search.Found {
					t.Errorf("%v gets %v (%s)", n.ID(), answer.Outcome, answer.Reason)
				}
			}
			cutPower(f.site(1))
			for _, n := range f.members[:companions] {
				if answer := f.leaves[0].await(LookupCall(n.ID())); answer.Outcome != search.Found {
					t.Errorf("with only the cut-off site left, %v gets %v (%s)", n.ID(), answer.Outcome, answer.Reason)
				}
			}
		})
	}
}

func TestLeavesJoinAgainAfterABlackoutThatLeavesMostMembersDark(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	f.RunFor(time.Minute)
	cutPower(slices.Concat(f.members, f.hosts, f.leaves))
	known, newcomer := slices.Clone(f.leaves), f.addLeaf()
	f.start(slices.Concat(f.members[:3], f.hosts, f.leaves)...)
	f.RunFor(time.Minute)
	for _, n := range known {
		if answer := n.await(LookupCall(f.members[1].ID())); answer.Outcome != search.Found {
			t.Errorf("%v gets %v (%s)", n.ID(), answer.Outcome, answer.Reason)
		}
	}

	// The dark members may be running behind a cut, and would deny a leaf that they have never heard of.
	f.start(f.hosts...)
	f.RunFor(5 * time.Minute)
	if newcomer.LeafStatus().Joined || !warns(newcomer, base.WarnPartitioned) {
		t.Errorf("a new leaf has %+v", newcomer.LeafStatus())
	}
	if used := f.monthlyMB([]*Node{newcomer}, 10*time.Minute); used > 35 {
		t.Errorf("it uses %.0f MB a month", used)
	}
	f.start(f.members[3:]...)
	if f.RunFor(2 * time.Minute); !newcomer.LeafStatus().Joined {
		t.Error("it does not join once the members are back")
	}
}

func TestHostsThatRestartKeepTheLeasesOfSlowLeaves(t *testing.T) {
	withEachTrust(t, leafShape{hostsPerSite: 1, leaves: 12}, func(t *testing.T, f *leafFleet) {
		slow, dead := f.leaves[1:4], f.leaves[0]
		f.slowDown(f.leaves[:4])
		f.RunFor(2 * longKeepalive)
		dead.PowerCut()
		diedAt := f.Now()
		f.start(f.hosts...)
		f.RunFor(30 * time.Second)
		for _, n := range slow {
			call := LookupCall(n.ID())
			call.MaxAge = 2 * longKeepalive
			if answer := f.patiently(call); answer.Outcome != search.Found {
				t.Errorf("%v gets %v (%s)", n.ID(), answer.Outcome, answer.Reason)
			}
			if answer := n.await(LookupCall(f.members[1].ID())); answer.Outcome != search.Found {
				t.Errorf("its own request gets %v (%s)", answer.Outcome, answer.Reason)
			}
		}
		call := LookupCall(dead.ID())
		call.MaxAge = f.Now() - diedAt
		if answer := f.patiently(call); answer.Outcome == search.Found {
			t.Error("one that has not run within the max age is found")
		}
		f.RunFor(diedAt + longKeepalive + 15*time.Second - f.Now())
		if answer := f.patiently(LookupCall(dead.ID())); answer.Outcome != search.NotFound {
			t.Errorf("once its lease has lapsed, it gets %v", answer.Outcome)
		}
	})
}

func TestAHostThatReturnsRevivesNoLeafThatHasStoppedMeanwhile(t *testing.T) {
	for name, meanwhile := range map[string]func(*leafFleet){
		"the other site runs":     func(*leafFleet) {},
		"the other site restarts": func(f *leafFleet) { f.start(f.hosts[1]) },
		"the other site is off":   func(f *leafFleet) { cutPower(f.hosts[1:]) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
			stopped := f.leaves[:4]
			f.slowDown(stopped)
			f.RunFor(time.Minute)
			cutPower(f.hosts[:1])
			stop := func() {
				for _, n := range stopped {
					n.Stop()
				}
				f.RunFor(5 * time.Second)
			}
			stop()
			f.start(stopped...)
			f.RunFor(20 * time.Second)
			stop()
			meanwhile(f)
			f.start(f.hosts[0])
			f.RunFor(30 * time.Second)
			for _, n := range stopped {
				call := LookupCall(n.ID())
				call.MaxAge = time.Hour
				answer := f.patiently(call)
				if answer.Outcome == search.Found || answer.Outcome == search.Retry && f.hosts[1].core != nil {
					t.Errorf("%v gets %v", n.ID(), answer.Outcome)
				}
			}
		})
	}
}

// newRestingFleet has leaves with a plan, whose first site has been off for some keep-alives.
func newRestingFleet(t *testing.T, authority *issuer.Authority, wanted time.Duration, monthlyMB float64) *leafFleet {
	plan, _ := leaf.NewPlan(monthlyMB, wanted, false)
	equip := func(n *Node) { n.MakeLeaf(LeafSettings{Keepalive: wanted, Plan: plan}) }
	f := unstartedLeafFleetUnder(t, authority, leafShape{hostsPerSite: 1, leaves: 12, equip: equip})
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	cutPower(f.site(0))
	f.RunFor(2*wanted + time.Minute)
	return f
}

func TestALeafKeepsToItsPlanWhileASiteIsOff(t *testing.T) {
	for wanted, plan := range map[time.Duration]float64{keepalive: 20, 5 * time.Minute: 2} {
		for name, authority := range map[string]*issuer.Authority{"key": nil, "certificates": issuer.New("fleet")} {
			t.Run(wanted.String()+", "+name, func(t *testing.T) {
				f := newRestingFleet(t, authority, wanted, plan)
				if used := f.monthlyMB(f.leaves, 28*wanted); used > plan {
					t.Errorf("a leaf uses %.1f MB a month", used)
				}
			})
		}
	}
}

func TestARestingLeafIsCalledBackToASiteThatReturns(t *testing.T) {
	f := newRestingFleet(t, nil, 5*time.Minute, 2)
	for _, n := range f.leaves {
		n.nat.timeout = 6 * time.Minute
	}
	f.RunFor(20 * time.Minute)
	f.start(f.site(0)...)
	f.RunFor(30 * time.Second)
	cutPower(f.site(1))
	f.mustList(allLeaves, false, f.leaves)
}

func TestLeavesAreBackAtASiteThatWasLongOffThoughTheirFirstTriesAreLost(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	cutPower(f.site(0))
	f.RunFor(45 * time.Minute)
	f.start(f.site(0)...)
	mend := f.Block(f.leaves, f.site(0))
	f.RunFor(18 * time.Second)
	mend()
	f.RunFor(12 * time.Second)
	if status := f.hosts[0].HostStatus(); status.Leases < len(f.leaves) {
		t.Errorf("the host has %d leases", status.Leases)
	}
}

func TestARestingLeafIsNotDeniedIfItsHolderIsLostAsTheOtherSiteReturns(t *testing.T) {
	for name, lose := range map[string]func(*leafFleet){
		"off":     func(f *leafFleet) { cutPower(f.site(1)) },
		"cut off": func(f *leafFleet) { f.sever(f.site(1), slices.Concat(f.site(0), f.members)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newRestingFleet(t, nil, 5*time.Minute, 2)
			f.Degrade(f.leaves, link.Profile{Loss: 0.3})
			lose(f)
			f.start(f.site(0)...)
			f.RunFor(5*time.Minute + 200*time.Second)
			f.scanEach(f.leaves, 3*time.Minute)
		})
	}
}

func TestALeafWithAPlanStatesItsTermsOnlyAsItStarts(t *testing.T) {
	plan, _ := leaf.NewPlan(20, keepalive, false)
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4, equip: func(n *Node) { n.leaf.Plan = plan }})
	n := f.leaves[0]
	f.start(n)
	f.RunFor(2 * time.Second)
	before := n.LeafStatus().Counters
	f.RunFor(6 * keepalive)
	after := n.LeafStatus().Counters
	if datagrams, bytes := after.SentDatagrams-before.SentDatagrams, after.SentBytes-before.SentBytes; bytes != datagrams*wire.TickBytes {
		t.Errorf("it sends %d bytes in %d datagrams", bytes, datagrams)
	}
}

func TestALinkThatKeepsReturningCostsALeafLittle(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	n := f.leaves[0]
	flapFor := func(period time.Duration) (monthlyMB float64) {
		const gap = 4 * time.Second
		for range period / gap {
			n.control(func() { n.core.(leafCore).Reconnect(n.clock()) })
			monthlyMB += f.monthlyMB(f.leaves[:1], gap) / float64(period/gap)
		}
		return monthlyMB
	}
	flapFor(time.Minute)
	if used := flapFor(30 * time.Minute); used > 18 {
		t.Errorf("it uses %.1f MB a month", used)
	}
	cutPower(f.hosts)
	flapFor(time.Hour)
	if daily := flapFor(30*time.Minute) / 30; daily > 0.8 {
		t.Errorf("with no host, it uses %.2f MB a day", daily)
	}
}

func TestALeafThatIsNotReachedBetweenKeepalivesWarnsThoughItsPortIsKept(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 8})
	n := f.leaves[0]
	askBetweenKeepalives := func(forgets bool) {
		for range 4 {
			before := n.Meter().Datagrams
			f.RunUntil(keepalive, func() bool { return n.Meter().Datagrams > before })
			f.RunFor(10 * time.Second)
			mend := func() {}
			if forgets {
				mend = f.Block(f.hosts, f.leaves[:1])
			}
			call := LookupCall(n.ID())
			call.Timeout = 3 * time.Second
			f.members[0].await(call)
			f.RunFor(5 * time.Second)
			mend()
		}
		f.RunFor(keepalive)
	}
	if askBetweenKeepalives(true); !warns(n, base.WarnShortBinding) {
		t.Error("it does not warn")
	}
	if askBetweenKeepalives(false); warns(n, base.WarnShortBinding) {
		t.Error("it still warns once calls get through")
	}
}

func TestAStrandedLeafLooksItsSeedsUpEverLessOften(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	cutPower(f.hosts)
	f.RunFor(leaseLasts)
	early := f.leaves[0].LeafStatus().NameAge
	f.RunFor(2 * time.Hour)
	if late := f.leaves[0].LeafStatus().NameAge; early > 20*time.Second || late != 15*time.Minute {
		t.Errorf("a name holds for %v at first, and %v in the end", early, late)
	}
}

func TestALeafHasItsAddressThoughOneSiteSeesANAT(t *testing.T) {
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 8})
	for _, n := range f.leaves {
		n.nat.routed = f.hosts[0]
	}
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	mustGive := func(addresses bool) {
		for _, n := range f.leaves {
			if answer := f.patiently(LookupCall(n.ID())); answer.Outcome != search.Found || answer.Gateway.Address.IsValid() != addresses {
				t.Fatalf("%v is %v at %v", n.ID(), answer.Outcome, answer.Gateway.Address)
			}
		}
	}
	mustGive(true)
	for _, n := range f.leaves {
		n.nat.routed = nil
	}
	f.RunFor(3 * keepalive)
	mustGive(false)
}

func TestALeafKeepsItsRunsNumberThroughASleep(t *testing.T) {
	withEachTrust(t, leafShape{hostsPerSite: 1, leaves: 4}, func(t *testing.T, f *leafFleet) {
		n := f.leaves[0]
		before := n.LeafStatus().Run
		n.control(func() { n.core.(leafCore).Renew(n.clock(), [32]byte{1}) })
		f.RunFor(2 * leaseLasts)
		if status := n.LeafStatus(); status.Run != before || len(status.Warnings) > 0 {
			t.Errorf("run %d has become %+v", before, status)
		}
		f.mustList(allLeaves, false, f.leaves)
	})
}

// Each host's first list may name only itself.
func TestLeavesOfTwoNewHostsKeepBothAndTellBothOfTheirGoodbyes(t *testing.T) {
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 100})
	f.must(f.warmUp(f.members))
	f.start(f.hosts...)
	for batch := range slices.Chunk(f.leaves, 5) {
		f.start(batch...)
		f.RunFor(200 * time.Millisecond)
	}
	for range 350 {
		f.RunFor(100 * time.Millisecond)
		for _, n := range f.leaves {
			if n.LeafStatus().Joined {
				n.Stop()
			}
		}
	}
	for _, n := range f.hosts {
		if leases := n.HostStatus().Leases; leases > 0 {
			t.Errorf("%v has %d leases", n.ID(), leases)
		}
	}
}
