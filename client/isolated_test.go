package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

// isolate leaves an agent able to find only its own gateway.
func (s *site) isolate(own fernmoor.ID) {
	s.Members, s.Self.ID, s.Self.Warnings = []fernmoor.Peer{peer(own)}, own, []fernmoor.Warning{{Code: "isolated"}}
	s.Repairing = []fernmoor.Range{{To: own - 1}, {From: own + 1, To: ^fernmoor.ID(0)}}
	s.pagesHang, s.Self.Neighbors = true, nil
}

// deafen leaves an agent that has given up its last neighbor, and finds nothing.
func (s *site) deafen() {
	s.deafenJustNow()
	s.Self.Neighbors = nil
}

func (s *site) deafenJustNow() {
	s.delay, s.Self.Warnings = never, []fernmoor.Warning{{Code: "isolated"}}
}

func TestAnIsolatedAgentThatStillHasNeighborsHoldsADenialForOneRoundTrip(t *testing.T) {
	for kind, request := range requests {
		synctest.Test(t, func(t *testing.T) {
			deaf := newSite(t)
			deaf.deafenJustNow()
			began := time.Now()
			if got := request(t.Context(), clientOf(t, newSite(t, 1), deaf)); got.err != nil || time.Since(began) > time.Second+longestRoundTrip {
				t.Errorf("%s: got %+v after %s", kind, got, time.Since(began))
			}
		})
	}
}

func TestAnIsolatedAgentThatStillHasNeighborsHoldsADownForOneRoundTrip(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		a.deafenJustNow()
		a.say("stale hears no other")
		b.Remove(2)
		b.say("down 2")
		v.expect(time.Second+longestRoundTrip, "down 2")
		v.expect(time.Minute, "")
	})
}

func TestARangeListsAnIsolatedAgentsOwnGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1, 2, 3), newSite(t)
		a.Silence(2)
		b.isolate(2)
		b.Profiles[2] = fernmoor.Profile{Tags: []string{"recloser"}}
		client, all := clientOf(t, a, b), fernmoor.Prefix(0, 0)
		for _, limit := range []int{0, 1} {
			var got []fernmoor.Peer
			for page, err := range fernmoor.Follow(all, func(rest fernmoor.Range) (fernmoor.Page, error) { return client.Range(t.Context(), rest, limit) }) {
				if got = append(got, page.Gateways...); err != nil || len(page.Silent) > 0 {
					t.Errorf("got %+v, %v", page, err)
				}
			}
			if !slices.Equal(got, []fernmoor.Peer{peer(1), peer(2), peer(3)}) {
				t.Errorf("in pages of %d: got %v", limit, got)
			}
		}
		for tag, want := range map[string]int{"recloser": 1, "meter": 0} {
			if page, err := client.Records(t.Context(), all, 0, tag); err != nil || len(page.Gateways) != want || len(page.Silent) > 0 {
				t.Errorf("with the tag %s: got %+v, %v", tag, page, err)
			}
		}
		if page, err := client.Range(t.Context(), fernmoor.Range{From: 3, To: 9}, 0); err != nil || len(page.Gateways) != 1 {
			t.Errorf("beside it: got %+v, %v", page, err)
		}
	})
}

func TestADistantIsolatedAgentHasTimeToFindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1), newSite(t)
		b.isolate(2)
		b.roundTrip = 2 * grace
		client := clientOf(t, a, b)
		client.agents[1].pulse.distant = true
		for range 3 {
			if _, err := client.Lookup(t.Context(), absent); !errors.Is(err, fernmoor.ErrNotFound) {
				t.Fatal(err)
			}
		}
		if _, err := client.Lookup(t.Context(), 2); err != nil {
			t.Error(err)
		}
	})
}

func TestAWatchSoonLearnsTheFateOfAGatewayThatOnlyLookupsReach(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(a, b *site)
		within time.Duration
		want   string
	}{
		"its agent stops":            {func(_, b *site) { b.stop() }, 2 * time.Second, "down 2"},
		"its agent finds it no more": {func(_, b *site) { b.Remove(2) }, findLasts + time.Second, "down 2"},
		"lookups are refused":        {func(a, b *site) { a.busyUntil, b.busyUntil = time.Now().Add(never), time.Now().Add(never) }, findLasts + doubtLasts, "stale"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, b := newSite(t, 1, 2, 3), newSite(t, 1, 2, 3)
				client := clientOf(t, a, b)
				client.timeout = time.Minute
				v := watchWith(t, client)
				v.expect(time.Second, listed)
				b.isolate(2)
				b.say("stale hears no other")
				wait(5 * time.Second)
				a.Remove(2)
				a.say("down 2")
				v.expect(2*time.Second, "")
				c.fault(a, b)
				v.expect(c.within, c.want)
			})
		})
	}
}

