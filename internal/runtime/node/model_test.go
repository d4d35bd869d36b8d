package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// This is the part of the record's model that needs real watches. Gateways come and go while a center watches them, and after it has stopped.
func TestWhatAnEndedWatchHasSeenDecidesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playEndedWatch(t, seed) }) // In turn, since they share a key.
	}
}

func playEndedWatch(t *testing.T, seed uint64) {
	targets := fernmoor.Range{From: 0x100, To: 0x103}
	random, seeds := rand.New(rand.NewPCG(seed, 0)), nodetest.Seeds(nodetest.Fleet(t, 8, node.Config{DataDir: t.TempDir()})[0])
	center := nodetest.Start(t, node.Config{ID: 1, Seeds: seeds, Picture: []fernmoor.Range{{To: targets.From - 1}}})
	g, running := (*fernmoor.Gateway)(center), map[fernmoor.ID]*node.Node{}
	play := func(runs func() bool) (dark []fernmoor.ID) {
		for id := targets.From; id <= targets.To; id++ {
			if !runs() {
				dark = append(dark, id)
			} else if running[id] == nil {
				running[id] = nodetest.Start(t, node.Config{ID: id, Seeds: seeds})
			}
		}
		for id, n := range running {
			if nodetest.AwaitFound(t, center, n); slices.Contains(dark, id) {
				must(t, n.Close())
				delete(running, id)
			}
		}
		return dark
	}
	see := func(dark []fernmoor.ID) {
		nodetest.Eventually(t, "the watch has seen that", func() (seen bool) {
			center.ReadLedger(func(known *ledger.Ledger, _ time.Time) {
				districts := known.Districts([]fernmoor.Range{targets}, 1)
				seen = len(districts) == 1 && districts[0].Up == len(running) && districts[0].Dark == len(dark)
			})
			return seen && g.Outage().Complete
		})
	}
	toss := func() bool { return random.IntN(2) == 0 }
	feed, err := center.Watch([]fernmoor.Range{targets})
	must(t, err)
	see(play(func() bool { return true }))
	see(play(toss))
	feed.Close()
	dark := play(toss)
	if outage := g.Outage(); outage.Complete && slices.ContainsFunc(idsOf(outage.Dark), func(id fernmoor.ID) bool { return running[id] != nil }) {
		t.Errorf("a complete list has %v, and only %v are dark", idsOf(outage.Dark), dark)
	}
	total := 0
	nodetest.Eventually(t, "the dark are retired", func() bool {
		count, err := g.Retire(targets)
		total += count
		return err == nil && (total > len(dark) || slices.Equal(idsOf(g.Retired()), dark))
	})
	if total != len(dark) {
		t.Errorf("%d are confirmed as retired, and only %v are dark", total, dark)
	}
}
