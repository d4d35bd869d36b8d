package client

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestATunnelIsToldFromAFrozenAgent(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := dialPlain(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	if _, err := near.Write([]byte{0}); err != nil || handedOn(near) {
		t.Errorf("a byte that nobody has read counts as handed on: %v", err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	if !handedOn(near) {
		t.Error("a tunnel that is still opening its far side counts as frozen")
	}
	if _, err := io.CopyN(far, far, 1); err != nil {
		t.Fatal(err)
	}
	if _, err := near.Read([]byte{0}); err != nil || !handedOn(near) {
		t.Errorf("a byte that was read does not count as handed on: %v", err)
	}
	if _, err := near.Write([]byte{0}); err != nil || handedOn(near) {
		t.Errorf("after an answer, a byte that nobody has read counts as handed on: %v", err)
	}
}

func TestAnAgentBehindASlowTunnelIsWaitedFor(t *testing.T) {
	t.Parallel()
	handler := api.Handler(api.Config{Directory: directorytest.NewFake(2, 2)})
	near := httptest.NewServer(api.Handler(api.Config{Directory: directorytest.NewFake(1, 2)}))
	defer near.Close()
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(2 * grace)
		handler.ServeHTTP(w, r)
	}))
	defer far.Close()
	client := newClient(t, Config{Address: near.URL, Fallbacks: []string{far.URL}}, nil)
	if _, err := client.Lookup(t.Context(), directorytest.FeederID(2, 1)); err != nil {
		t.Error(err)
	}
}
