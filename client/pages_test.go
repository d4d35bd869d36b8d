package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

// scatter has each agent reach some of 40 ids, and miss some others. It returns those that any reaches, and those only missed.
func scatter(random *rand.Rand, sites []*site) (reached, silent []fernmoor.ID) {
	shares := []float64{random.Float64(), random.Float64(), random.Float64()}
	for id := range fernmoor.ID(40) {
		heard, missed := false, false
		for i, s := range sites {
			if random.Float64() < shares[i] {
				s.Members, heard = append(s.Members, peer(id)), true
			} else if random.IntN(2) == 0 {
				s.Silent, missed = append(s.Silent, fernmoor.Peer{ID: id}), true
			}
		}
		if heard {
			reached = append(reached, id)
		} else if missed {
			silent = append(silent, id)
		}
	}
	return reached, silent
}

func TestPagesAddUpToAllThatAnyAgentReaches(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			sites := []*site{newSite(t), newSite(t), newSite(t)}[:1+random.IntN(3)]
			reached, silent := scatter(random, sites)
			client, limit := clientOf(t, sites...), 1+random.IntN(9)
			var members, missed []fernmoor.ID
			first := func(rest fernmoor.Range) (fernmoor.Page, error) { return client.Range(t.Context(), rest, limit) }
			for page, err := range fernmoor.Follow(fernmoor.Prefix(0, 0), first) {
				if err != nil || len(page.Gateways) > limit {
					t.Fatalf("seed %d: got %+v, %v", seed, page, err)
				}
				for _, member := range page.Gateways {
					members = append(members, member.ID)
				}
				for _, member := range page.Silent {
					missed = append(missed, member.ID)
				}
			}
			if !slices.Equal(members, reached) || !slices.Equal(missed, silent) {
				t.Errorf("seed %d: got %v and silent %v, want %v and %v", seed, members, missed, reached, silent)
			}
		})
	}
}

func TestATagDoesNotMakeTheLivingSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := newSite(t, 1, 2), newSite(t, 1)
		near.Silent, far.Silent = []fernmoor.Peer{peer(3)}, []fernmoor.Peer{peer(2), peer(3)}
		page, err := clientOf(t, far, near).Records(t.Context(), fernmoor.Prefix(0, 0), 0, "recloser")
		if err != nil || !slices.Equal(page.Silent, near.Silent) {
			t.Errorf("got %+v, %v", page, err)
		}
	})
}

func TestAFrozenAgentDelaysOnlyTheFirstPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stuck := newSite(t)
		stuck.frozen.Store(true)
		client, began := clientOf(t, stuck, newSite(t, 1, 2)), time.Now()
		for range 20 {
			if page, err := client.Range(t.Context(), fernmoor.Prefix(0, 0), 0); err != nil || len(page.Gateways) != 2 {
				t.Fatalf("got %+v, %v", page, err)
			}
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("took %s", took)
		}
	})
}
