package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// marking returns how many of some gateways mark their denial of another.
func (f fleet) marking(origins []*Node, denied *Node) (count int) {
	f.t.Helper()
	for _, n := range origins {
		answer := n.Lookup(denied.ID())
		if answer.Outcome != search.NotFound {
			f.t.Fatalf("%v got %+v", n.ID(), answer)
		}
		if answer.Partitioned {
			count++
		}
	}
	return count
}

func TestTheRestOfAFleetIsNotMarkedOnceManyAreRevoked(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, nodes := certifiedFleet(t, seed, 24)
			f.RunFor(time.Minute)
			if seed%2 == 0 {
				rand.New(rand.NewPCG(seed, 0)).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			}
			stolen, rest := nodes[:10+seed/2], nodes[10+seed/2:]
			var entries []register.Entry
			for _, n := range stolen {
				entries = append(entries, f.Authority.Revocation(n.Config.Credentials.Number))
			}
			rest[0].Revoke(entries...)
			f.RunFor(2 * time.Minute)
			if count := f.marking(rest, stolen[0]); count > 0 {
				t.Errorf("%d of %d mark their answers", count, len(rest))
			}

			few := slices.Clone(rest[:3])
			f.Partition(few)
			f.RunFor(30 * time.Second)
			if count := f.marking(few, rest[3]); count < len(few) {
				t.Errorf("only %d of %d that are then cut off mark theirs", count, len(few))
			}
		})
	}
}

func TestRevokedCertificatesThatNobodyUsesTakeNoMarkFromACut(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 24)
	f.RunFor(time.Minute)
	few := nodes[:10]
	f.revokeOthers(nodes[0], len(nodes))
	f.RunFor(3 * time.Second)
	f.Partition(few)
	f.RunFor(time.Minute)
	if count := f.marking(few, nodes[20]); count < len(few) {
		t.Errorf("only %d of %d mark their answers", count, len(few))
	}
}

func TestAGatewayWhoseAddressChangesMarksNoAnswer(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, nodes := newFleet(t, Settings{Seed: seed}, 12+10*int(seed))
			f.must(f.Converge(nodes))
			moved, dead := nodes[seed], nodes[len(nodes)-2]
			dead.Stop()
			f.RunFor(time.Minute)
			moved.Readdress(f.Address(1000))
			for _, call := range f.keepAsking(20*time.Second, []*Node{moved}, dead.ID()) {
				if call.Answer.Partitioned {
					t.Fatalf("from %v to %v: %+v", call.Began, call.Ended, call.Answer)
				}
			}
		})
	}
}
