package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
)

// besideDistant returns a client of an agent that lacks gateway 2, and of a distant one. Each dial of that goes through a hurdle first.
func besideDistant(t *testing.T, far *site, hurdle func(context.Context) error) *Client {
	client := clientOf(t, newSite(t, 1), far)
	client.agents[1].pulse.distant = true
	transport := client.http.Transport.(*http.Transport)
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == "localhost:2" && hurdle != nil {
			if err := hurdle(ctx); err != nil {
				return nil, err
			}
		}
		return dial(ctx, network, address)
	}
	return client
}

func TestAnAgentThatCouldNotBeAskedIsNotSilent(t *testing.T) {
	for _, kind := range []string{"lookup", "range", "batch"} {
		synctest.Test(t, func(t *testing.T) {
			limited := newSite(t, 2)
			var probes atomic.Int32
			limited.before = func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path == "/v1/status" && probes.Add(1)%20 == 0 {
					return false
				}
				w.WriteHeader(http.StatusServiceUnavailable)
				return true
			}
			for cause, client := range map[string]*Client{
				"a proxy's limit": besideDistant(t, limited, nil),
				"a hung resolver": besideDistant(t, newSite(t, 2), func(ctx context.Context) error {
					if trace := httptrace.ContextClientTrace(ctx); trace.DNSStart != nil {
						trace.DNSStart(httptrace.DNSStartInfo{})
					}
					<-t.Context().Done()
					return io.EOF
				}),
				"a missing CA file": besideDistant(t, newSite(t, 2), func(ctx context.Context) error {
					_, err := dialTLS(Config{CAFile: "missing"})(ctx, "tcp", "")
					return err
				}),
			} {
				if _, err := endings[kind](t.Context(), client); !isRetry(err) || !strings.Contains(err.Error(), "localhost:2") {
					t.Errorf("%s beside %s: got %v", kind, cause, err)
				}
			}
		})
	}
}

func TestAnAgentThatIsOffIsRuledOutBehindAProxyOrASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxied, far := newSite(t), newSite(t)
		proxied.before = func(w http.ResponseWriter, _ *http.Request) bool {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(w, `{"message":"no healthy upstream"}`)
			return true
		}
		far.frozen.Store(true)
		slow := besideDistant(t, far, nil)
		slow.agents[1].pulse.roundTrip, slow.agents[1].pulse.connecting, slow.timeout = longestRoundTrip, longestRoundTrip, 8*time.Second
		for _, client := range []*Client{besideDistant(t, proxied, nil), slow} {
			if _, err := client.Lookup(t.Context(), absent); !errors.Is(err, fernmoor.ErrNotFound) {
				t.Error(err)
			}
		}
	})
}

func TestABlinkOfTheClientsLinkRulesNoAgentOut(t *testing.T) {
	for _, kind := range []string{"lookups", "range", "batch"} {
		synctest.Test(t, func(t *testing.T) {
			backAt := time.Now().Add(1500 * time.Millisecond)
			client := besideDistant(t, newSite(t, 2), func(context.Context) error {
				if time.Now().Before(backAt) {
					return &net.OpError{Op: "dial", Err: syscall.ENETUNREACH}
				}
				return nil
			})
			if got := requests[kind](t.Context(), client); got.err != nil || !slices.Contains(got.ids, 2) {
				t.Errorf("%s: got %+v", kind, got)
			}
		})
	}
}

func TestAProxysHandshakesDoNotKeepAFrozenAgentAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := newSite(t)
		far.frozen.Store(true)
		client := besideDistant(t, far, func(ctx context.Context) error {
			httptrace.ContextClientTrace(ctx).TLSHandshakeDone(tls.ConnectionState{}, nil)
			return nil
		})
		var asking sync.WaitGroup
		for i := range 30 {
			if i == 20 { // The proxy also asks for a large batch by itself.
				defer client.agents[1].pulse.carry(maxBodyBytes)()
			}
			asking.Go(func() {
				began := time.Now()
				if _, err := client.Lookup(t.Context(), absent); !errors.Is(err, fernmoor.ErrNotFound) || time.Since(began) > 4*time.Second {
					t.Errorf("lookup %d: got %v after %s", i, err, time.Since(began))
				}
			})
			wait(time.Second)
		}
		asking.Wait()
	})
}

func TestTheClientsOwnPauseIsNoSilence(t *testing.T) {
	before := time.Now().Add(-5 * time.Second)
	p := pulse{running: true, distant: true, unansweredSince: before, listenedAt: before}
	if health, _ := p.health(); health != working {
		t.Errorf("got %v", health)
	}
}

func TestALookupAfterAFadeAsksTheAgentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := newSite(t, 2)
		far.roundTrip = grace / 2
		var back atomic.Bool
		client := besideDistant(t, far, func(context.Context) error {
			if !back.Load() {
				<-t.Context().Done()
			}
			return t.Context().Err()
		})
		if _, err := client.Lookup(t.Context(), absent); !errors.Is(err, fernmoor.ErrNotFound) {
			t.Fatal(err)
		}
		back.Store(true)
		if _, err := client.Lookup(t.Context(), 2); err != nil {
			t.Error(err)
		}
	})
}

// narrowBody holds a link up until some time, once its first byte has been asked for.
type narrowBody struct {
	io.ReadCloser

	until time.Time
}

func (b narrowBody) Read(into []byte) (int, error) {
	defer time.Sleep(time.Until(b.until))
	return b.ReadCloser.Read(into)
}

func TestAnUploadIsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, until := newSite(t, 2), time.Now().Add(8*time.Second)
		far.before = func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Body = (narrowBody{r.Body, until}); r.Method == http.MethodGet {
				time.Sleep(time.Until(until))
			}
			return false
		}
		expectLargeBatchToFind(t, besideDistant(t, far, nil), 2)
		wait(time.Until(until))
	})
}

