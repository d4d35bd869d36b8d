package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

const (
	foundBody = `{"status":"found","gateway":{"id":"0000000000000007","address":"10.0.0.7:7470"},"hops":2}`
	retryBody = `{"status":"retry","reason":"busy","gateways":[{"id":"0000000000000007","address":"10.0.0.7:7470"}]}`
)

// inMemory serves requests without a socket, so that tests can run on a fake clock.
type inMemory http.HandlerFunc

func (handler inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	handler(recorder, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

func newClient(t *testing.T, config Config, handler inMemory) *Client {
	t.Helper()
	client, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	if handler != nil {
		client.http.Transport = handler
	}
	return client
}

func respond(code int, retryAfter, body string) inMemory {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", retryAfter)
		w.WriteHeader(code)
		fmt.Fprint(w, body)
	}
}

func TestBackoffHonorsRetryAfterAndGrows(t *testing.T) {
	for retryAfter, leastWaits := range map[string][]time.Duration{
		"2":                             {2 * time.Second, 2 * time.Second, 2 * time.Second},
		"":                              {firstBackoff, 2 * firstBackoff, 4 * firstBackoff},
		"Sat, 01 Jan 2000 00:00:05 GMT": {5 * time.Second}, // the fake clock starts at that midnight
	} {
		synctest.Test(t, func(t *testing.T) {
			var asked []time.Time
			client := newClient(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
				if asked = append(asked, time.Now()); len(asked) <= len(leastWaits) {
					respond(503, retryAfter, retryBody)(w, r)
				} else {
					respond(200, "", foundBody)(w, r)
				}
			})
			if found, err := client.Lookup(t.Context(), 7); err != nil || found.Gateway.ID != 7 {
				t.Fatalf("got %+v, %v", found, err)
			}
			for i, least := range leastWaits {
				if wait := asked[i+1].Sub(asked[i]); wait < least || wait > least*5/4 {
					t.Errorf("Retry-After %q: wait %d was %s, want %s and jitter", retryAfter, i, wait, least)
				}
			}
		})
	}
}

func TestRetryEndsByTheDeadlineWithReasonAndPartialPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		page, err := newClient(t, Config{}, respond(503, "1", retryBody)).Range(ctx, fernmoor.Prefix(0, 16), 0)
		var retry *fernmoor.RetryError
		if !errors.As(err, &retry) || retry.Reason != "busy" || retry.After != time.Second || len(page.Gateways) != 1 || ctx.Err() != nil {
			t.Fatalf("got %+v, %v", page, err)
		}
	})
}

func TestCancelEndsTheWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		if _, err := newClient(t, Config{}, respond(503, "5", retryBody)).Lookup(ctx, 7); !errors.Is(err, context.Canceled) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestSilentAgentIsRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t, Config{}, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		if _, err := client.Lookup(t.Context(), 7); !errors.As(err, new(*fernmoor.RetryError)) {
			t.Errorf("lookup: %v", err)
		}
		if _, err := client.Status(t.Context()); err == nil || !strings.Contains(err.Error(), "did not answer in time") {
			t.Errorf("status: %v", err)
		}
	})
}

