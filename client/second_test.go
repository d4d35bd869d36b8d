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

func TestATagHidesNoTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plain, tagged := newSite(t, 1, 2), newSite(t, 3)
		tagged.Members = slices.Insert(tagged.Members, 0, elsewhere(2))
		recloser := fernmoor.Profile{Tags: []string{"recloser"}}
		plain.Profiles, tagged.Profiles = nil, map[fernmoor.ID]fernmoor.Profile{2: recloser, 3: recloser}
		page, err := clientOf(t, plain, tagged).Records(t.Context(), fernmoor.Prefix(0, 0), 0, "recloser")
		if err != nil || len(page.Gateways) != 2 || !errors.Is(page.Doubt(), fernmoor.ErrConflict) ||
			!slices.Equal(page.Conflict, []fernmoor.Peer{elsewhere(2), peer(2)}) {
			t.Errorf("got %+v, %v", page, err)
		}
	})
}

func (s *site) beat() {
	select {
	case s.Changes <- fernmoor.Event{Kind: fernmoor.EventHeartbeat, Time: time.Now()}:
	default: // It is stuck in a write.
	}
}

func TestAFrozenAgentDelaysNoHeldDown(t *testing.T) {
	const delay = 10 * time.Second
	for freezeAt := 5 * time.Second; freezeAt < delay; freezeAt += time.Second / 2 {
		synctest.Test(t, func(t *testing.T) {
			first, second := newSite(t, 1), newSite(t, 1)
			downs := make(chan time.Time, 1)
			go func() {
				for event, err := range fernmoor.DownAfter(delay, clientOf(t, first, second).Watch(t.Context(), fernmoor.Prefix(0, 0))) {
					if err == nil && event.Kind == fernmoor.EventDown {
						downs <- time.Now()
					}
				}
			}()
			wait(time.Second)
			first.Remove(1)
			second.Remove(1)
			first.say("down 1")
			second.say("down 1")
			began := time.Now()
			for at := time.Duration(0); at < 2*delay; at += time.Second / 2 {
				if second.frozen.Store(at >= freezeAt); at%time.Second == 0 {
					first.beat()
					second.beat()
				}
				wait(time.Second / 2)
			}
			if len(downs) == 0 {
				t.Fatalf("frozen after %s: no down", freezeAt)
			}
			if late := (<-downs).Sub(began) - delay; late < 0 || late > time.Second {
				t.Errorf("frozen after %s: the down is %s late", freezeAt, late)
			}
		})
	}
}

// The slow agent has time for one reply only, so twins cannot be told from a move.
func TestASecondLookThatFailsIsARetry(t *testing.T) {
	for _, kind := range []string{"lookup", "status", "range"} {
		for _, moves := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				quick, slow := newSite(t, 2), newSite(t)
				slow.Members, slow.delay = []fernmoor.Peer{elsewhere(2)}, 3*twinWait
				slow.Self.Warnings = []fernmoor.Warning{{Code: "partitioned"}}
				go func() {
					if wait(twinWait); moves {
						quick.Members = slow.Members
						waits.Add(1)
					}
				}()
				ctx, cancel := context.WithTimeout(t.Context(), 5*twinWait)
				defer cancel()
				caveats, err := endings[kind](ctx, clientOf(t, quick, slow))
				if !isRetry(err) || errors.Is(err, fernmoor.ErrConflict) || caveats.Conflict != nil || !strings.Contains(err.Error(), elsewhere(2).Address.String()) {
					t.Errorf("%s, with a move %t: got %+v, %v", kind, moves, caveats, err)
				}
			})
		}
	}
}

func TestAConflictThatOneAgentNamesNeedsNoSecondLook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites := []*site{newSite(t, 2), newSite(t, 2)}
		for _, s := range sites {
			s.Conflict, s.delay = []fernmoor.Peer{peer(2), elsewhere(2)}, 3*twinWait
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*twinWait)
		defer cancel()
		if _, err := clientOf(t, sites...).Lookup(ctx, 2); !errors.Is(err, fernmoor.ErrConflict) {
			t.Errorf("got %v", err)
		}
	})
}

