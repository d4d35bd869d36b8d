package client

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

// stallAfter has its link carry so many bytes of each answer, and then nothing until a time. With no length, answers come in chunks.
func (s *site) stallAfter(t *testing.T, bytes, length int, until time.Time) {
	s.before = func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && r.URL.Path != "/v1/status" && time.Now().Before(until) {
			if length > 0 {
				w.Header().Set("Content-Length", fmt.Sprint(length))
			}
			_, _ = io.WriteString(w, strings.Repeat(" ", bytes))
			_ = http.NewResponseController(w).Flush()
		}
		return !sleep(t.Context(), time.Until(until))
	}
}

func TestALinkThatDiesInsideAnswersGetsOnlyTheTimeForTheirRest(t *testing.T) {
	for _, c := range []struct {
		answers, rest int
		most          time.Duration
	}{{1, 1000, 4 * time.Second}, {4, 5000, 7 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			far, began := newSite(t), time.Now()
			far.stallAfter(t, 5000, 5000+c.rest, began.Add(never))
			client := besideDistant(t, far, nil)
			var asking sync.WaitGroup
			for range c.answers {
				asking.Go(func() {
					if _, err := client.Range(t.Context(), fernmoor.Prefix(0, 0), 0); err != nil || time.Since(began) > c.most {
						t.Errorf("%+v: got %v after %s", c, err, time.Since(began))
					}
				})
			}
			asking.Wait()
		})
	}
}

func TestAListThatStallsBeyondTheTimeoutIsDoneWithoutOnlyIfItsAgentStaysSilent(t *testing.T) {
	for _, c := range []struct {
		brought        int
		stall          time.Duration
		complete, dark bool
	}{{49_000, 13 * time.Second, true, false}, {149_000, 23 * time.Second, false, false}, {49_000, never, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			near, far := newSite(t, 1, 2), newSite(t, 2)
			near.Silence(2)
			far.stallAfter(t, c.brought, 0, time.Now().Add(c.stall))
			client := clientOf(t, near, far)
			client.agents[1].pulse.distant = true
			if outage, err := client.Outage(t.Context()); err != nil || outage.Complete != c.complete || (len(outage.Dark) == 1) != c.dark {
				t.Errorf("%+v: got %+v, %v", c, outage, err)
			}
		})
	}
}

func TestAListThatIsAskedForAgainMayOutlastTheTimeoutTwice(t *testing.T) {
	for breaks, arrives := range map[int32]bool{1: true, 2: true, 100: false} {
		synctest.Test(t, func(t *testing.T) {
			far, began := newSite(t), time.Now()
			var attempts atomic.Int32
			far.before = func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path == "/v1/status" {
					return false
				}
				for i := 0; i < 15 && sleep(r.Context(), time.Second); i++ {
					_, _ = io.WriteString(w, strings.Repeat(" ", 7000))
					_ = http.NewResponseController(w).Flush()
				}
				if attempts.Add(1) <= breaks {
					panic(http.ErrAbortHandler)
				}
				_, _ = io.WriteString(w, `{"retired":[]}`)
				return true
			}
			if _, err := besideDistant(t, far, nil).Retired(t.Context()); (err == nil) != arrives || time.Since(began) > 50*time.Second+2*DefaultTimeout {
				t.Errorf("%d breaks: got %v after %s", breaks, err, time.Since(began))
			}
		})
	}
}

func TestAnAgentSaysHowLongALongAnswerIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := newSite(t)
		for id := range fernmoor.ID(200) {
			only.Members = append(only.Members, peer(id))
		}
		reply, err := clientOf(t, only).agents[0].send(t.Context(), call{method: http.MethodGet, path: "v1/gateways", query: rangesQuery(fernmoor.Prefix(0, 0))})
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		if text, err := io.ReadAll(reply.Body); err != nil || len(text) < smallBodyBytes || reply.ContentLength != int64(len(text)) {
			t.Errorf("it says %d of %d bytes: %v", reply.ContentLength, len(text), err)
		}
	})
}

func TestAGivenTimeoutEndsAStalledListWithARetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far, began := newSite(t, 1, 2), newSite(t, 2), time.Now()
		near.Silence(2)
		far.stallAfter(t, 149_000, 0, began.Add(never))
		client := clientOf(t, near, far)
		client.timeout, client.agents[1].pulse.distant = DefaultTimeout, true
		if outage, err := client.Outage(t.Context()); !isRetry(err) || outage.Complete || time.Since(began) > DefaultTimeout {
			t.Errorf("got %+v, %v after %s", outage, err, time.Since(began))
		}
	})
}
