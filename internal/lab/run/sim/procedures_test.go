package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// operator follows the manual in a fleet where something goes wrong at each step.
type operator struct {
	fleet
	random       *rand.Rand
	honest       []*Node
	certificates map[*Node]issuer.Certificate
	// stolen keep running, and come back with empty disks.
	stolen []*Node
	// The first of the honest are never stolen: two seeds, and any hosts.
	hosts                []*Node
	leaves, stolenLeaves []*Node
}

func (o *operator) anyone() *Node { return o.honest[o.random.IntN(len(o.honest))] }

// start gives a gateway seeds that are never stolen.
func (o *operator) start(n *Node) {
	if n.IsLeaf() {
		n.Start(addressesOf(o.hosts)...)
	} else {
		n.Start(o.honest[0].Address(), o.honest[1].Address())
	}
}

// addLeaves gives the fleet hosts, and leaves with a long keep-alive. Every second one is behind a NAT that forgets it meanwhile.
func (o *operator) addLeaves() {
	f := &leafFleet{fleet: o.fleet}
	for site := range skipplus.ID(hostid.Sites) {
		f.addHost(hostid.Reserved.From + site)
	}
	for i := range 10 {
		n := f.addLeaf()
		if n.MakeLeaf(LeafSettings{Keepalive: slowKeepalive}); i%2 == 0 {
			n.nat = nil
		}
	}
	o.must(o.warmUpAll(slices.Concat(o.honest, f.hosts), f.leaves))
	o.hosts, o.leaves, o.honest = f.hosts, f.leaves, slices.Insert(o.honest, 2, f.hosts...)
}

const slowKeepalive = 5 * time.Minute

func (o *operator) pause(most time.Duration) { o.RunFor(time.Duration(o.random.Int64N(int64(most)))) }

// installs returns a step's work on one gateway. With no issuer, it keeps its certificate.
func (o *operator) installs(by *issuer.Authority, trust *credential.Trust) func(*Node) {
	return func(n *Node) {
		reloads := len(o.hosts) > 0 && n.Config.Credentials != nil && o.random.IntN(2) == 0
		if by != nil {
			o.certificates[n] = by.Issue(n.ID())
		}
		if reloads {
			n.SetCredentials(o.certificates[n].Under(trust))
			return
		}
		n.PowerCut()
		n.Install(o.certificates[n].Under(trust))
		o.start(n)
	}
}

// theft returns the revocation of a gateway, through any agent. It is by the first of some authorities that has issued its certificate, or else the last.
func (o *operator) theft(authorities ...*issuer.Authority) func() {
	return func() {
		kept := 2 + len(o.hosts)
		stolen := o.honest[kept+o.random.IntN(len(o.honest)-kept)]
		o.honest, o.stolen = allBut(o.honest, stolen), append(o.stolen, stolen)
		own := stolen.Config.Credentials
		for i, by := range authorities {
			if _, err := by.Trust().Check(own.ID, own.Chain); err == nil || i == len(authorities)-1 {
				o.anyone().Revoke(by.Revocation(own.Number))
				return
			}
		}
	}
}

// leafTheft is as by an old copy of the authority's folder, which knows only the id. Under a utility's own CA it takes the number.
func (o *operator) leafTheft(by *issuer.Authority, ownCA bool) func() {
	return func() {
		stolen := o.leaves[o.random.IntN(len(o.leaves))]
		o.leaves, o.stolenLeaves = allBut(o.leaves, stolen), append(o.stolenLeaves, stolen)
		if ownCA {
			o.anyone().Revoke(by.Revocation(stolen.Config.Credentials.Number))
		} else {
			o.anyone().Revoke(by.Cutoff(stolen.ID())...)
		}
	}
}

func (o *operator) renewal(by *issuer.Authority) func() {
	return func() {
		agent := o.anyone()
		held, _ := agent.Keyring()
		agent.Revoke(by.Renewal(held.All())...)
	}
}

// step does some work on each gateway and gives some commands, in any order with a cut, a restart and the loss of a disk.
func (o *operator) step(name string, work func(*Node), commands ...func()) {
	o.t.Log(name)
	var heal func()
	acts := append(slices.Clone(commands),
		func() { heal = o.Partition(o.honest[len(o.honest)-1-o.random.IntN(len(o.honest)/2):]) },
		func() { o.start(o.anyone()) },
		func() { o.wipe(o.anyone()) })
	for _, n := range slices.Concat(o.honest, o.leaves) {
		acts = append(acts, func() {
			if work != nil && slices.Contains(slices.Concat(o.honest, o.leaves), n) {
				work(n)
			}
		})
	}
	for _, i := range o.random.Perm(len(acts)) {
		acts[i]()
		o.pause(3 * time.Second)
	}
	heal()
	o.mustBeOneFleet()
	if len(o.hosts) > 0 {
		o.mustHaveItsLeaves()
	}
}

