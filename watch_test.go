package fernmoor_test

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestAWatchFollowsRealGatewaysUntilItsOwnStops(t *testing.T) {
	t.Parallel()
	fleet, err := directorytest.StartFleet(2, 3, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer fleet.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	pull, stop := iter.Pull2(fleet[0].Watch(ctx, fernmoor.Prefix(directorytest.FeederID(2, 1), 16)))
	defer stop()
	// A stall of this process may lawfully make the watch stale. Only that, and the synced that ends it after the first, are passed over.
	listed, stale := false, false
	next := func() (fernmoor.Event, error) {
		for {
			switch event, err, _ := pull(); {
			case event.Kind == fernmoor.EventHeartbeat:
			case event.Kind == fernmoor.EventStale:
				stale = listed
			case event.Kind == fernmoor.EventSynced && stale:
				stale = false
			default:
				listed = listed || event.Kind == fernmoor.EventSynced
				return event, err
			}
		}
	}
	for _, want := range []fernmoor.EventKind{fernmoor.EventUp, fernmoor.EventUp, fernmoor.EventUp, fernmoor.EventSynced} {
		if event, err := next(); event.Kind != want || event.Time.IsZero() || (event.Gateway.Boot != 0) != (want == fernmoor.EventUp) {
			t.Fatalf("got %+v, %v; want %s", event, err, want)
		}
	}
	_ = fleet[4].Close()
	if event, err := next(); event.Kind != fernmoor.EventDown || event.Reason != "left" || event.Gateway.ID != directorytest.FeederID(2, 2) {
		t.Fatalf("after a clean stop: %+v, %v", event, err)
	}
	if outage := fleet[0].Outage(); len(outage.Watched) != 1 || len(outage.Dark) != 1 || outage.Dark[0].Gateway.ID != directorytest.FeederID(2, 2) {
		t.Errorf("the outage is %+v", outage)
	}
	_ = fleet[0].Close()
	if event, err := next(); !errors.As(err, new(*fernmoor.RetryError)) {
		t.Fatalf("after its own stop: %+v, %v", event, err)
	}
}

func TestWatchesPastTheLimitsAreRefused(t *testing.T) {
	t.Parallel()
	g, err := fernmoor.Start(fernmoor.Config{ID: 1, Keys: []fernmoor.Key{fernmoor.NewKey()}, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	apart := make([]fernmoor.Range, fernmoor.MaxWatchedRanges+1)
	for i := range apart {
		apart[i] = fernmoor.Prefix(fernmoor.ID(2*i), 64)
	}
	open := func(ranges ...fernmoor.Range) (stop func(), err error) {
		pull, stop := iter.Pull2(g.Watch(t.Context(), ranges...))
		t.Cleanup(stop)
		_, err, _ = pull()
		return stop, err
	}
	for _, bad := range [][]fernmoor.Range{nil, apart, {{From: 2, To: 1}}} {
		if _, err := open(bad...); !errors.Is(err, fernmoor.ErrInvalid) {
			t.Errorf("%d ranges: %v", len(bad), err)
		}
	}
	stop, err := open(apart[1:]...)
	if _, refusal := open(apart[0]); err != nil || !errors.As(refusal, new(*fernmoor.RetryError)) {
		t.Fatalf("at the limit: %v; past it: %v", err, refusal)
	}
	stop()
	if _, err := open(apart[0]); err != nil {
		t.Errorf("after the other watch has ended: %v", err)
	}
}
