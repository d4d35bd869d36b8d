package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leafkey"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// newCertifiedLeafFleet has every second leaf on a private APN.
func newCertifiedLeafFleet(t *testing.T, authority *issuer.Authority, hostsPerSite, leaves int) *leafFleet {
	t.Helper()
	f := unstartedLeafFleetUnder(t, authority, leafShape{hostsPerSite: hostsPerSite, leaves: leaves})
	for i := 0; i < leaves; i += 2 {
		f.leaves[i].nat = nil
	}
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	return f
}

// withEachChain runs a test with the fleet's own authority, and with a CA whose chains take many datagrams.
func withEachChain(t *testing.T, test func(*testing.T, *issuer.Authority)) {
	t.Run("short", func(t *testing.T) { test(t, issuer.New("fleet")) })
	t.Run("long", func(t *testing.T) { test(t, issuer.NewCA(2000).Revoker("first")) })
}

func (f *leafFleet) revoke(n *Node) {
	f.members[0].Revoke(f.Authority.Cutoff(n.ID())...)
	f.members[0].Revoke(f.Authority.Revocation(n.Config.Credentials.Number))
}

func TestCertifiedLeavesAreFoundAndAskAndOutlastHostsAndNATs(t *testing.T) {
	withEachChain(t, func(t *testing.T, authority *issuer.Authority) {
		f := newCertifiedLeafFleet(t, authority, 2, 12)
		f.mustList(allLeaves, false, f.leaves)
		if answer := f.members[1].Lookup(f.leaves[0].ID()); answer.Gateway != f.leaves[0].Pointer() {
			t.Errorf("the leaf on the APN: %+v", answer)
		}
		if answer := f.leaves[1].Lookup(f.members[2].ID()); answer.Outcome != search.Found {
			t.Errorf("a leaf's own lookup: %+v", answer)
		}
		for _, fault := range []func(){
			func() { f.start(f.hosts...) },
			func() { f.start(f.leaves...) },
			func() { cutPower(f.hosts[:2]) },
			func() {
				for _, n := range f.leaves {
					n.ResetNAT()
				}
			},
		} {
			fault()
			f.mustNeverDeny(f.leaves, f.scan(keepalive))
			f.RunFor(5 * time.Second)
			f.mustList(allLeaves, false, f.leaves)
		}
	})
}

func TestARevokedLeafIsShutOutAndTheOthersPayNothingForTheNewKey(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 20)
	const period = 4 * keepalive
	stolen, others := f.leaves[1], f.leaves[2:]
	_, oldKeys := f.hosts[0].Keyring()
	idle := f.monthlyMB(others, period)
	f.revoke(stolen)
	if used := f.monthlyMB(others, period); used > idle {
		t.Errorf("the others used %.2f MB a month, and %.2f before", used, idle)
	}
	if _, keys := f.hosts[0].Keyring(); slices.Contains(keys, oldKeys[0]) {
		t.Fatal("the group key has not changed")
	}
	f.mustWarn(stolen, base.WarnRevoked)
	f.mustList(allLeaves, false, except(f.leaves, stolen))

	// Neither its restart nor that of the hosts, with empty disks, lets it in.
	for _, n := range f.hosts {
		n.PowerCut()
		n.SetDisk(nil)
	}
	f.start(append(f.hosts, stolen)...)
	f.RunFor(listensAfter)
	f.mustList(allLeaves, false, except(f.leaves, stolen))
	if used := f.monthlyMB(f.leaves[1:2], time.Minute); used > 0 {
		t.Errorf("it still uses %.1f MB a month", used)
	}
}

func TestARevokedLeafIsDeniedWithinSecondsAndItsSpareFound(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 20)
	n := f.leaves[0]
	log := f.watchAt(f.members[0], skipplus.Only(n.ID()))
	log.expect(5*time.Second, "up 0", "synced")
	f.revoke(n)
	log.expect(3*time.Second, "down 0 silent")
	f.mustDeny(n, false)
	n.PowerCut()
	n.Config.Credentials = f.Authority.Enroll(n.ID())
	f.start(n)
	f.RunFor(2 * time.Second)
	f.mustList(allLeaves, false, f.leaves)
}

