package main

import (
	"bufio"
	"context"
	"io"
	"net/http/httptest"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestTheReclosersAroundASilentGatewayAreNamed(t *testing.T) {
	fleet := directorytest.NewFake(1, 8)
	fleet.Changes = make(chan fernmoor.Event, 1)
	for _, number := range []int{1, 3, 7} {
		fleet.Profiles[directorytest.FeederID(1, number)] = fernmoor.Profile{Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"recloser"}}
	}
	fleet.Changes <- fleet.Event(fernmoor.EventDown, fleet.Members[4])
	server := httptest.NewServer(api.Handler(api.Config{Directory: fleet}))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	printed, out := io.Pipe()
	go func() { out.CloseWithError(isolate(ctx, server.URL, fernmoor.Prefix(fleet.Self.ID, 16), out)) }()
	lines := bufio.NewScanner(printed)
	for _, want := range []string{
		"synced, with 3 reclosers",
		"0101000000000005 is silent: recloser 0101000000000003 speaks DNP3 at 10.0.0.3:20000",
		"0101000000000005 is silent: recloser 0101000000000007 speaks DNP3 at 10.0.0.7:20000",
	} {
		if lines.Scan(); lines.Text() != want {
			t.Fatalf("got %q, %v; want %q", lines.Text(), lines.Err(), want)
		}
	}
}
