package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// elsewhere is another gateway with an id, or the same after a move.
func elsewhere(id fernmoor.ID) fernmoor.Peer {
	return fernmoor.Peer{ID: id, Address: netip.AddrPortFrom(peer(id).Address.Addr(), 7480)}
}

// endings are how each kind of request about gateway 2 ends.
var endings = map[string]func(context.Context, *Client) (fernmoor.Caveats, error){
	"lookup": func(ctx context.Context, c *Client) (fernmoor.Caveats, error) {
		found, err := c.Lookup(ctx, 2)
		return found.Caveats, err
	},
	"status": func(ctx context.Context, c *Client) (fernmoor.Caveats, error) {
		condition, err := c.StatusOf(ctx, 2)
		return condition.Caveats, err
	},
	"range": func(ctx context.Context, c *Client) (fernmoor.Caveats, error) {
		page, err := c.Range(ctx, fernmoor.Prefix(0, 0), 0)
		return page.Caveats, errors.Join(err, page.Doubt())
	},
	"stream": func(ctx context.Context, c *Client) (caveats fernmoor.Caveats, ending error) {
		for line, err := range c.Stream(ctx, fernmoor.StreamRequest{Range: fernmoor.Prefix(0, 0)}) {
			caveats, ending = line.Caveats, errors.Join(err, line.Doubt())
		}
		return caveats, ending
	},
	"batch": func(ctx context.Context, c *Client) (caveats fernmoor.Caveats, ending error) {
		for result, err := range c.Lookups(ctx, fernmoor.Batch{IDs: []fernmoor.ID{2}}) {
			caveats, ending = result.Caveats, errors.Join(ending, err, result.Err)
		}
		return caveats, ending
	},
	"health": func(ctx context.Context, c *Client) (caveats fernmoor.Caveats, err error) {
		report, err := c.Health(ctx, fernmoor.Prefix(0, 0), nil)
		for _, group := range report.Warnings {
			for _, twin := range group.Peers {
				caveats.Conflict = append(caveats.Conflict, peer(group.IDs[0]), fernmoor.Peer{ID: group.IDs[0], Address: twin})
			}
		}
		return caveats, err
	},
}

var hindrances = map[string]func(*site){
	"busy":    func(s *site) { s.busyUntil = time.Now().Add(never) },
	"at work": func(s *site) { s.delay = never },
	"barred":  func(s *site) { s.barred = true },
	"joining": func(s *site) { s.busyUntil, s.Self.Joined = time.Now().Add(never), false },
}

func TestADenialIsARetryThatNamesAnAgentWhichHasNotAgreed(t *testing.T) {
	for kind, ending := range endings {
		for name, hinder := range hindrances {
			for _, limit := range []time.Duration{2 * time.Second, never} {
				synctest.Test(t, func(t *testing.T) {
					second := newSite(t, 2)
					hinder(second)
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					defer cancel()
					_, err := ending(ctx, clientOf(t, newSite(t, 1), second))
					// A survey has no time left after the listing.
					named := kind == "health" && limit < never || isRetry(err) && strings.Contains(err.Error(), "localhost:2")
					if err == nil || !named || errors.Is(err, fernmoor.ErrNotFound) {
						t.Errorf("%s beside one that is %s, within %s: got %v", kind, name, limit, err)
					}
				})
			}
		}
	}
}

func TestAWatchIsStaleWhileAnAgentGivesNoList(t *testing.T) {
	for name, hinder := range hindrances {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				second := newSite(t, 2)
				hinder(second)
				v := watchThrough(t, newSite(t, 1), second)
				wait(time.Minute)
				if slices.Contains(v.events, "synced") || !strings.Contains(v.last.Reason, "localhost:2") {
					t.Errorf("got %q, and last %+v", v.events, v.last)
				}
			})
		})
	}
}

func TestAWatchThatAnAgentRefusesGoesByItsLists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, full := newSite(t, 1, 2), newSite(t)
		full.Full = true
		v := watchThrough(t, first, full)
		v.expect(time.Minute, "up 1, up 2, synced")
		first.Remove(2)
		full.Members = []fernmoor.Peer{elsewhere(2)}
		first.say("suspect 2", "down 2")
		if v.expect(time.Minute, "suspect 2, up 2"); v.last.Gateway.Peer != elsewhere(2) {
			t.Errorf("the gateway that has moved is up as %+v", v.last.Gateway)
		}
		full.Members = append(full.Members, peer(3))
		v.expect(20*time.Second, "stale")
		full.Full = false
		v.expect(2*time.Second, "up 2, up 3, synced")
	})
}

func TestADistantAgentIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := newSite(t, 2)
		far.roundTrip = longestRoundTrip
		client := clientOf(t, newSite(t, 1), far)
		client.agents[1].pulse.distant = true
		if _, err := client.Lookup(t.Context(), 2); err != nil {
			t.Error(err)
		}
		far.frozen.Store(true)
		if _, err := client.Lookup(t.Context(), 2); !errors.Is(err, fernmoor.ErrNotFound) {
			t.Errorf("once it is frozen: got %v", err)
		}
	})
}

func TestAnUntrustedCertificateIsNamed(t *testing.T) {
	handler := api.Handler(api.Config{Directory: directorytest.NewFake(1, 2)})
	plain, untrusted := httptest.NewServer(handler), httptest.NewTLSServer(handler)
	defer plain.Close()
	defer untrusted.Close()
	client := newClient(t, Config{Address: plain.URL, Fallbacks: []string{untrusted.URL}}, nil)
	_, err := client.Lookup(t.Context(), 2)
	if !isRetry(err) || !strings.Contains(err.Error(), untrusted.Listener.Addr().String()) || !client.agents[1].pulse.distant {
		t.Errorf("got %v", err)
	}
	if _, err := client.agents[1].status(t.Context()); !errors.As(err, new(*tls.CertificateVerificationError)) {
		t.Errorf("by itself: got %v", err)
	}
}

func TestTwinsAreAConflictWhoeverReachesThem(t *testing.T) {
	for kind, ending := range endings {
		for _, acrossACut := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				sites := []*site{newSite(t, 2), newSite(t)}
				sites[1].Members, sites[1].delay = []fernmoor.Peer{elsewhere(2)}, twinWait/2
				if !acrossACut {
					sites[0].Conflict, sites = []fernmoor.Peer{peer(2), elsewhere(2)}, sites[:1]
					sites[0].Self.Warnings = []fernmoor.Warning{{Code: "duplicate_id"}}
				}
				if kind == "health" && !acrossACut {
					if _, err := clientOf(t, sites...).Health(t.Context(), fernmoor.Prefix(0, 0), nil); !errors.Is(err, fernmoor.ErrConflict) {
						t.Errorf("health of one agent: got %v", err)
					}
					return
				}
				began := time.Now()
				caveats, err := ending(t.Context(), clientOf(t, sites...))
				if !errors.Is(err, fernmoor.ErrConflict) || !slices.Equal(caveats.Conflict, []fernmoor.Peer{peer(2), elsewhere(2)}) || time.Since(began) > 2*twinWait {
					t.Errorf("%s, across a cut %t: got %+v, %v after %s", kind, acrossACut, caveats, err, time.Since(began))
				}
			})
		}
	}
}

func TestAMoveBetweenTwoRepliesIsNoConflict(t *testing.T) {
	for kind, ending := range endings {
		synctest.Test(t, func(t *testing.T) {
			quick, slow := newSite(t, 2), newSite(t)
			slow.Members, slow.delay = []fernmoor.Peer{elsewhere(2)}, twinWait/2
			go func() {
				wait(twinWait / 5)
				quick.Members = slow.Members
				waits.Add(1)
			}()
			if caveats, err := ending(t.Context(), clientOf(t, quick, slow)); err != nil {
				t.Errorf("%s: got %+v, %v", kind, caveats, err)
			}
		})
	}
}

func TestAWatchTellsTwinsAcrossACutFromAMove(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		b.Members[1] = elsewhere(2)
		b.Changes <- b.upElsewhere(2)
		if v.expect(time.Minute, "up 2"); !slices.Equal(v.last.Conflict, []fernmoor.Peer{elsewhere(2), peer(2)}) {
			t.Errorf("got %+v", v.last)
		}
		a.Remove(2)
		a.say("down 2")
		if v.expect(time.Minute, "up 2"); v.last.Conflict != nil {
			t.Errorf("once it is alone: got %+v", v.last)
		}
		a.Members[1], b.Members[2] = elsewhere(3), elsewhere(3)
		b.Changes <- b.upElsewhere(3)
		v.expect(time.Minute, "up 3")
	})
}

func TestAGoodbyeOutlastsTheWaitForAnotherAgent(t *testing.T) {
	twoAgents(t, func(a, b *site, v *viewer) {
		a.Remove(2)
		b.Remove(2)
		b.say("stale has just started")
		goodbye := a.Event(fernmoor.EventDown, peer(2))
		goodbye.Reason = "power"
		a.Changes <- goodbye
		if v.expect(time.Second, "down 2"); v.last.Reason != "power" {
			t.Errorf("got %+v", v.last)
		}
	})
}

func TestHealthCountsWhatOnlyTheSecondAgentKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		island := newSite(t, 3, 4)
		island.Partitioned = true
		if report, err := clientOf(t, newSite(t, 1, 2), island).Health(t.Context(), fernmoor.Prefix(0, 0), nil); err != nil || report.Answered != 4 {
			t.Errorf("got %+v, %v", report, err)
		}
	})
}