func TestRetiredPassesOverNoAgentThatRuns(t *testing.T) {
	for name, hinder := range hindrances {
		synctest.Test(t, func(t *testing.T) {
			second := newSite(t, 2)
			hinder(second)
			client := clientOf(t, newSite(t, 1), second)
			if _, err := client.Retired(t.Context(), fernmoor.Prefix(0, 0)); !isRetry(err) || !strings.Contains(err.Error(), "localhost:2") {
				t.Errorf("beside one that is %s: got %v", name, err)
			}
			second.stop()
			wait(time.Minute)
			if _, err := client.Retired(t.Context(), fernmoor.Prefix(0, 0)); err != nil {
				t.Errorf("once it is gone: got %v", err)
			}
		})
	}
}

func TestAWatchNeverShowsATwinAsAPlainUp(t *testing.T) {
	for _, lookupsFail := range []bool{false, true} {
		twoAgents(t, func(a, b *site, v *viewer) {
			if b.Members[1] = elsewhere(2); lookupsFail {
				a.busyUntil, b.busyUntil = time.Now().Add(never), time.Now().Add(never)
			}
			b.Changes <- b.upElsewhere(2)
			if v.expect(time.Minute, "up 2"); !slices.Equal(v.last.Conflict, []fernmoor.Peer{elsewhere(2), peer(2)}) {
				t.Errorf("lookups fail %t: got %+v", lookupsFail, v.last)
			}
		})
	}
}

func TestWhatAnIsolatedAgentFindsIsNotDenied(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		t := v.t
		b.delay, b.Self.Warnings = grace/2, []fernmoor.Warning{{Code: "isolated"}}
		b.say("stale hears no other")
		wait(5 * time.Second)
		a.Remove(2)
		a.say("down 2")
		v.expect(time.Minute, "")
		client := clientOf(t, a, b)
		for kind, ending := range endings {
			if _, err := client.Lookup(t.Context(), absent); !errors.Is(err, fernmoor.ErrNotFound) {
				t.Errorf("for one that neither finds: got %v", err)
			}
			for range 5 {
				if _, err := ending(t.Context(), client); err != nil {
					t.Errorf("%s: got %v", kind, err)
				}
			}
		}
	})
}

// upElsewhere is the event for another run with an id.
func (s *site) upElsewhere(id fernmoor.ID) fernmoor.Event {
	event := s.Event(fernmoor.EventUp, elsewhere(id))
	event.Gateway.Boot++
	return event
}

func TestOneRunAtTwoAddressesIsNoConflict(t *testing.T) {
	for kind, ending := range endings {
		for _, twins := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				a, b := newSite(t, 2), newSite(t)
				if a.Run, b.Run, b.Members = 7, 7, []fernmoor.Peer{elsewhere(2)}; twins {
					b.Run++
				}
				b.delay = glance / 2
				caveats, err := ending(t.Context(), clientOf(t, a, b))
				if errors.Is(err, fernmoor.ErrConflict) != twins || (err != nil) != twins || (caveats.Conflict != nil) != twins {
					t.Errorf("%s, with twins %t: got %+v, %v", kind, twins, caveats, err)
				}
			})
		}
	}
	twoAgents(t, func(_, b *site, v *viewer) {
		b.Members[1] = elsewhere(2)
		b.Changes <- b.Event(fernmoor.EventUp, elsewhere(2))
		if v.expect(time.Minute, "up 2"); v.last.Conflict != nil {
			t.Errorf("a watch: got %+v", v.last)
		}
	})
}

func TestHealthAsksAnIsolatedAgentLast(t *testing.T) {
	// One that still has neighbors holds up the list before the report, and the one after it.
	for most, deafen := range map[time.Duration]func(*site){healthPause: (*site).deafen, healthPause + 2*longestRoundTrip: (*site).deafenJustNow} {
		synctest.Test(t, func(t *testing.T) {
			isolated := newSite(t)
			deafen(isolated)
			began := time.Now()
			report, err := clientOf(t, isolated, newSite(t, 1, 2)).Health(t.Context(), fernmoor.Prefix(0, 0), nil)
			if err != nil || report.Answered != 2 || time.Since(began) >= most {
				t.Errorf("got %+v, %v after %s", report, err, time.Since(began))
			}
		})
	}
}