func TestALeafLearnsThatACertificateIsRevokedBeforeItTakesIt(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 12)
	n := f.leaves[1]
	try := func(next *credential.Credentials) (fit leafkey.Fit) {
		f.RunUntil(leafkey.TrialLasts, func() bool {
			n.control(func() { fit = n.core.(leafCore).TryCredentials(n.clock(), next) })
			return fit >= leafkey.Fits
		})
		return fit
	}
	cutOff := f.Authority.Enroll(n.ID())
	f.members[0].Revoke(f.Authority.Cutoff(n.ID())...)
	n.SetCredentials(f.Authority.Enroll(n.ID()))
	revoked := f.Authority.Enroll(n.ID())
	f.members[0].Revoke(f.Authority.Revocation(revoked.Number))
	f.RunFor(time.Minute)
	fits := []leafkey.Fit{try(cutOff), try(revoked), try(f.Authority.Enroll(n.ID()))}
	if want := []leafkey.Fit{leafkey.Revoked, leafkey.Revoked, leafkey.Fits}; !slices.Equal(fits, want) {
		t.Errorf("got %v, want %v", fits, want)
	}
	f.mustList(allLeaves, false, f.leaves)
}

func TestALeafThatWasOffThroughManyKeysAndNewHostsNeedsNothing(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 12)
	n := f.leaves[1]
	n.Stop()
	for _, host := range f.hosts {
		f.revoke(host)
		f.RunFor(time.Minute)
		host.PowerCut()
		host.SetDisk(nil)
		host.Config.Credentials = f.Authority.Enroll(host.ID())
		f.start(host)
		f.RunFor(time.Minute)
	}
	f.start(n)
	f.RunFor(2 * time.Second)
	f.mustList(allLeaves, false, f.leaves)
}

func TestALeafCannotSpeakForAnotherID(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 12)
	victim, thief := f.leaves[0], f.leaves[1]
	cutPower(f.leaves[:2])
	f.RunFor(leaseLasts)
	own := *thief.Config.Credentials
	own.ID = victim.ID()
	_, groupKeys := f.hosts[0].Keyring()
	thief.Config.ID = victim.ID()
	for name, equip := range map[string]func(){
		"its own certificate": func() { thief.Config.Credentials, thief.Config.Keys = &own, nil },
		"the group key":       func() { thief.Config.Credentials, thief.Config.Keys = nil, groupKeys },
		"another authority's": func() {
			thief.Config.Credentials, thief.Config.Keys = issuer.New("other").Enroll(victim.ID()), nil
		},
	} {
		equip()
		f.start(thief)
		f.RunFor(time.Minute)
		if thief.LeafStatus().Joined {
			t.Errorf("it has joined with %s", name)
		}
		f.mustDeny(victim, false)
		if used := f.monthlyMB(f.leaves[1:2], time.Minute); used > 120 {
			t.Errorf("with %s it uses %.0f MB a month", name, used)
		}
	}
}

func TestALeafOfAnotherAuthoritySaysSo(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 2)
	n := f.leaves[0]
	n.Config.Credentials = issuer.New("other").Enroll(n.ID())
	f.start(n)
	f.RunFor(5 * time.Second)
	f.mustWarn(n, base.WarnUntrusted)
}

func TestAMemberCannotPassForAHost(t *testing.T) {
	f := unstartedLeafFleetUnder(t, issuer.New("fleet"), leafShape{})
	f.must(f.Converge(f.members))
	origin, thief, absent := f.members[0], f.members[1], firstLeaf
	fake := wire.Pointer{ID: hostid.Reserved.From, Address: thief.Address()}
	origin.control(func() {
		hosts := []leaflist.Host{{Pointer: fake, ForLeaves: fake.Address}}
		origin.current().RecallLeafList(origin.clock(), leaflist.Listing(hosts, []leaflist.Leaf{{ID: absent}}))
	})
	f.mustNotFindForged(origin, fake, wire.Pointer{ID: absent})
}

func TestAHostCannotGiveALeafAnAddressThatItHasNotSigned(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 2)
	f.mustList(allLeaves, false, f.leaves)
	f.leaves[0].PowerCut()
	forged := wire.Pointer{ID: f.leaves[0].ID(), Address: f.members[1].Address()}
	f.mustNotFindForged(f.members[0], f.hosts[hostid.FirstSite(forged.ID)].Pointer(), forged)
}

