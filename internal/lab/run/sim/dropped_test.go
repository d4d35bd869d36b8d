package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// afterStepFour returns a fleet in which one gateway still has the old authority's certificate, and the new authority.
func afterStepFour(t *testing.T, seed uint64, size int) (f fleet, old *Node, next *issuer.Authority) {
	f, nodes := newFleet(t, Settings{Seed: seed, Certificates: true}, size)
	old, next = nodes[size/2], issuer.New("new")
	both := next.Trust(f.Authority)
	for _, n := range nodes {
		n.Install(next.Issue(n.ID()).Under(both))
	}
	old.Install(f.Authority.Issue(old.ID()).Under(both))
	f.must(f.Converge(nodes))
	nodes[0].Revoke(next.Renewal(register.Table{}.All())...)
	f.RunFor(time.Minute)
	return f, old, next
}

func TestAGatewayOfADroppedAuthorityLosesTheKey(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{0, 7 * time.Second, time.Minute} {
		t.Run(apart.String(), func(t *testing.T) {
			f, thief, next := afterStepFour(t, 1, 12)
			honest := except(f.Nodes(), thief)
			for _, n := range honest {
				f.RunFor(apart)
				f.install(n, next, next.Trust())
			}
			f.RunFor(80 * time.Second)
			f.mustShareOneKey(honest)
			key := keysOf(honest[0])
			if slices.Contains(keysOf(thief), key[0]) {
				t.Fatal("the thief has the key")
			}
			f.install(honest[3], next, next.Trust())
			f.mustAnswer(f.load(except(honest, honest[3]), time.Minute))
			f.mustAll(honest, f.Now(), 0, "a further restart changes no key", func(n *Node) bool { return slices.Equal(keysOf(n), key) })
		})
	}
}

// The last two restart while a key spreads, which they have given away, and at first reach only each other.
func TestAKeyThatSpreadAtTheLastRestartIsReplacedToo(t *testing.T) {
	t.Parallel()
	f, thief, next := afterStepFour(t, 1, 12)
	honest := except(f.Nodes(), thief)
	site := honest[:2]
	for _, n := range honest[3:] {
		f.install(n, next, next.Trust())
	}
	f.RunFor(2 * time.Minute)
	f.install(honest[2], next, next.Trust())
	f.mustAll(append([]*Node{thief}, site...), f.Now(), time.Minute, "a key spreads", func(n *Node) bool { return len(keysOf(n)) > 1 })
	heal := f.Partition(site)
	for _, n := range site {
		n.PowerCut()
		n.Install(next.Issue(n.ID()).Under(next.Trust()))
		n.Start(site[0].Address(), site[1].Address(), honest[2].Address())
	}
	f.mustAll(site, f.Now(), time.Minute, "they join each other", isJoined)
	f.RunFor(time.Second)
	heal()
	f.RunFor(2 * time.Minute)
	f.mustShareOneKey(honest)
	if slices.Contains(keysOf(thief), keysOf(honest[0])[0]) {
		t.Fatal("the thief has the key")
	}
}

// It gets each key from those that have yet to drop the old authority.
func TestAGatewayThatMissedItsEnrollmentTroublesNoOther(t *testing.T) {
	t.Parallel()
	for _, left := range []int{0, 1, 6} {
		t.Run(fmt.Sprint(left, " left"), func(t *testing.T) {
			f, missed, next := afterStepFour(t, 1, 16)
			others := except(f.Nodes(), missed)
			missed.PowerCut()
			for _, n := range others[left:] {
				f.install(n, next, next.Trust())
			}
			f.RunFor(2 * time.Minute)
			missed.Start(others[0].Address(), others[1].Address())
			f.mustAnswer(f.load(others, time.Minute), missed)
			f.mustAnswer(f.load(others, 2*time.Minute))
		})
	}
}

func TestAMemberThatMissedItsEnrollmentHoldsUpNoRangeForTenSeconds(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{0, 100 * time.Millisecond, 2 * time.Second} {
		for seed := uint64(1); seed <= 2; seed++ {
			t.Run(fmt.Sprint(apart, " apart, seed ", seed), func(t *testing.T) {
				f, missed, next := afterStepFour(t, seed, 24)
				others := except(f.Nodes(), missed)
				for _, n := range others {
					n.SetCredentials(next.Enroll(n.ID()))
					f.RunFor(apart)
				}
				var calls []*Call
				for after := time.Duration(0); after < 40*time.Second; after += time.Second {
					call := RangeCall(skipplus.Range{From: missed.ID() - 1, To: missed.ID() + 1})
					call.Timeout, calls = 10*time.Second, append(calls, call)
					others[0].Ask(f.Now()+after, call)
				}
				for i, call := range f.finish(calls) {
					if call.Answer.Outcome != search.Complete {
						t.Errorf("after %d s: %+v", i, call.Answer.Outcome)
					}
				}
			})
		}
	}
}

// A third of the fleet has dropped the old authority. The rest still reach the member, so the first may neither list nor deny it.
func TestAMemberThatOnlySomeTrustIsNeitherFoundNorDeniedByTheOthers(t *testing.T) {
	t.Parallel()
	f, missed, next := afterStepFour(t, 1, 24)
	others := except(f.Nodes(), missed)
	dropped, trusting := others[:len(others)/3], others[len(others)/3:]
	for _, n := range dropped {
		n.SetCredentials(next.Enroll(n.ID()))
		f.RunFor(2 * time.Second)
	}
	f.RunFor(time.Minute)
	feeder := skipplus.Range{From: missed.ID() - 1, To: missed.ID() + 1}
	var refusals []error
	for _, n := range dropped {
		lookup, members := n.Lookup(missed.ID()).Outcome, n.Range(feeder).Outcome
		if lookup != search.Retry || members != search.Retry {
			t.Errorf("%v has dropped its authority, and answers %v and %v", n.ID(), lookup, members)
		} else {
			refusals = append(refusals, fmt.Errorf("%v refuses its feeder", n.ID()))
		}
	}
	knownbug.Always(t, "n-member-that-only-some-trust", errors.Join(refusals...))
	for _, n := range trusting {
		if answer := n.Range(feeder); answer.Outcome != search.Complete || len(answer.Members) != 1 {
			t.Errorf("%v trusts it, and answers %v with %v", n.ID(), answer.Outcome, answer.Members)
		}
	}
}
