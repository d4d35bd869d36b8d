package forward_test

import (
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// The first connection stays open, and leads to a standby. Any later one reaches the server that the name has moved to.
func TestAWebhookThatRefusesIsTriedOnANewConnection(t *testing.T) {
	var first sync.Once
	var standby string
	var delivered atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first.Do(func() { standby = r.RemoteAddr })
		if r.RemoteAddr == standby {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		delivered.Store(true)
	}))
	defer server.Close()
	defer start(t, configFor(t, &agent{}, server.URL))()
	nodetest.Eventually(t, "a message is delivered", delivered.Load)
}

func TestAWebhookThatNeverRefusesGetsANewConnectionAndANewTokenToo(t *testing.T) {
	var first atomic.Pointer[string]
	var renewed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		first.CompareAndSwap(nil, &r.RemoteAddr)
		if *first.Load() != r.RemoteAddr && r.Header.Get("Authorization") == "Bearer new" {
			renewed.Store(true)
		}
	}))
	defer server.Close()
	source := new(agent)
	config := configFor(t, source, server.URL)
	config.Target = config.Target.RenewingEvery(100*time.Millisecond, nil)
	config.Target.PasswordFile = file(t, "old")
	defer start(t, config)()
	nodetest.Eventually(t, "a message is delivered", func() bool { return first.Load() != nil })
	if err := os.WriteFile(config.Target.PasswordFile, []byte("new"), 0o600); err != nil {
		t.Fatal(err)
	}
	nodetest.Eventually(t, "it is renewed", func() bool {
		source.add(fernmoor.EventUp, 1)
		return renewed.Load()
	})
}

func TestABrokerIsLeftOnlyOnceItsNameHasMoved(t *testing.T) {
	var lookups atomic.Int32
	const movesAt = 4
	b := new(broker)
	config := b.configFor(t, new(agent))
	config.Target = config.Target.RenewingEvery(10*time.Millisecond, func() netip.Addr {
		if lookups.Add(1) == movesAt {
			return netip.MustParseAddr("127.0.0.2")
		}
		return netip.MustParseAddr("127.0.0.1")
	})
	defer start(t, config)()
	nodetest.Eventually(t, "the name is looked up again and again", func() bool { return lookups.Load() > 2*movesAt })
	b.with(func() {
		if len(b.links) != 2 {
			t.Errorf("it has made %d connections", len(b.links))
		}
	})
}

func TestAnAuthorityThatTheSystemGetsLaterIsTrusted(t *testing.T) {
	var delivered, refused atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { delivered.Store(true) }))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) { refused.CompareAndSwap(false, state == http.StateClosed) }
	server.StartTLS()
	defer server.Close()
	bundle := file(t, "")
	t.Setenv("SSL_CERT_FILE", bundle)
	defer start(t, configFor(t, new(agent), server.URL))()
	nodetest.Eventually(t, "the certificate is refused", refused.Load)
	if err := os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	nodetest.Eventually(t, "a message is delivered", delivered.Load)
}