func TestADownThatNoLookupSettlesMakesTheWatchStale(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		b.isolate(3)
		b.say("stale hears no other")
		wait(5 * time.Second)
		a.busyUntil = time.Now().Add(time.Minute)
		a.Remove(2)
		a.say("down 2")
		v.expect(doubtLasts+time.Second, "stale")
		v.expect(time.Minute, "down 2, synced")
	})
}

func TestShortAttemptsAddUpBesideAnAgentThatIsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := newSite(t, 2)
		far.frozen.Store(true)
		client := clientOf(t, newSite(t, 1), far)
		client.agents[1].pulse.distant = true
		attempt := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			_, err := client.Lookup(ctx, 3)
			return err
		}
		retry, refused := errors.AsType[*fernmoor.RetryError](attempt())
		if !refused || !strings.Contains(retry.Reason, "a timeout of 4 s") {
			t.Fatalf("at first: got %v", retry)
		}
		wait(retry.After)
		if err := attempt(); !errors.Is(err, fernmoor.ErrNotFound) {
			t.Errorf("then: got %v", err)
		}
	})
}

func TestANewWatchAndTheOutageHaveAnIsolatedAgentsOwnGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1, 2, 3, 4), newSite(t)
		a.Silence(2)
		a.Silence(4)
		b.isolate(2)
		b.seesNothing = true
		client := clientOf(t, a, b)
		if outage, err := client.Outage(t.Context()); err != nil || len(outage.Dark) != 1 || outage.Dark[0].Gateway.ID != 4 {
			t.Errorf("got %+v, %v", outage, err)
		}
		v := watchWith(t, client)
		v.expect(time.Minute, "up 1, up 3, up 2, synced")
		b.stop()
		v.expect(3*time.Second, "down 2")
		b.off.Store(false)
		v.expect(time.Minute, "up 2")

		for event, err := range client.Watch(t.Context(), fernmoor.Range{From: 3, To: 9}) {
			if err != nil || event.Gateway.ID == 2 {
				t.Errorf("beside it: got %+v, %v", event, err)
			}
			if event.Kind == fernmoor.EventSynced {
				break
			}
		}
	})
}

func TestAWatchShowsTheRestartOfAnIsolatedAgentsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1, 2, 3), newSite(t)
		a.Silence(2)
		b.isolate(2)
		b.seesNothing, b.Self.Boot = true, 7
		v := watchThrough(t, a, b)
		v.expect(time.Minute, "up 1, up 3, up 2, synced")
		b.Self.Boot = 8
		if v.expect(15*time.Second, "up 2"); v.last.Gateway.Boot != 8 {
			t.Errorf("got %+v", v.last)
		}
		v.expect(time.Minute, "")
	})
}

func TestARangeIsARetryWhileAnIsolatedAgentIsTooBusyToFindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1, 2, 3), newSite(t)
		a.Silence(2)
		b.isolate(2)
		b.busyUntil, b.pagesHang = time.Now().Add(time.Minute), false
		client := clientOf(t, a, b)
		if page, err := client.Range(t.Context(), fernmoor.Prefix(0, 0), 0); !isRetry(err) {
			t.Errorf("got %+v, %v", page, err)
		}
		if _, err := client.Range(t.Context(), fernmoor.Range{From: 3, To: 9}, 0); err != nil {
			t.Errorf("beside it: got %v", err)
		}
		// One that has no address to be found at would hold its feeder up for good.
		b.busyWith = "this gateway has no neighbors"
		if page, err := client.Range(t.Context(), fernmoor.Prefix(0, 0), 0); err != nil || len(page.Gateways) != 2 {
			t.Errorf("once it does not find itself: got %+v, %v", page, err)
		}
	})
}

func TestALookupIsNoDenialWhileAnIsolatedAgentIsTooBusyToFindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1, 2, 3), newSite(t)
		a.Silence(2)
		b.isolate(2)
		b.busyUntil = time.Now().Add(time.Minute)
		client := clientOf(t, a, b)
		if _, err := client.Lookup(t.Context(), 2); !isRetry(err) {
			t.Errorf("got %v", err)
		}
		if _, err := client.Lookup(t.Context(), 9); !errors.Is(err, fernmoor.ErrNotFound) {
			t.Errorf("for another id: got %v", err)
		}
		b.busyWith = "this gateway has no neighbors"
		for _, kind := range []string{"lookup", "batch"} {
			began := time.Now()
			if _, err := endings[kind](t.Context(), client); !isRetry(err) || !strings.Contains(err.Error(), "no address") || time.Since(began) > 2*time.Second {
				t.Errorf("a %s, once it does not find itself: got %v after %v", kind, err, time.Since(began))
			}
		}
		// It holds up no list.
		v := watchWith(t, client)
		if wait(time.Minute / 2); v.last.Kind != fernmoor.EventSynced {
			t.Errorf("the watch has %v", v.events)
		}
	})
}