// stalledAnswer holds a link up once the head of its answer has crossed, as TCP does after a loss in a deep queue.
type stalledAnswer struct {
	http.ResponseWriter

	until time.Time
}

func (w stalledAnswer) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w stalledAnswer) Write(data []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).Flush()
	time.Sleep(time.Until(w.until))
	return w.ResponseWriter.Write(data)
}

func TestAnAnswerThatStallsOnItsWayIsNoSilence(t *testing.T) {
	for _, paged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			far, until := newSite(t, 2), time.Now().Add(8*time.Second)
			defer wait(time.Until(until))
			handler := api.Handler(api.Config{Directory: far.Fake})
			far.before = func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path == "/v1/status" {
					time.Sleep(time.Until(until))
				}
				handler.ServeHTTP(stalledAnswer{w, until}, r)
				return true
			}
			client := besideDistant(t, far, nil)
			if !paged {
				expectLargeBatchToFind(t, client, 2)
			} else if page, err := client.Range(t.Context(), fernmoor.Prefix(0, 0), 0); err != nil || len(page.Gateways) != 2 {
				t.Errorf("got %+v, %v", page, err)
			}
		})
	}
}

func expectLargeBatchToFind(t *testing.T, client *Client, wanted fernmoor.ID) {
	t.Helper()
	var batch fernmoor.Batch
	for id := range fernmoor.ID(500) {
		batch.IDs = append(batch.IDs, 1+id)
	}
	for result, err := range client.Lookups(t.Context(), batch) {
		if err != nil || result.ID == wanted && result.Err != nil {
			t.Errorf("got %+v, %v", result, err)
		}
	}
}

func TestAnAnswerThatTakesAllItsTimeReachesADistantClient(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		far := newSite(t, 2)
		far.roundTrip = roundTrip
		far.before = func(_ http.ResponseWriter, r *http.Request) bool {
			given, _ := time.ParseDuration(r.URL.Query().Get("timeout"))
			return !sleep(t.Context(), given)
		}
		both := besideDistant(t, far, func(ctx context.Context) error {
			time.Sleep(roundTrip)
			httptrace.ContextClientTrace(ctx).ConnectDone("tcp", "", nil)
			time.Sleep(roundTrip)
			return nil
		})
		both.timeout = fernmoor.DefaultTimeout
		for _, connection := range []string{"new", "kept"} {
			if _, err := both.only(both.agents[1]).Range(t.Context(), fernmoor.Prefix(0, 0), 0); err != nil {
				t.Errorf("on a %s connection: %v", connection, err)
			}
		}
	})
}

// A shaper lets a probe through at once, and then holds all else behind the batch.
func TestAQuickProbeDoesNotShortenTheTimeForABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, until := newSite(t, 2), time.Now().Add(8*time.Second)
		defer wait(time.Until(until))
		var probed atomic.Bool
		far.before = func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Body = (narrowBody{r.Body, until}); r.Method == http.MethodGet && probed.Swap(true) {
				time.Sleep(time.Until(until))
			} else if r.Method == http.MethodGet {
				r.Body = http.NoBody
			}
			return false
		}
		expectLargeBatchToFind(t, besideDistant(t, far, nil), 2)
	})
}

func TestAnAgentThatFallsSilentInsideAnAnswerIsRuledOutInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := newSite(t)
		far.before = func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/v1/status" {
				_ = http.NewResponseController(w).Flush()
			}
			<-t.Context().Done()
			return true
		}
		if _, err := besideDistant(t, far, nil).Range(t.Context(), fernmoor.Prefix(0, 0), 0); err != nil {
			t.Error(err)
		}
	})
}

// A segment that a deep queue has dropped comes again only behind the rest of the answer.
func TestAnAgentWhoseLongAnswerStallsIsNotRuledOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, until := newSite(t, 2), time.Now().Add(12*time.Second)
		defer wait(time.Until(until))
		far.before = func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/v1/status" {
				_, _ = io.WriteString(w, strings.Repeat(" ", 96<<10))
				_ = http.NewResponseController(w).Flush()
			}
			time.Sleep(time.Until(until))
			return false
		}
		if page, err := besideDistant(t, far, nil).Range(t.Context(), fernmoor.Prefix(0, 0), 0); !isRetry(err) {
			t.Errorf("got %+v, %v", page, err)
		}
	})
}

func TestAListThatKeepsBreakingOffGetsNoMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, began := newSite(t), time.Now()
		far.before = func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/status" || time.Since(began) > time.Minute {
				return false
			}
			_, _ = io.WriteString(w, `{"retired":[`)
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}
		if _, err := besideDistant(t, far, nil).Retired(t.Context()); !isRetry(err) || time.Since(began) > DefaultTimeout {
			t.Errorf("got %v after %s", err, time.Since(began))
		}
	})
}

func TestOneSlowDialShortensNoLaterRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, given := newSite(t, 2), make(chan string, 2)
		far.before = func(_ http.ResponseWriter, r *http.Request) bool {
			given <- r.URL.Query().Get("timeout")
			return false
		}
		both := besideDistant(t, far, func(ctx context.Context) error {
			time.Sleep(longestRoundTrip)
			httptrace.ContextClientTrace(ctx).ConnectDone("tcp", "", nil)
			return nil
		})
		for range cap(given) {
			_, _ = both.only(both.agents[1]).Lookup(t.Context(), 2)
		}
		if _, second := <-given, <-given; second != (DefaultTimeout - maxReplyMargin).String() {
			t.Errorf("the agent was given %s", second)
		}
	})
}
