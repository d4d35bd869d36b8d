package sim

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/leafkey"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// impostor is a member that reads what one gateway sends to the hosts, and answers in their names before they can.
type impostor struct {
	*leafFleet
	dupe   *Node
	sealer *wire.Sealer
	// headers has the last of each host.
	headers map[netip.AddrPort]wire.Header
	// digest and boot are from the last true Tell.
	digest uint32
	boot   uint64
	// reply returns what to say in a host's name, or nil.
	reply   func(host *Node, heard wire.Message) []wire.Message
	replies []func()
}

func newImpostor(f *leafFleet) *impostor {
	m := &impostor{leafFleet: f, dupe: f.members[0], headers: map[netip.AddrPort]wire.Header{}}
	m.sealer = wire.NewSealer(skipplus.DefaultNetwork, keysOf(m.dupe))
	for _, host := range f.hosts {
		m.headers[host.Address()] = wire.Header{Sender: host.ID(), Boot: 1}
		host.OnSend = func(_ netip.AddrPort, datagram []byte) {
			header, payload, err := m.sealer.Open(nil, datagram)
			if err == nil {
				m.headers[host.Address()] = header
			}
			for message := range new(wire.Decoder).All(payload) {
				if tell, ok := message.(*wire.Tell); ok {
					m.digest, m.boot = tell.Hosts, tell.Leases[0].Boot
				}
			}
		}
	}
	m.dupe.OnSend = m.overhear
	return m
}

func (m *impostor) overhear(to netip.AddrPort, datagram []byte) {
	i := slices.IndexFunc(m.hosts, func(host *Node) bool { return host.Address() == to })
	_, payload, _ := m.sealer.Open(nil, datagram) // A brief one has nothing of use.
	for heard := range new(wire.Decoder).All(payload) {
		if i < 0 || m.reply == nil {
			continue
		}
		var forged []byte
		for _, message := range m.reply(m.hosts[i], heard) {
			forged = new(wire.Encoder).Append(forged, message)
		}
		m.replies = append(m.replies, func() {
			header := m.headers[to]
			header.Counter++
			m.headers[to] = header
			m.dupe.Inject(to, m.sealer.Seal(nil, header, forged))
		})
	}
}

func (m *impostor) play(period time.Duration) {
	m.RunUntil(period, func() bool {
		due := m.replies
		m.replies = nil
		for _, send := range due {
			send()
		}
		return false
	})
}

// says answers each question about a leaf with one word, and makes a watcher ask.
func (m *impostor) says(word wire.Lease) func(*Node, wire.Message) []wire.Message {
	digest := m.digest
	return func(_ *Node, heard wire.Message) []wire.Message {
		switch m := heard.(type) {
		case *wire.Ask:
			return []wire.Message{&wire.Tell{Ticket: m.Ticket, Hosts: digest, Leases: []wire.Lease{word}}}
		case *wire.Follow:
			if m.Asks {
				return []wire.Message{&wire.News{Feed: m.Feed, Number: m.Number, Range: m.Range, IDs: []skipplus.ID{word.ID}}}
			}
		}
		return nil
	}
}

func TestAMemberThatSeesTheTrafficCannotSpeakForAHost(t *testing.T) {
	for name, works := range map[string]func(*impostor, *leafLog) bool{
		"an up": func(m *impostor, log *leafLog) bool {
			m.leaves[0].Stop()
			log.expect(5*time.Second, "down 0 left")
			m.reply = m.says(wire.Lease{ID: firstLeaf, State: wire.Running, Boot: 7, HeardMs: 1})
			m.play(time.Minute)
			return slices.Contains(log.words, "up 0")
		},
		"a goodbye": func(m *impostor, log *leafLog) bool {
			m.reply = m.says(wire.Lease{ID: firstLeaf, State: wire.GaveUp, Power: true, Sure: true, Boot: m.boot, HeardMs: 1})
			m.play(time.Minute)
			return slices.Contains(log.words, "down 0 power")
		},
		"a leaf that its dupe has never found": func(m *impostor, _ *leafLog) bool {
			m.leaves[1].Stop()
			m.RunFor(time.Second)
			call := LookupCall(m.leaves[1].ID())
			m.reply = m.says(wire.Lease{ID: m.leaves[1].ID(), State: wire.Running, HeardMs: 1})
			m.dupe.Ask(m.Now()+time.Millisecond, call)
			m.play(10 * time.Second)
			return call.Answer.Outcome == search.Found
		},
	} {
		// With a key it must work, which shows that it is a forgery.
		for fleet, authority := range map[string]*issuer.Authority{"a key": nil, "certificates": issuer.New("fleet")} {
			t.Run(name+" with "+fleet, func(t *testing.T) {
				f := unstartedLeafFleetUnder(t, authority, leafShape{hostsPerSite: 1, leaves: 4})
				f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
				m, log := newImpostor(f), f.watchAt(f.members[0], skipplus.Only(firstLeaf))
				log.expect(10*time.Second, "up 0", "synced")
				if worked := works(m, log); worked != (authority == nil) {
					t.Errorf("the forgery works: %v", worked)
				}
			})
		}
	}
}

