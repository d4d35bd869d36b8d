package fernmoor_test

import (
	"context"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// downsOf stops some members once a watch is synced, and returns their down events.
func downsOf(ctx context.Context, t *testing.T, g *fernmoor.Gateway, members []*node.Node) (downs []fernmoor.Event) {
	for event, err := range g.Watch(ctx, fernmoor.Prefix(0, 0)) {
		if err != nil {
			t.Fatal(err)
		}
		if event.Kind == fernmoor.EventSynced {
			for _, m := range members {
				_ = m.Close()
			}
		}
		if event.Kind == fernmoor.EventDown {
			if downs = append(downs, event); len(downs) == len(members) {
				break
			}
		}
	}
	return downs
}

// Two members leave, and one returns. The news of that is dropped, as in a short fade, so only the gateway's own lookup can show it.
func TestAGatewayLooksAHeldDownUpOnceMore(t *testing.T) {
	t.Parallel()
	const returner, leaver, delay = 0x30, 0x40, time.Second
	fleet := nodetest.Fleet(t, 4, node.Config{})
	g := (*fernmoor.Gateway)(fleet[0])
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	downs := downsOf(ctx, t, g, fleet[2:])
	nodetest.AwaitFound(t, fleet[0], nodetest.Start(t, node.Config{ID: returner, Seeds: nodetest.Seeds(fleet[0])}))

	// The downs are held from now on, among the heartbeats of a quiet watch.
	held := func(yield func(fernmoor.Event, error) bool) {
		for _, down := range downs {
			down.Steady = clock.Steady()
			yield(down, nil)
		}
		for ctx.Err() == nil && yield(fernmoor.Event{Kind: fernmoor.EventHeartbeat, Steady: clock.Steady()}, nil) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	const beatsAfter = 100
	beats := 0
	for event, err := range fernmoor.DownAfter(delay, held) {
		if err != nil {
			t.Fatal(err)
		}
		if event.Kind == fernmoor.EventDown && event.Gateway.ID != leaver {
			t.Fatalf("%s is down, though it has returned", event.Gateway.ID)
		}
		if event.Kind == fernmoor.EventDown || beats > 0 {
			if beats++; beats == beatsAfter {
				return
			}
		}
	}
	t.Error("the one that stays away is never down")
}