func TestErrorsAreTyped(t *testing.T) {
	for want, handler := range map[error]inMemory{
		fernmoor.ErrNotFound: respond(404, "", `{"status":"not_found"}`),
		fernmoor.ErrInvalid:  respond(400, "", `{"status":"error","reason":"bad"}`),
		ErrUnauthorized:      respond(401, "", `{"status":"error","reason":"no token"}`),
	} {
		if _, err := newClient(t, Config{}, handler).Lookup(t.Context(), 7); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAnotherServerIsNeverTakenForAnAnswer(t *testing.T) {
	for _, handler := range []inMemory{respond(404, "", "no such page"), respond(404, "", "{}"), respond(200, "", "{}"), respond(302, "", "")} {
		client := newClient(t, Config{}, handler)
		_, lookupErr := client.Lookup(t.Context(), 7)
		_, rangeErr := client.Range(t.Context(), fernmoor.Range{}, 0)
		_, statusErr := client.Status(t.Context())
		for _, err := range []error{lookupErr, rangeErr, statusErr} {
			if err == nil || !strings.Contains(err.Error(), "did not answer as an agent does") {
				t.Errorf("got %v", err)
			}
		}
	}
}

func TestTokenOverTLS(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer secret" {
			respond(200, "", foundBody)(w, r)
		}
	}))
	defer server.Close()
	config := Config{Address: server.Listener.Addr().String(), Token: "secret"}
	if _, err := newClient(t, config, nil).Lookup(t.Context(), 7); err == nil || !strings.Contains(err.Error(), server.URL) {
		t.Errorf("without TLS: %v", err)
	}
	config.TLS = &tls.Config{}
	if _, err := newClient(t, config, nil).Lookup(t.Context(), 7); !errors.As(err, new(*tls.CertificateVerificationError)) {
		t.Errorf("with an untrusted certificate: %v", err)
	}
	config.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	if _, err := newClient(t, config, nil).Lookup(t.Context(), 7); err != nil {
		t.Error(err)
	}
}

func TestBadSettings(t *testing.T) {
	for _, config := range []Config{
		{Address: "localhost"}, {Address: "ftp://localhost:1"}, {Address: "localhost:port"}, {Timeout: -1},
		{Address: "http://localhost:1", TLS: &tls.Config{}}, {Address: "http://192.0.2.1:1", Token: "secret"},
	} {
		if _, err := New(config); !errors.Is(err, fernmoor.ErrInvalid) {
			t.Errorf("%+v: got %v", config, err)
		}
	}
}

func TestOnlyLoopbackDefaultsToPlainHTTP(t *testing.T) {
	for address, want := range map[string]string{
		"": "http", "localhost:1": "http", "[::1]:1": "http", ":1": "http", "192.0.2.1:1": "https", "gateway.example:1": "https",
	} {
		if bases, err := baseURLs(Config{Address: address, Token: "secret"}); err != nil || bases[0].Scheme != want {
			t.Errorf("%q gives %v, %v; want %s", address, bases, err, want)
		}
	}
}

func TestStreamsHonorRetryAfter(t *testing.T) {
	health := func(ctx context.Context, c *Client) (l listing) {
		_, l.err = c.Health(ctx, fernmoor.Range{}, nil)
		return l
	}
	for kind, request := range map[string]func(context.Context, *Client) listing{"watch": requests["watch"], "batch": requests["batch"], "health": health} {
		synctest.Test(t, func(t *testing.T) {
			var asked []time.Time
			got := request(t.Context(), newClient(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
				asked = append(asked, time.Now())
				respond(503, "4", retryBody)(w, r)
			}))
			if len(asked) < 2 || asked[1].Sub(asked[0]) < 4*time.Second || !isRetry(got.err) {
				t.Errorf("%s: asked at %v, and got %v", kind, asked, got.err)
			}
		})
	}
}

func TestTheAgentIsGivenAllTheTimeThereIs(t *testing.T) {
	for _, c := range []struct {
		kind                    string
		timeout, deadline, want time.Duration
	}{
		{"range", 0, 0, 9700 * time.Millisecond},
		{"range", 0, 30 * time.Second, 29700 * time.Millisecond},
		{"range", 0, time.Hour, 59700 * time.Millisecond},
		{"range", 20 * time.Second, time.Hour, 19700 * time.Millisecond},
		{"range", time.Hour, 0, time.Minute},
		{"batch", 0, 0, 10 * time.Second},
		{"batch", 20 * time.Second, 0, 20 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if c.deadline > 0 {
				ctx, cancel = context.WithTimeout(ctx, c.deadline)
				defer cancel()
			}
			var given string
			requests[c.kind](ctx, newClient(t, Config{Timeout: c.timeout}, func(_ http.ResponseWriter, r *http.Request) { given = r.FormValue("timeout") }))
			if given != c.want.String() {
				t.Errorf("%+v: given %s", c, given)
			}
		})
	}
}
