package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
)

// answering has a site give one answer at a path.
func (s *site) answering(path, body string) {
	s.before = func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == path {
			respond(200, "", body)(w, r)
		}
		return r.URL.Path == path
	}
}

func (v *viewer) expectDeathAt(died time.Time) {
	v.t.Helper()
	if v.last.After.IsZero() || v.last.After.After(died) || v.last.Time.Before(died) {
		v.t.Errorf("it died at %v, and the event is %+v", died, v.last)
	}
}

func TestADownThatALookupSettlesKeepsItsDates(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		b.isolate(3)
		b.say("stale hears no other")
		died := time.Now()
		wait(3 * time.Second)
		a.Remove(2)
		down := a.Event(fernmoor.EventDown, peer(2))
		down.After, down.Time = died.Add(-time.Second), time.Now()
		a.Changes <- down
		v.expect(2*time.Second, "down 2")
		v.expectDeathAt(died)

		// Only lookups reach this one, so they date it.
		a.Remove(3)
		a.say("down 3")
		v.expect(3*time.Second, "")
		died = time.Now()
		b.Remove(3)
		v.expect(findLasts+time.Second, "down 3")
		v.expectDeathAt(died)
	})
}

func TestADeathBeforeTheFirstListWasCompleteIsNotWitnessed(t *testing.T) {
	r, seen := newRoll(newClient(t, Config{Address: "localhost:1"}, nil).agents, nil, time.Minute, nil), stamp().Add(-time.Minute)
	r.hear(0, &fernmoor.Event{Kind: fernmoor.EventUp, Time: seen})
	r.lose(0, "it has crashed")
	r.hear(0, &fernmoor.Event{Kind: fernmoor.EventSynced, Time: stamp()})
	(&viewer{t: t, last: r.events[len(r.events)-2]}).expectDeathAt(seen)
}

func TestADeathIsNotDatedByAnAgentThatLostItEarlier(t *testing.T) {
	r, died := newRoll(make([]*agent, 2), nil, time.Minute, nil), stamp()
	m := r.member(0)
	m.told = &fernmoor.Event{Kind: fernmoor.EventUp, Time: died}
	m.hear(1, m.told)
	r.tellDown(m, fernmoor.Event{Time: died.Add(-time.Minute)})
	(&viewer{t: t, last: r.events[0]}).expectDeathAt(died)
}

func TestARetirementNamesNoIDThatWasNotSettled(t *testing.T) {
	dark := make([]fernmoor.Dark, 2)
	dark[1].Gateway.ID = 2
	if got := sparing(dark, func(fernmoor.ID) bool { return false }); !slices.Equal(got, []fernmoor.Range{{}, {From: 2, To: 2}}) {
		t.Errorf("got %v", got)
	}
}

func TestARetryKeepsTheMarksOfItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := newSite(t)
		only.answering("/v1/gateways", `{"state":"waiting","id":"2","partitioned":true}
{"status":"retry","reason":"repair","next":"0","partitioned":true}`)
		if caveats, err := endings["stream"](t.Context(), clientOf(t, only)); !isRetry(err) || !caveats.Partitioned {
			t.Errorf("got %+v, %v", caveats, err)
		}
	})
}

func TestABatchFindsAnIsolatedAgentsOwnGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newSite(t)
		b.isolate(2)
		b.answering("/v1/lookups", `{"id":"2","status":"retry","reason":"this gateway has no neighbors"}`)
		if _, err := endings["batch"](t.Context(), clientOf(t, newSite(t, 1), b)); err != nil {
			t.Error(err)
		}
	})
}

func TestAnOutageIsNotCompleteWhileAnAgentIsStillListing(t *testing.T) {
	for _, dark := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newSite(t, 1, 2), newSite(t, 2)
			if b.delay = never; dark {
				a.Silence(2)
			}
			if outage, err := clientOf(t, a, b).Outage(t.Context()); err != nil || outage.Complete {
				t.Errorf("got %+v, %v", outage, err)
			}
		})
	}
}

// cutInTwo has gateways 2 and 3 dead, and the second agent cut off with 5.
func cutInTwo(t *testing.T) (a, b *site) {
	a, b = newSite(t, 1, 4), newSite(t, 5)
	a.Silent, b.Silent, b.Partitioned = []fernmoor.Peer{peer(2), peer(3), peer(5)}, []fernmoor.Peer{peer(1), peer(2), peer(3), peer(4)}, true
	return a, b
}

func TestNoAgentRetiresWhatAnotherReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := cutInTwo(t)
		var asked []string
		a.before = func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/picture/retire" {
				asked = append(asked, r.URL.RawQuery)
				respond(200, "", `{"retired":2}`)(w, r)
			}
			return r.URL.Path == "/v1/picture/retire"
		}
		b.before = a.before
		count, err := clientOf(t, a, b).Retire(t.Context(), fernmoor.Prefix(0, 0))
		if want := rangesQuery(fernmoor.Range{From: 2, To: 3}).Encode(); count != 2 || err != nil || !slices.Equal(asked, []string{want, want}) {
			t.Errorf("got %d, %v after %v", count, err, asked)
		}
	})
}

func TestAgentsThatAreNotWatchingLookBeforeTheyRetire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1, 2), newSite(t, 1, 2)
		for _, s := range []*site{a, b} {
			s.Silence(2)
			var watched atomic.Bool
			s.before = func(w http.ResponseWriter, r *http.Request) bool {
				switch path := r.URL.Path; {
				case path == "/v1/picture/retire":
					respond(200, "", `{"retired":1}`)(w, r)
				case path == "/v1/watch/outage" && !watched.Load():
					serveNothing(w, r)
				default:
					watched.CompareAndSwap(false, path == "/v1/watch")
					return false
				}
				return true
			}
		}
		if count, err := clientOf(t, a, b).Retire(t.Context(), fernmoor.Range{From: 2, To: 2}); count != 1 || err != nil {
			t.Errorf("got %d, %v", count, err)
		}
	})
}

func TestAListMayOutlastTheTimeoutOnlyWhileItArrives(t *testing.T) {
	for pause, arrives := range map[time.Duration]bool{DefaultTimeout / 2: true, 2 * DefaultTimeout: false} {
		synctest.Test(t, func(t *testing.T) {
			only := newSite(t)
			only.before = func(w http.ResponseWriter, r *http.Request) bool {
				for piece := range slices.Chunk([]byte(`{"dark":[],"retired":[]}`), 4) {
					_, _ = w.Write(piece)
					if http.NewResponseController(w).Flush() != nil || !sleep(r.Context(), pause) {
						break
					}
				}
				return true
			}
			_, err := clientOf(t, only).Outage(t.Context())
			_, retiredErr := clientOf(t, only).Retired(t.Context())
			if (err == nil) != arrives || (retiredErr == nil) != arrives || !arrives && !errors.As(err, new(silenceError)) {
				t.Errorf("with pauses of %s: got %v and %v", pause, err, retiredErr)
			}
		})
	}
}

func TestOneThatWasRetiredDuringACutIsDarkOnlyIfItRanSince(t *testing.T) {
	for ago, want := range map[time.Duration]int{time.Minute: 1, 2 * time.Hour: 2} {
		synctest.Test(t, func(t *testing.T) {
			a, b := cutInTwo(t)
			a.Silent = a.Silent[1:]
			a.answering("/v1/picture/retired", fmt.Sprintf(`{"retired":[{"gateway":{"id":"2"},"retired_at":%q}]}`, time.Now().Add(-ago).Format(time.RFC3339)))
			if outage, err := clientOf(t, a, b).Outage(t.Context()); err != nil || !outage.Complete || len(outage.Dark) != want {
				t.Errorf("retired %s ago: got %+v, %v", ago, outage, err)
			}
		})
	}
}

func TestAMarkedDenialCompletesNoUnmarkedOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1, 2, 3), newSite(t, 1, 2, 3)
		b.Silence(2)
		a.busyUntil, b.Partitioned = time.Now().Add(never), true
		a.before = func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/watch/outage" || r.URL.Path == "/v1/picture/retired" {
				api.Handler(api.Config{Directory: a.Fake}).ServeHTTP(w, r)
				return true
			}
			return false
		}
		if outage, err := clientOf(t, a, b).Outage(t.Context()); err != nil || outage.Complete {
			t.Errorf("got %+v, %v", outage, err)
		}
	})
}

func TestABreakInsideALineIsAskedAgain(t *testing.T) {
	for _, kind := range []string{"batch", "stream"} {
		synctest.Test(t, func(t *testing.T) {
			only := newSite(t, 1)
			var broken atomic.Bool
			only.before = func(w http.ResponseWriter, r *http.Request) bool {
				breaks := !broken.Swap(true)
				if breaks {
					respond(200, "", `{"gateway":{"id":"1","addr`)(w, r)
				}
				return breaks
			}
			if got := requests[kind](t.Context(), clientOf(t, only)); got.err != nil || len(got.ids) != 1 {
				t.Errorf("%s: got %+v", kind, got)
			}
		})
	}
}

func TestOneLongChunkOfAListCountsAsItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := newSite(t)
		only.answering("/v1/watch/outage", `{"dark":[]`+strings.Repeat(" ", 400_000)+"}")
		client := clientOf(t, only)
		client.http.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			only.conns <- narrow{far, leastBytesPerSecond}
			return near, nil
		}
		if _, err := client.Outage(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