// A host of the preview of 0.7.0 signs no word on leaves, but any token.
func TestAHostOfThePreviewIsBelievedOnceItHasProvedThatItIsOne(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 2)
	m, n := newImpostor(f), f.leaves[1]
	f.mustList(skipplus.Only(f.leaves[0].ID()), false, f.leaves[:1])
	f.RunFor(5 * time.Second)
	f.Block(f.hosts, f.members[:1])
	m.reply = func(host *Node, heard wire.Message) []wire.Message {
		demand, ok := heard.(*wire.Proof)
		if !ok || demand.Step != wire.Demand || demand.Nonce == 0 {
			return m.says(wire.Lease{ID: n.ID(), State: wire.Running, HeardMs: 1})(host, heard)
		}
		own, ip := host.Config.Credentials, host.Address().Addr().As16()
		answer := &wire.Proof{Step: wire.Answered, Pointer: host.Pointer(), Number: uint64(own.Number), Nonce: demand.Nonce}
		answer.Boot = m.headers[host.Address()].Boot
		content, err := binary.Append(nil, binary.BigEndian, struct {
			ID    skipplus.ID
			IP    [16]byte
			Port  uint16
			Boot  uint64
			Token wire.Token
		}{host.ID(), ip, host.Address().Port(), answer.Boot, demand.Token})
		f.must(err)
		answer.Signature = own.Sign(credential.Statement{Purpose: "answer", Network: skipplus.DefaultNetwork, Content: content})
		return []wire.Message{&wire.Certificate{ID: own.ID, Bytes: own.Chain}, answer}
	}
	call := LookupCall(n.ID())
	m.dupe.Ask(m.Now()+time.Millisecond, call)
	if m.play(time.Second); call.Answer.Outcome != search.Found {
		t.Errorf("got %+v", call.Answer)
	}
}

func (f *leafFleet) mustBeHeldBy(n *Node, hosts ...*Node) {
	f.t.Helper()
	if holders := n.LeafStatus().Holders; !slices.Equal(holders, pointersTo(hosts)) {
		f.t.Fatalf("at %v, %v is held by %v", f.Now(), n.ID(), holders)
	}
}

func TestLeavesTurnFromARevokedHostAndTakeItsSpare(t *testing.T) {
	withEachChain(t, func(t *testing.T, authority *issuer.Authority) {
		f := newCertifiedLeafFleet(t, authority, 1, 6)
		stolen, honest := f.hosts[0], f.hosts[1]
		// The thief keeps the revocation from it, so it takes all members for dead.
		mend := f.sever([]*Node{stolen}, append(slices.Clone(f.members), honest))
		f.members[0].Revoke(authority.Revocation(stolen.Config.Credentials.Number))
		for _, wait := range []time.Duration{30 * time.Second, time.Minute} { // the second time after a restart
			f.RunFor(wait)
			for _, n := range f.leaves {
				f.mustBeHeldBy(n, honest)
				if answer := n.Lookup(f.members[2].ID()); answer.Outcome != search.Found {
					t.Fatalf("%v is told %+v", n.ID(), answer)
				}
			}
			f.start(f.leaves...)
		}
		stolen.PowerCut()
		mend()
		stolen.SetDisk(nil)
		stolen.Config.Credentials = authority.Enroll(stolen.ID())
		f.start(stolen)
		f.RunFor(2 * time.Minute)
		for _, n := range f.leaves {
			f.mustBeHeldBy(n, f.hosts...)
		}
	})
}

func TestALeafThatStolenHostsOfBothSitesHaveLedAwayFindsItsWayBack(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 2)
	n, thieves := f.leaves[1], []*Node{f.Add(1, FieldLink)}
	for site := range skipplus.ID(hostid.Sites) {
		stolen := f.Add(hostid.Reserved.From+hostid.Sites+site, hostLink)
		stolen.MakeHost()
		f.revoke(stolen)
		thieves = append(thieves, stolen)
	}
	f.sever(thieves, slices.Concat(f.members, f.hosts))
	for _, each := range thieves {
		each.Start(thieves[0].Address())
	}
	f.RunFor(time.Minute)
	n.PowerCut()
	n.disk.leaves.hosts = pointersTo(thieves[1:])
	mend := f.sever([]*Node{n}, f.hosts)
	f.start(n)
	f.RunFor(time.Minute)
	f.mustBeHeldBy(n, thieves[1:]...)
	mend()
	f.RunFor(time.Hour + time.Minute)
	f.mustBeHeldBy(n, f.hosts...)
}

