package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// calmWatch is a watch of all gateways, none of which may go down or restart.
type calmWatch map[skipplus.ID]watch.Event

func (f fleet) watchCalmly(origin *Node) calmWatch {
	told := calmWatch{}
	origin.Watch(Watch{Ranges: []skipplus.Range{skipplus.WholeLine}, Told: func(at time.Duration, e watch.Event) {
		before, known := told[e.Gateway.ID]
		if e.Kind == watch.Down || e.Kind == watch.Up && known && e.Run != before.Run {
			f.t.Errorf("at %v the watch was told %+v", at, e)
		}
		if e.Kind == watch.Up {
			told[e.Gateway.ID] = e
		}
	}})
	return told
}

func (w calmWatch) hasProfileOf(n *Node) bool {
	up, known := w[n.ID()]
	return known && slices.Equal(up.Profile.Bytes(), n.Config.Profile)
}

func TestWatchesAndLookupsFollowAProfileWithinARun(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 6)
	origin := f.members[0]
	told := f.watchCalmly(origin)
	f.mustAll(f.Nodes(), f.Now(), time.Minute, "it is listed", told.hasProfileOf)
	for _, text := range []string{"first", "second", "", "first"} {
		for _, n := range f.Nodes() {
			n.SetProfile([]byte(text))
		}
		f.mustAll(f.Nodes(), f.Now(), 15*time.Second, "the watch has "+text, told.hasProfileOf)
		for _, n := range f.Nodes() {
			if answer := origin.Lookup(n.ID()); answer.Outcome != search.Found || string(answer.Profile) != text {
				t.Fatalf("%v has %q, and a lookup says %+v", n.ID(), text, answer)
			}
		}
	}
}

func TestAWatchGetsAProfileWhoseNewsWasLost(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 40)
	told := f.watchCalmly(nodes[0])
	f.mustAll(nodes, f.Now(), time.Minute, "it is listed", told.hasProfileOf)
	unblock := f.Block(nodes[20:], nodes[:1])
	for _, n := range nodes {
		n.SetProfile([]byte("new"))
	}
	f.RunFor(time.Second)
	unblock()
	f.mustAll(nodes, f.Now(), 20*time.Second, "the watch has it", told.hasProfileOf)
}

// reloading is a fleet whose credentials change under load.
type reloading struct {
	*leafFleet
	certificates map[*Node]issuer.Certificate
	apart        time.Duration
}

// step gives each gateway a list of authorities, and a new certificate unless the issuer is nil.
func (r *reloading) step(name string, by *issuer.Authority, trust *credential.Trust) {
	r.t.Helper()
	r.underLoad(name, func() {
		for _, n := range r.Nodes() {
			if by != nil {
				r.certificates[n] = by.Issue(n.ID())
			}
			n.SetCredentials(r.certificates[n].Under(trust))
			r.RunFor(r.apart)
		}
	})
}

func (r *reloading) underLoad(name string, work func()) {
	r.t.Helper()
	r.t.Log(name, "at", r.Now())
	calls := r.load(r.Nodes(), time.Duration(len(r.Nodes()))*r.apart+2*time.Minute)
	work()
	r.mustAnswer(calls)
	r.mustShareOneKey(slices.Concat(r.members, r.hosts))
	for _, n := range r.Nodes() {
		if warns(n, base.WarnUntrusted) || warns(n, base.WarnRevoked) {
			r.t.Fatalf("%v warns %v", n.ID(), n.Status().Warnings)
		}
	}
}

func TestAnAuthorityIsReplacedByReloadsAndNobodyNotices(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{0, 2 * time.Second} {
		for _, renewed := range []bool{true, false} {
			t.Run(fmt.Sprint(apart, " apart, all renewed: ", renewed), func(t *testing.T) {
				old, next := issuer.New("old"), issuer.New("new")
				r := reloading{newCertifiedLeafFleet(t, old, 1, 6), map[*Node]issuer.Certificate{}, apart}
				r.watchCalmly(r.members[1])
				var replaced []wire.Entry
				for _, n := range r.Nodes() {
					replaced = append(replaced, old.Revocation(n.Config.Credentials.Number))
				}
				r.step("renew each certificate", old, old.Trust())
				r.underLoad("revoke those before", func() { r.members[2].Revoke(replaced...) })
				r.step("trust both", nil, next.Trust(old))
				held, before := r.members[2].Keyring()
				r.underLoad("hand over", func() { r.members[2].Revoke(next.Renewal(held.All())...) })
				if !renewed {
					r.underLoad("a thief signs", func() { r.members[2].Revoke(old.Revocation(1)) })
					_, before = r.members[2].Keyring()
				}
				r.step("enroll", next, next.Trust(old))
				r.step("trust only the new", nil, next.Trust())
				if slices.Equal(keysOf(r.members[2]), before) {
					t.Fatal("the fleet has kept the key that the old authority's gateways have")
				}
			})
		}
	}
}