// mustNotFindForged answers an origin's question in a host's name, under the group key.
func (f *leafFleet) mustNotFindForged(origin *Node, host, forged wire.Pointer) {
	_, keys := origin.Keyring()
	sealer := wire.NewSealer(origin.Config.Network, keys)
	var tickets []wire.Ticket
	origin.OnSend = func(_ netip.AddrPort, datagram []byte) {
		_, payload, _ := sealer.Open(nil, datagram)
		for message := range new(wire.Decoder).All(payload) {
			if m, ok := message.(*wire.Ask); ok {
				tickets = append(tickets, m.Ticket)
			}
		}
	}
	calls := f.schedule(time.Second, 1, []*Node{origin}, *LookupCall(forged.ID))
	if !f.RunUntil(5*time.Second, func() bool { return len(tickets) > 0 }) {
		f.t.Fatal("it has asked no host")
	}
	tell := wire.Tell{Ticket: tickets[0], Leases: []wire.Lease{{ID: forged.ID, State: wire.Running}}}
	tell.Leases[0].Address = forged.Address
	header := wire.Header{Sender: host.ID, Boot: 1, Counter: 1}
	origin.Inject(host.Address, sealer.Seal(nil, header, new(wire.Encoder).Append(nil, &tell)))
	if answer := f.finish(calls)[0].Answer; answer.Outcome == search.Found {
		f.t.Errorf("it has found %v", answer.Gateway)
	}
}

func TestLeavesMoveFromAKeyFileToCertificatesAndAreNeverDenied(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	f.Authority = issuer.New("fleet")
	last := f.leaves[11]
	// Some leaves come before their hosts, and some after.
	for _, group := range [][]*Node{f.leaves[:6], f.site(0), f.members[:6], f.members[6:], f.site(1), f.leaves[6:11]} {
		for _, n := range group {
			n.Stop()
			f.RunFor(time.Second)
			n.Config.Credentials = f.Authority.Enroll(n.ID())
			f.start(n)
			f.mustJoin(n)
		}
		f.mustNeverDeny(f.leaves, f.scan(listensAfter))
		f.mustList(allLeaves, false, f.leaves)
	}
	// That warning is how an operator tells who has a certificate.
	for _, n := range f.leaves {
		answer := f.patiently(&Call{Inquiry: &gateway.InquiryRequest{Gateway: n.Pointer(), Leaf: true, Timeout: time.Second}})
		warns := answer.Condition != nil && slices.Contains(answer.Condition.Troubles, wire.Trouble{Code: string(base.WarnFleetKey)})
		if warns != (n != last) {
			t.Errorf("%v is said to be %+v", n.ID(), answer.Condition)
		}
	}
	f.members[0].Revoke(f.Authority.Revocation(credential.FleetKey))
	f.mustNeverDeny(except(f.leaves, last), f.scan(2*time.Minute))
	f.mustList(allLeaves, false, except(f.leaves, last))
}

func TestCertifiedLeavesOnTheWorstLinksMoveToAnotherHostInTime(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 2, 40)
	rough := f.leaves[:16]
	f.Degrade(rough, link.Profile{DelayMs: 1400, Loss: 0.3})
	cutPower(f.site(1))
	f.RunFor(2 * time.Minute)
	f.sever(rough, f.hosts[:1])
	f.scanEach(rough, 2*time.Minute)
}

func TestJunkInTheKeysOfLeavesAndHostsEnds(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 20)
	for _, n := range slices.Concat(f.hosts, f.leaves) {
		n.Scramble(pointersTo(slices.Concat(f.members, f.leaves[:4])))
	}
	f.leaves[0].PowerCut()
	f.RunFor(listensAfter + time.Minute)
	f.mustList(allLeaves, false, f.leaves[1:])
}

func TestANATThatForgetsCostsACertifiedLeafNothing(t *testing.T) {
	equip := func(n *Node) {
		n.MakeLeaf(LeafSettings{Keepalive: 5 * time.Minute})
		n.link.Profile.Loss = 0.01
	}
	f := unstartedLeafFleetUnder(t, issuer.New("fleet"), leafShape{hostsPerSite: 1, leaves: 100, equip: equip})
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	f.RunFor(15 * time.Minute) // in which each tells its hosts of its warning, once
	if used := f.monthlyMB(f.leaves, time.Hour); used > 1.2 {
		t.Errorf("a leaf used %.2f MB a month", used)
	}
	f.mustWarn(f.leaves[0], base.WarnShortBinding)
}

