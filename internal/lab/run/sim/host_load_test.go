package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// countSentTo follows the datagrams from one gateway to some others.
func countSentTo(from *Node, to []*Node) (count *int) {
	count, addresses := new(int), addressesOf(to)
	from.OnSend = func(to netip.AddrPort, _ []byte) {
		if slices.Contains(addresses, to) {
			*count++
		}
	}
	return count
}

// askAmongLeaves has leaves look up leaves, so that hosts do all the work and share few calls.
func (f *leafFleet) askAmongLeaves(period time.Duration, perSecond int) []*Call {
	var calls []*Call
	for i := range perSecond * int(period/time.Second) {
		call := LookupCall(f.leaves[i*7%len(f.leaves)].ID())
		f.leaves[i%len(f.leaves)].Ask(f.Now()+time.Duration(i)*time.Second/time.Duration(perSecond), call)
		calls = append(calls, call)
	}
	return f.finish(calls)
}

func TestBusyHostsShareTheirDatagramsToEachOther(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 50})
	sent := countSentTo(f.hosts[0], f.hosts[1:])
	for _, call := range f.askAmongLeaves(2*time.Second, 1500) {
		if call.Answer.Outcome != search.Found {
			t.Fatalf("one of the crowd got %+v", call.Answer)
		}
	}
	if *sent > 400 {
		t.Errorf("for 3,000 lookups in 2 s, one host sent the other %d datagrams", *sent)
	}
}

func TestSwampedHostsGoOnAnsweringWhatTheyCan(t *testing.T) {
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 300})
	for _, n := range f.hosts {
		n.Config.Budget = 96
	}
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	// Each lookup takes a ring and an outcome, so the hosts can answer about 700 a second.
	const period, perSecond = 5 * time.Second, 1100
	found, refused := 0, 0
	for _, call := range f.askAmongLeaves(period, perSecond) {
		switch {
		case call.Answer.Outcome == search.Found:
			found++
		case call.Answer.Outcome != search.Retry:
			t.Fatalf("one got %+v", call.Answer)
		case call.Answer.Reason == search.ReasonHostBusy:
			refused++
		}
	}
	if t.Log(found, refused); found < 2500 || refused == 0 {
		t.Errorf("%d were found, and %d were told of the overload", found, refused)
	}
}

func TestWhoWaitsForADeadLeafAsksSeldomAndHearsOfTheLapseAtOnce(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	dead, origin := f.leaves[0], f.members[0]
	// It dies just after a keep-alive, so that its lease lasts.
	renewals := countSentTo(dead, f.hosts)
	f.RunUntil(keepalive, func() bool { return *renewals > 0 })
	dead.PowerCut()
	wait := func(origin *Node) *Call {
		call := LookupCall(dead.ID())
		call.Timeout = 10 * time.Second
		origin.Ask(0, call)
		return call
	}
	f.Await(wait(f.members[1]))
	sent := countSentTo(origin, f.hosts[:1])
	if call := wait(origin); !f.Await(call) || call.Answer.Reason != search.ReasonLeafSilent || *sent > 5 {
		t.Errorf("it got %v (%s), and sent one host %d datagrams", call.Answer.Outcome, call.Answer.Reason, *sent)
	}

	var denials []time.Duration
	var calls []*Call
	for range 50 {
		calls = append(calls, wait(origin))
		f.RunFor(time.Second / 2)
	}
	for _, call := range f.finish(calls) {
		if call.Answer.Outcome == search.NotFound && (denials == nil || call.Began < denials[0]-time.Second) {
			denials = append(denials, call.Ended)
		}
	}
	if len(denials) < 5 || slices.Max(denials)-slices.Min(denials) > time.Second {
		t.Errorf("those who waited had their denials at %v", denials)
	}
}

