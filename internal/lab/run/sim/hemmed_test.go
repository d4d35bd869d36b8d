package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestAWatcherWithTwoWaysOutIsSynced(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f, nodes := newFleet(t, Settings{Seed: seed}, 32)
		f.must(f.Converge(nodes))
		watcher, synced := nodes[10+seed], false
		f.cut([]*Node{watcher}, except(nodes, append(neighborsOf(watcher, nodes)[:2], watcher)...))
		f.RunFor(30 * time.Second)
		watcher.Watch(Watch{Ranges: []skipplus.Range{skipplus.WholeLine}, Told: func(_ time.Duration, e watch.Event) {
			synced = synced || e.Kind == watch.Synced
		}})
		if f.RunFor(time.Minute); !synced {
			t.Errorf("seed %d: the watch was not synced in a minute", seed)
		}
	}
}
