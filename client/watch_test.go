package client_test

import (
	"errors"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func watchThrough(t *testing.T, fleets ...*directorytest.Fake) (events []string, err error) {
	var addresses []string
	for _, fleet := range fleets {
		server := httptest.NewServer(api.Handler(api.Config{Directory: fleet}))
		t.Cleanup(server.Close)
		addresses = append(addresses, server.URL)
	}
	agents, err := client.New(client.Config{Address: addresses[0], Fallbacks: addresses[1:]})
	if err != nil {
		t.Fatal(err)
	}
	syncs := 0
	for event, err := range agents.Watch(t.Context(), fernmoor.Prefix(directorytest.FeederID(1, 1), 16)) {
		if err != nil {
			return events, err
		}
		events = append(events, strings.TrimSuffix(fmt.Sprint(event.Kind, " ", uint8(event.Gateway.ID)), " 0"))
		if event.Kind == fernmoor.EventSynced {
			if syncs++; syncs == 2 {
				break
			}
		}
	}
	return events, nil
}

func TestAWatchGoesOnAtTheNextAgentWithTheDifferences(t *testing.T) {
	full, first, second := directorytest.NewFake(1, 3), directorytest.NewFake(1, 3), directorytest.NewFake(1, 4)
	full.Full = true
	second.Remove(directorytest.FeederID(1, 2))
	events, err := watchThrough(t, full, first, second)
	if want := []string{"up 1", "up 2", "up 3", "synced", "stale", "up 4", "down 2", "synced"}; err != nil || !slices.Equal(events, want) {
		t.Errorf("got %q, %v; want %q", events, err, want)
	}
}

func TestAWatchLeavesAnAgentThatIsCutOffUnlessAllAre(t *testing.T) {
	island, mainland := directorytest.NewFake(1, 2), directorytest.NewFake(1, 3)
	island.Partitioned = true
	events, err := watchThrough(t, island, mainland)
	if want := []string{"up 1", "up 2", "stale", "up 3", "synced"}; err != nil || len(events) < len(want) || !slices.Equal(events[:len(want)], want) {
		t.Errorf("got %q, %v; want %q first", events, err, want)
	}
	if events, err = watchThrough(t, island, island); err != nil || !slices.Contains(events, "synced") {
		t.Errorf("with every agent cut off, got %q, %v", events, err)
	}
}

func TestAWatchThatNoAgentTakesEndsWithTheirReasons(t *testing.T) {
	full := directorytest.NewFake(1, 3)
	full.Full = true
	if events, err := watchThrough(t, full, full); len(events) > 0 || !errors.As(err, new(*fernmoor.RetryError)) || !strings.Contains(err.Error(), "limit") {
		t.Errorf("got %q, %v", events, err)
	}
}