func TestLeavesOutlastTheReplacementOfTheAuthority(t *testing.T) {
	old, next := issuer.New("fleet"), issuer.New("next")
	f := unstartedLeafFleetUnder(t, old, leafShape{hostsPerSite: 1, leaves: 12})
	all, certificates := slices.Concat(f.leaves[:6], f.members, f.hosts, f.leaves[6:]), map[*Node]issuer.Certificate{}
	for _, n := range all {
		certificates[n] = old.Issue(n.ID())
		n.Config.Credentials = certificates[n].Under(old.Trust())
	}
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	roll := func(nodes []*Node, trust *credential.Trust, enroll bool) {
		for _, n := range nodes {
			n.Stop()
			f.RunFor(time.Second)
			if enroll {
				certificates[n] = next.Issue(n.ID())
			}
			n.Install(certificates[n].Under(trust))
			f.start(n)
			f.mustJoin(n)
			f.RunFor(10 * time.Second)
		}
		f.RunFor(listensAfter)
	}
	roll(all, next.Trust(old), false)
	f.mustList(allLeaves, false, f.leaves)
	f.members[0].Revoke(next.Renewal(slices.Values([]wire.Entry{}))...)
	forgotten := f.leaves[0]
	roll(all[1:], next.Trust(old), true)
	f.mustList(allLeaves, false, f.leaves)
	roll(all[1:], next.Trust(), false)
	f.mustList(allLeaves, false, except(f.leaves, forgotten))
}

func TestCertifiedLeavesThatStartAtOneInstantAllJoin(t *testing.T) {
	f := unstartedLeafFleetUnder(t, issuer.New("fleet"), leafShape{hostsPerSite: 1, leaves: 600})
	for _, n := range f.hosts {
		n.Config.Budget = 128 // for 64 badges a second
	}
	members := slices.Concat(f.members, f.hosts)
	GiveLeafLists(members, f.leaves)
	f.must(f.warmUp(members))
	f.RunFor(20 * time.Second)
	for range 2 { // the second time with their hosts on their disks
		f.start(f.leaves...)
		f.RunFor(30 * time.Second)
	}
	for _, n := range f.leaves {
		if status := n.LeafStatus(); len(status.Holders) != hostid.Sites {
			t.Fatalf("%v is held by %v", n.ID(), status.Holders)
		}
	}
}

func TestALeafThatAStolenHostHasLedAwayFindsItsWayBack(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 2)
	n := f.leaves[1]
	// The thief runs a fleet of its own, with one host.
	accomplice, stolen := f.Add(1, FieldLink), f.Add(hostid.Reserved.From+hostid.Sites, hostLink)
	stolen.MakeHost()
	f.sever([]*Node{accomplice, stolen}, slices.Concat(f.members, f.hosts))
	accomplice.Start()
	stolen.Start(accomplice.Address())
	f.RunFor(time.Minute)
	n.PowerCut()
	n.disk.leaves.hosts = []wire.Pointer{stolen.Pointer()}
	mend := f.sever([]*Node{n}, f.hosts)
	f.start(n)
	f.RunFor(time.Minute)
	if holders := n.LeafStatus().Holders; !slices.Equal(holders, []wire.Pointer{stolen.Pointer()}) {
		t.Fatalf("it is held by %v", holders)
	}
	mend()
	f.RunFor(time.Hour)
	f.mustList(allLeaves, false, f.leaves)
}

func TestLeavesWithLongChainsJoinAgainSoonOnPoorLinks(t *testing.T) {
	for name, trouble := range map[string]link.Profile{"lossy": {Loss: 0.3}, "narrow": {KbitS: 64, QueueMs: 200}} {
		t.Run(name, func(t *testing.T) {
			f := newCertifiedLeafFleet(t, issuer.NewCA(5000).Revoker("first"), 1, 40)
			f.Degrade(f.leaves, trouble)
			f.start(f.leaves...)
			began := f.Now()
			joined := func() bool {
				return !slices.ContainsFunc(f.leaves, func(n *Node) bool { return !n.LeafStatus().Joined })
			}
			if f.RunUntil(5*time.Minute, joined); f.Now()-began > 30*time.Second {
				t.Errorf("the last joined after %v", f.Now()-began)
			}
		})
	}
}

func TestALeafsAddressIsProvedByTheOtherSiteIfTheFirstFailsJustAfterItsWord(t *testing.T) {
	withEachChain(t, func(t *testing.T, authority *issuer.Authority) {
		f := newCertifiedLeafFleet(t, authority, 1, 4)
		n, origin := f.leaves[0], f.members[0]
		first := f.site(hostid.FirstSite(n.ID()))
		call := LookupCall(n.ID())
		call.Timeout = 5 * time.Second
		origin.Ask(0, call)
		f.RunFor(100 * time.Millisecond)
		f.Block(f.members[:1], first)
		if f.Await(call); call.Answer.Outcome != search.Found {
			t.Errorf("it got %v", call.Answer.Outcome)
		}
	})
}