// mustHaveItsLeaves gives them a keep-alive, since a host may have lost its disk.
func (o *operator) mustHaveItsLeaves() {
	o.t.Helper()
	for _, n := range o.stolenLeaves {
		o.wipe(n)
	}
	o.RunFor(slowKeepalive)
	for _, n := range slices.Concat(o.leaves, o.stolenLeaves) {
		call := LookupCall(n.ID())
		call.MaxAge, call.Timeout = 2*slowKeepalive, 10*time.Second
		answer := o.anyone().await(call)
		if honest := slices.Contains(o.leaves, n); honest != (answer.Outcome == search.Found) {
			o.t.Fatalf("%v is honest: %v, gets %v (%s), and has %+v", n.ID(), honest, answer.Outcome, answer.Reason, n.LeafStatus())
		}
	}
}

func (o *operator) wipe(n *Node) {
	n.PowerCut()
	n.SetDisk(nil)
	o.start(n)
}

func (o *operator) mustBeOneFleet() {
	o.t.Helper()
	o.RunFor(20 * time.Second) // A heal takes that much longer if the key changes.
	o.mustSettle(o.honest)
	o.RunFor(time.Minute)
	if file := o.honest[0].Config.Keys; len(file) > 1 {
		o.mustAll(o.honest, o.Now(), 0, "it has the file's keys", func(n *Node) bool { return slices.Equal(keysOf(n), file) })
	} else {
		o.mustShareOneKey(o.honest)
	}
	for _, n := range o.stolen {
		o.wipe(n)
	}
	o.mustAnswer(o.load(o.honest, 10*time.Second))
	for _, thief := range o.stolen {
		own := thief.Config.Credentials
		for _, n := range o.honest {
			held, keys := n.Keyring()
			if _, err := n.Config.Credentials.Trust.Check(own.ID, own.Chain); err == nil && held.Get(skipplus.ID(own.Number)).Version == 0 {
				o.t.Fatalf("%v would admit %v", n.ID(), thief.ID())
			}
			if slices.Contains(keysOf(thief), keys[0]) {
				o.t.Fatalf("%v has the key", thief.ID())
			}
		}
		o.mustNeverGet(search.Found, o.keepAsking(time.Second, o.honest, thief.ID()))
	}
}

// FERNMOOR_SEEDS overrides how many are played. Each is played with a utility's own CA too.
func TestEveryProcedureOfTheManualBearsFaultsAtEachStep(t *testing.T) {
	t.Parallel()
	seeds := uint64(3)
	_, _ = fmt.Sscan(os.Getenv("FERNMOOR_SEEDS"), &seeds)
	for _, ownCA := range []bool{false, true} {
		for seed := range seeds {
			t.Run(fmt.Sprint(seed, " own CA: ", ownCA), func(t *testing.T) { playProcedures(t, seed, ownCA, false) })
		}
		t.Run(fmt.Sprint("leaves, own CA: ", ownCA), func(t *testing.T) { playProcedures(t, seeds, ownCA, true) })
	}
}

func playProcedures(t *testing.T, seed uint64, ownCA, withLeaves bool) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: seed}, 20)
	o := &operator{fleet: f, random: rand.New(rand.NewPCG(seed, 0)), honest: nodes, certificates: map[*Node]issuer.Certificate{}}
	if withLeaves {
		o.addLeaves()
	} else {
		f.must(f.Converge(nodes))
	}
	rotate := func(old, key wire.Key) {
		for _, keys := range [][]wire.Key{{old, key}, {key, old}, {key}} {
			o.step("rotate the key", func(n *Node) { n.SetKeys(keys...) })
		}
	}
	old, next := issuer.New("old"), issuer.New("new")
	if ca := issuer.NewCA(rsaChainBytes); ownCA {
		old, next = ca.Revoker("old"), ca.Revoker("new")
	}

	rotate(FleetKey, wire.Key{2})
	o.step("move: give credentials", o.installs(old, old.Trust()))
	rotate(wire.Key{2}, wire.Key{3})
	o.step("move: end the key", nil, func() { o.anyone().Revoke(old.Revocation(credential.FleetKey)) })
	o.step("a stolen gateway", nil, o.theft(old))
	if withLeaves {
		o.step("a stolen leaf", nil, o.leafTheft(old, ownCA))
	}

	o.step("replace: trust both", o.installs(nil, next.Trust(old)), o.theft(old))
	o.step("replace: renew", nil, o.renewal(next), o.theft(old), o.theft(next))
	if ownCA {
		o.step("replace: renew what the old one has signed since", nil, o.renewal(next), o.theft(next))
	} else {
		o.step("replace: enroll", o.installs(next, next.Trust(old)), o.theft(old, next), o.theft(next))
	}
	o.step("replace: trust only the new", o.installs(nil, next.Trust()), o.theft(next))
	o.step("move: remove the key file", func(n *Node) {
		n.Config.Keys = nil
		o.start(n)
	}, o.theft(next))
	if withLeaves {
		o.step("a stolen leaf", nil, o.leafTheft(next, ownCA))
	}
}