func TestAHostsOldPrivateKeyOpensNothingSoonAfterAReload(t *testing.T) {
	withEachChain(t, func(t *testing.T, authority *issuer.Authority) {
		f := newCertifiedLeafFleet(t, authority, 1, 6)
		host, overheard := f.hosts[0], 0
		self := base.NewSelf(0, host.ID(), skipplus.DefaultNetwork, base.DefaultRound, 4096, rand.NewChaCha8([32]byte{}), func(base.Event) {})
		self.Joined = true
		thief := leafkey.NewLeaves(leafkey.HostParts{
			Self: &self, Own: host.Config.Credentials, Revocations: func() (none keyring.Saved) { return none },
			MayHaveLapsed: func(credential.Holder) bool { return false },
		})
		n := f.leaves[0]
		n.OnSend = func(to netip.AddrPort, datagram []byte) {
			if _, payload, _ := thief.Open(n.Address(), slices.Clone(datagram)); payload != nil && to == host.Address() {
				overheard++
			}
		}
		f.start(n)
		f.RunFor(10 * time.Second)
		if overheard == 0 {
			t.Fatal("the thief reads nothing, even before the reload")
		}
		calls := f.schedule(2*keepalive, 2, f.members, *RangeCall(allLeaves))
		for _, each := range f.hosts {
			each.SetCredentials(authority.Enroll(each.ID()))
		}
		for _, call := range f.finish(calls) {
			if len(call.Answer.Members) != len(f.leaves) {
				t.Errorf("at %v: %+v", call.Ended, call.Answer)
			}
		}
		overheard = 0
		f.sever(f.members, f.hosts[1:])
		f.finish(f.schedule(10*time.Second, 1, f.members, *LookupCall(n.ID())))
		if overheard > 0 || warns(n, base.WarnUntrusted) {
			t.Errorf("the thief has read %d datagrams, and the leaf warns %v", overheard, n.LeafStatus().Warnings)
		}
	})
}

func TestANewHostInStepFiveTakesNoLeafWhoseRevocationLapses(t *testing.T) {
	old, next := issuer.New("old"), issuer.New("new")
	f := newCertifiedLeafFleet(t, old, 1, 2)
	r, thief, host := reloading{f, map[*Node]issuer.Certificate{}, 0}, f.leaves[1], f.hosts[0]
	r.step("trust both", old, next.Trust(old))
	thief.PowerCut()
	f.members[0].Revoke(old.Revocation(thief.Config.Credentials.Number))
	f.revokeOthers(f.members[0], 19)
	f.members[0].Revoke(append(next.Renewal(slices.Values([]wire.Entry{})), next.Lapse(20))...)
	f.RunFor(time.Minute)
	for _, trust := range []*credential.Trust{next.Trust(old), next.Trust()} {
		for _, n := range slices.Concat(f.members, f.hosts) {
			n.SetCredentials(next.Issue(n.ID()).Under(trust))
		}
		f.RunFor(time.Minute)
	}
	host.PowerCut()
	host.SetDisk(nil)
	host.Install(next.Issue(host.ID()).Under(next.Trust(old)))
	f.start(host, thief)
	if f.RunUntil(3*time.Minute, func() bool { return len(thief.LeafStatus().Holders) > 0 }) {
		t.Errorf("the thief is held by %v", thief.LeafStatus().Holders)
	}
	f.mustJoin(host)
}

func TestALeafsCertificateGetsNoGroupKey(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 2)
	thief := f.Add(f.leaves[0].ID(), FieldLink)
	thief.Config.Credentials = f.leaves[0].Config.Credentials
	f.start(thief)
	var shown error
	if f.RunUntil(time.Minute, func() bool { return slices.Contains(keysOf(thief), keysOf(f.members[0])[0]) }) {
		shown = errors.New("it has the key")
	}
	knownbug.Always(t, "s-leafs-certificate-is-a-members", shown)
}

func TestReplayedTriesBringNoDeadLeafUpInAWatch(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	n, host := f.leaves[0], f.hosts[0]
	mend := f.Block(f.hosts, []*Node{n})
	deaf := f.tapRun(n, host)
	mend()
	f.tapRun(n, host)
	f.RunFor(listensAfter)
	log := f.watchAt(f.members[0], skipplus.Only(n.ID()))
	log.expect(10*time.Second, "synced")
	for _, each := range f.hosts {
		f.replay(each, deaf[:len(deaf)-2]...) // less its goodbyes
	}
	f.RunFor(10 * time.Second)
	if slices.Contains(log.words, "up 0") {
		t.Error("it comes up in a watch that had it down")
	}
	log = f.watchAt(f.members[1], skipplus.Only(n.ID()))
	f.RunFor(5 * time.Second)
	if slices.Contains(log.words, "up 0") {
		t.Error("it is up in a new watch")
	}
}