func TestWhoWaitsForALeafHearsOfItsGoodbyeAtOnce(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	n := f.leaves[0]
	f.Block(f.hosts, f.leaves[:1])
	f.members[1].Lookup(n.ID())
	call := LookupCall(n.ID())
	call.Timeout = 10 * time.Second
	f.members[0].Ask(0, call)
	f.RunFor(time.Second)
	n.LastGasp()
	leftAt := f.Now()
	if f.Await(call); call.Answer.Outcome != search.NotFound || call.Ended-leftAt > time.Second {
		t.Errorf("it got %v after %v", call.Answer.Outcome, call.Ended-leftAt)
	}
}

// The denial of a dead leaf counts as late after 3 s, and a large fleet meets three losses in a row every minute.
func TestALeafHasItsDenialWithinThreeSecondsThoughThreeTriesAreLost(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	f.leaves[1].PowerCut()
	f.RunFor(leaseLasts)
	call, tries := LookupCall(f.leaves[1].ID()), countSentTo(f.leaves[0], f.hosts)
	call.Timeout = 10 * time.Second
	mend := f.Block(f.leaves[:1], f.hosts)
	f.leaves[0].Ask(0, call)
	f.RunUntil(call.Timeout, func() bool { return *tries >= 3 })
	mend()
	if f.Await(call); call.Answer.Outcome != search.NotFound || call.Ended-call.Began > 3*time.Second {
		t.Errorf("it got %v after %v", call.Answer.Outcome, call.Ended-call.Began)
	}
}

// With three tries at the site that runs, one request of 2.3 million was lost.
func TestALeafThatHasYetToMissASiteTriesTheOtherFiveTimes(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	n := f.leaves[0]
	renewals := countSentTo(n, f.hosts)
	f.RunUntil(keepalive, func() bool { return *renewals > 0 })
	f.RunFor(time.Second)
	f.Block(f.leaves[:1], f.hosts)
	for _, host := range f.hosts {
		call, tries := LookupCall(f.leaves[1].ID()), countSentTo(n, []*Node{host})
		call.Timeout = 10 * time.Second
		if n.await(call); *tries < 5 {
			t.Errorf("it tried %v %d times", host.ID(), *tries)
		}
	}
}

func TestASlowAnswerToALeafOutlastsOneLoss(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	dead, origin := f.members[5], f.leaves[0]
	dead.PowerCut()
	var sentAt []time.Duration
	for _, host := range f.hosts {
		host.OnSend = func(to netip.AddrPort, _ []byte) {
			if to.Addr() == origin.Address().Addr() {
				sentAt = append(sentAt, host.now)
			}
		}
	}
	call := RangeCall(skipplus.Only(dead.ID()))
	call.Timeout = 10 * time.Second
	answer, last := origin.await(call), len(sentAt)-1
	if answer.Outcome != search.Complete || last < 1 || sentAt[last] != sentAt[last-1] {
		t.Errorf("it got %v, from datagrams sent at %v", answer.Outcome, sentAt)
	}
}

// They are too few for the share of the overdue to tell, and most of their leases have yet to lapse.
func TestAHostIsDeafOnceMostOfItsLeavesAreOverdue(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 11})
	f.sever(f.leaves[:6], f.hosts)
	if f.RunFor(keepalive + 5*time.Second); f.hosts[0].HostStatus().Listening {
		t.Errorf("it listens: %+v", f.hosts[0].HostStatus())
	}
}

func TestAHostThatMissesAFewTurnsRefusesNoErrand(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 50})
	calls := f.schedule(time.Second, 300, f.leaves, *LookupCall(f.leaves[0].ID()))
	f.RunFor(300 * time.Millisecond)
	f.hosts[0].Pause()
	f.hosts[1].Pause()
	f.RunFor(400 * time.Millisecond)
	f.hosts[0].Resume()
	f.hosts[1].Resume()
	for _, call := range f.finish(calls) {
		if call.Answer.Outcome != search.Found {
			t.Fatalf("one got %v: %s", call.Answer.Outcome, call.Answer.Reason)
		}
	}
}
