package client

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

const cutOffBody = `{"status":"not_found","partitioned":true,"silent":[{"id":"0000000000000007","address":"10.0.0.7:7470"}]}`

func frozen(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// pair returns a client of two agents.
func pair(t *testing.T, first, second inMemory) *Client {
	config := Config{Address: "localhost:1", Fallbacks: []string{"localhost:2"}, Timeout: 3 * time.Second}
	t.Cleanup(settle)
	return newClient(t, config, func(w http.ResponseWriter, r *http.Request) {
		if r.Host == "localhost:2" {
			second(w, r)
		} else {
			first(w, r)
		}
	})
}

// settle lets the fake clock run until a client's last probes have ended.
func settle() { time.Sleep(time.Minute) }

func TestNoTroubleHoldsUpAFind(t *testing.T) {
	for name, first := range map[string]inMemory{
		"frozen": frozen, "not an agent": respond(502, "", "bad gateway"), "retry": respond(503, "5", retryBody),
		"cut off": respond(404, "", cutOffBody), "wrong token": respond(401, "", `{"status":"error"}`),
		"not found": respond(404, "", `{"status":"not_found"}`),
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			found, err := pair(t, first, respond(200, "", foundBody)).Lookup(t.Context(), 7)
			// A frozen agent cannot be told at once from one that is about to name a twin.
			if limit := map[string]time.Duration{"frozen": glance}[name]; err != nil || found.Gateway.ID != 7 || time.Since(began) > limit {
				t.Errorf("%s: got %+v, %v after %s", name, found, err, time.Since(began))
			}
		})
	}
}

func TestBestAnswerOfAllAgentsIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := pair(t, respond(404, "", cutOffBody), frozen)
		if found, err := client.Lookup(t.Context(), 7); !errors.Is(err, fernmoor.ErrNotFound) || !found.Partitioned || len(found.Silent) != 1 {
			t.Errorf("cut off, and frozen: got %+v, %v", found, err)
		}
		client = pair(t, respond(502, "", ""), frozen)
		if _, err := client.Status(t.Context()); err == nil || strings.Count(err.Error(), "localhost:") != 2 {
			t.Errorf("both fail: got %v", err)
		}
	})
}

// batchAgent answers each id with the line for its number, and breaks off where there is none.
func batchAgent(lines map[fernmoor.ID]string) inMemory {
	return func(w http.ResponseWriter, r *http.Request) {
		var body struct{ IDs []fernmoor.ID }
		_ = json.NewDecoder(r.Body).Decode(&body)
		for _, id := range body.IDs {
			if lines[id] == "" {
				return
			}
			fmt.Fprintf(w, "{\"id\":%q,%s}\n", id, lines[id])
		}
	}
}

func TestBatchGoesOnAtTheNextAgent(t *testing.T) {
	const found, retry, cutOff = `"status":"found"`, `"status":"retry","reason":"busy"`, `"status":"not_found","partitioned":true`
	all := batchAgent(map[fernmoor.ID]string{1: found, 2: found, 3: found, 4: found})
	some := batchAgent(map[fernmoor.ID]string{1: found, 2: retry, 3: cutOff})
	for _, c := range []struct {
		first, second inMemory
		want          string
	}{
		{frozen, all, "1 <nil>, 2 <nil>, 3 <nil>, 4 <nil>"},
		{some, batchAgent(map[fernmoor.ID]string{1: found, 2: found, 3: retry, 4: retry}), "1 <nil>, 2 <nil>, 3 not found, 4 retry: busy"},
		{some, frozen, "1 <nil>, 2 retry: busy, 3 not found, error"},
		{respond(200, "", "{}\n"), respond(200, "", `{"id":"9","status":"not_found"}`), "error"},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := pair(t, c.first, c.second)
			var got []string
			for result, err := range client.Lookups(t.Context(), fernmoor.Batch{IDs: []fernmoor.ID{4, 3, 2, 1, 1}}) {
				if got = append(got, fmt.Sprint(int(result.ID), " ", result.Err)); err != nil {
					got[len(got)-1] = "error"
				}
			}
			if slices.Sort(got); strings.Join(got, ", ") != c.want {
				t.Errorf("got %q, want %s", got, c.want)
			}
		})
	}
}

func TestALinkLocalAgentIsNamedInAnySpelling(t *testing.T) {
	for _, address := range []string{"[fe80::9%usb0]:7471", "https://[fe80::9%usb0]:7471", "https://[fe80::9%25usb0]:7471/"} {
		if bases, err := baseURLs(Config{Address: address}); err != nil || bases[0].Scheme != "https" || bases[0].Host != "[fe80::9%usb0]:7471" {
			t.Errorf("%s: got %v, %v", address, bases, err)
		}
	}
}

func TestACertificateNeedNotNameTheZone(t *testing.T) {
	listener, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip("this machine has no IPv6")
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{}}
	server.StartTLS()
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	address := strings.Replace(listener.Addr().String(), "]", "%1]", 1)
	connection, err := dialTLS(Config{TLS: &tls.Config{RootCAs: roots}})(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	_ = connection.Close()
}

func TestLoopbackStaysPlainBesideARemoteAgent(t *testing.T) {
	for fallback, want := range map[string]string{"192.0.2.1:1": "http", "https://localhost:2": "http", "localhost:2": "https"} {
		bases, err := baseURLs(Config{Fallbacks: []string{fallback}, TLS: &tls.Config{}})
		if err != nil || bases[0].Scheme != want || bases[1].Scheme != "https" {
			t.Errorf("beside %s: got %v, %v", fallback, bases, err)
		}
	}
}