func TestLongChainsAreReplacedByReloads(t *testing.T) {
	ca := issuer.NewCA(rsaChainBytes)
	old, next := ca.Revoker("old"), ca.Revoker("new")
	r := reloading{newCertifiedLeafFleet(t, old, 1, 6), map[*Node]issuer.Certificate{}, time.Second}
	r.watchCalmly(r.members[1])
	r.step("renew each certificate, and trust both", old, next.Trust(old))
	held, _ := r.members[2].Keyring()
	r.underLoad("hand over", func() { r.members[2].Revoke(next.Renewal(held.All())...) })
	r.step("trust only the new", nil, next.Trust())
}

func TestAReloadThatDropsAnAuthorityShutsItsGatewaysOut(t *testing.T) {
	old, next := issuer.New("old"), issuer.New("new")
	f := newCertifiedLeafFleet(t, old, 1, 4)
	skipped := []*Node{f.members[5], f.leaves[1]}
	others, certificates := except(f.Nodes(), skipped...), map[*Node]issuer.Certificate{}
	for _, n := range f.Nodes() {
		n.SetCredentials(old.Issue(n.ID()).Under(next.Trust(old)))
	}
	f.members[0].Revoke(next.Renewal(slices.Values([]wire.Entry{}))...)
	for _, n := range others {
		certificates[n] = next.Issue(n.ID())
		n.SetCredentials(certificates[n].Under(next.Trust(old)))
	}
	f.mustAnswer(f.load(f.Nodes(), time.Minute))
	for _, n := range others {
		n.SetCredentials(certificates[n].Under(next.Trust()))
	}
	for _, n := range skipped {
		f.mustNeverGet(search.Found, f.keepAsking(30*time.Second, except(f.members, skipped...), n.ID()))
	}
	f.mustAnswer(f.load(others, time.Minute))
	if slices.Contains(keysOf(skipped[0]), keysOf(f.members[0])[0]) {
		t.Fatal("it has the key")
	}
	for _, n := range skipped {
		n.SetCredentials(next.Enroll(n.ID()))
	}
	f.mustAll(skipped, f.Now(), 30*time.Second, "it is back by a reload", f.isFound)
}

func (f *leafFleet) isFound(n *Node) bool { return f.members[0].Lookup(n.ID()).Outcome == search.Found }

func TestARevokedLeafIsBackAfterAReloadWithANewCertificate(t *testing.T) {
	authority := issuer.New("fleet")
	f := newCertifiedLeafFleet(t, authority, 1, 4)
	n := f.leaves[1]
	f.members[0].Revoke(authority.Revocation(n.Config.Credentials.Number))
	f.RunFor(time.Minute)
	if f.isFound(n) {
		t.Fatal("it is found though it is revoked")
	}
	n.SetCredentials(authority.Enroll(n.ID()))
	f.mustAll([]*Node{n}, f.Now(), 30*time.Second, "it is back by a reload", f.isFound)
}

func TestALeafThatAHostHasMissedRenewingCanFallBackOnThatHost(t *testing.T) {
	old, next := issuer.New("old"), issuer.New("new")
	f := newCertifiedLeafFleet(t, old, 1, 4)
	r, n := reloading{f, map[*Node]issuer.Certificate{}, 0}, f.leaves[1]
	r.step("trust both", old, next.Trust(old))
	f.members[0].Revoke(next.Renewal(slices.Values([]wire.Entry{}))...)
	unblock := f.Block([]*Node{n}, f.hosts[:1])
	r.step("enroll", next, next.Trust(old))
	r.step("trust only the new", nil, next.Trust())
	unblock()
	f.Block([]*Node{n}, f.hosts[1:])
	f.RunFor(5 * time.Minute)
	if !f.isFound(n) {
		t.Fatalf("a lookup says %+v", f.members[0].Lookup(n.ID()))
	}
}

func TestAReplacedCertificateMayBeRevokedWithinSeconds(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 60)
	f.watchCalmly(nodes[0])
	calls := f.load(nodes, time.Minute)
	var replaced []wire.Entry
	for _, n := range nodes {
		replaced = append(replaced, f.Authority.Revocation(n.Config.Credentials.Number))
		n.SetCredentials(f.Authority.Enroll(n.ID()))
	}
	f.mustAll(nodes, f.Now(), 3*time.Second, "it has the certificates of its neighbors", func(n *Node) bool {
		return !slices.ContainsFunc(nodes, func(other *Node) bool {
			return holdsID(n, other.ID()) && n.current().CertificateAt(other.Pointer()) != other.Config.Credentials.Number
		})
	})
	nodes[1].Revoke(replaced...)
	f.mustAnswer(calls)
}

func TestALeafThatReloadsWhileItAsksGetsItsAnswerAndNoWarning(t *testing.T) {
	f := newCertifiedLeafFleet(t, issuer.New("fleet"), 1, 2)
	n := f.leaves[0]
	for after := time.Duration(0); after < 400*time.Millisecond; after += 20 * time.Millisecond {
		call := LookupCall(f.members[0].ID())
		n.Ask(f.Now(), call)
		f.RunFor(after)
		n.SetCredentials(f.Authority.Enroll(n.ID()))
		if f.mustAnswer([]*Call{call}); warns(n, base.WarnUntrusted) {
			t.Fatalf("reloaded %v into a request, it takes its host for another authority's", after)
		}
	}
}