func TestStreamsOutlastAChangeOfToken(t *testing.T) {
	for kind, lines := range map[string][2]string{
		"batch":  {"", `{"id":"2","status":"found"}`},
		"health": {`{"status":"working"}`, `{"status":"complete"}`},
	} {
		file := filepath.Join(t.TempDir(), "token")
		write := func(token string) {
			if err := os.WriteFile(file, []byte(token), 0o600); err != nil {
				t.Error(err)
			}
		}
		write("old")
		synctest.Test(t, func(t *testing.T) {
			client := newClient(t, Config{TokenFile: file}, func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Authorization") == "Bearer new" {
					fmt.Fprint(w, lines[1])
				} else if text, _ := os.ReadFile(file); string(text) == "new" {
					respond(401, "", `{"status":"error"}`)(w, r)
				} else {
					write("new")
					fmt.Fprint(w, lines[0])
				}
			})
			if _, err := endings[kind](t.Context(), client); err != nil {
				t.Errorf("%s: %v", kind, err)
			}
		})
	}
}

// The agent's clock is years off. Its events wait, in the client or on their way, for longer than the delay.
func TestEventsThatHaveWaitedRaiseNoAlarm(t *testing.T) {
	const delay = 3 * time.Second
	for _, slowReader := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			only := newSite(t, 1, 2, 3)
			downs := make(chan fernmoor.ID, 3)
			go func() {
				for event, err := range fernmoor.DownAfter(delay, clientOf(t, only).Watch(t.Context(), fernmoor.Prefix(0, 0))) {
					if err == nil && event.Kind == fernmoor.EventDown {
						downs <- event.Gateway.ID
					} else if slowReader && event.Kind == fernmoor.EventSuspect {
						sleep(t.Context(), 2*delay)
					}
				}
			}()
			say := func(kind fernmoor.EventKind, id fernmoor.ID, second int64) {
				event := only.Event(kind, peer(id))
				event.Time = time.Unix(second, 0)
				only.Changes <- event
			}
			say(fernmoor.EventDown, 1, 0)
			synctest.Wait()
			only.Remove(1) // A lookup that found it would hide a false alarm.
			only.Remove(2)
			if only.frozen.Store(!slowReader); !slowReader {
				time.AfterFunc(delay+time.Second, func() { only.frozen.Store(false) })
			}
			wait(time.Second / 2)
			say(fernmoor.EventDown, 2, 1)
			say(fernmoor.EventUp, 1, 2)
			wait(time.Minute)
			if len(downs) != 1 || <-downs != 2 {
				t.Errorf("slow reader %t: not just the dead one is down", slowReader)
			}
		})
	}
}

func TestOneFreezeDoesNotLengthenTheWaitForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		second := newSite(t)
		client := clientOf(t, newSite(t, 1), second)
		for range 2 {
			second.frozen.Store(true)
			began := time.Now()
			if _, err := client.Lookup(t.Context(), 2); !errors.Is(err, fernmoor.ErrNotFound) || time.Since(began) > time.Second {
				t.Errorf("got %v after %s", err, time.Since(began))
			}
			wait(5 * time.Second / 2)
			second.frozen.Store(false)
			wait(time.Minute)
		}
	})
}

func TestAcrossASplitAFindWaitsForASlowAgentsTwin(t *testing.T) {
	for kind, ending := range endings {
		for cutOff := range 2 {
			synctest.Test(t, func(t *testing.T) {
				sites := []*site{newSite(t, 2), newSite(t)}
				sites[1].Members, sites[1].delay = []fernmoor.Peer{elsewhere(2)}, 3*twinWait
				sites[cutOff].Self.Warnings = []fernmoor.Warning{{Code: "partitioned"}}
				if _, err := ending(t.Context(), clientOf(t, sites...)); !errors.Is(err, fernmoor.ErrConflict) {
					t.Errorf("%s, with agent %d cut off: got %v", kind, cutOff, err)
				}
			})
		}
	}
}

func TestADenialHasTheShortestSilenceThatAnyAgentGives(t *testing.T) {
	for _, kind := range []string{"lookup", "batch"} {
		synctest.Test(t, func(t *testing.T) {
			first, second, third := newSite(t, 1), newSite(t, 1), newSite(t, 1)
			first.SilentMs, second.SilentMs, third.SilentMs, third.delay = 9000, 4000, 7000, time.Second
			if caveats, err := endings[kind](t.Context(), clientOf(t, first, second, third)); !errors.Is(err, fernmoor.ErrNotFound) || caveats.SilentMs != 4000 {
				t.Errorf("%s: got %+v, %v", kind, caveats, err)
			}
		})
	}
}
