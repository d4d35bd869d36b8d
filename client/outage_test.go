package client_test

import (
	"net/http/httptest"
	"slices"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestAnOutageComesWholeFromTheAgentThatIsNotCutOff(t *testing.T) {
	island, mainland := directorytest.NewFake(1, 2), directorytest.NewFake(3, 3000)
	island.Partitioned = true
	mainland.Members, mainland.Silent = mainland.Members[:5], mainland.Members[5:]
	var addresses []string
	for _, fleet := range []*directorytest.Fake{island, mainland} {
		server := httptest.NewServer(api.Handler(api.Config{Directory: fleet}))
		defer server.Close()
		addresses = append(addresses, server.URL)
	}
	agents, err := client.New(client.Config{Address: addresses[0], Fallbacks: addresses[1:]})
	if err != nil {
		t.Fatal(err)
	}
	outage, err := agents.Outage(t.Context())
	same := slices.EqualFunc(outage.Dark, mainland.Silent, func(dark fernmoor.Dark, peer fernmoor.Peer) bool { return dark.Gateway.Peer == peer })
	if err != nil || !outage.Complete || !same {
		t.Errorf("got %d dark of %d, %v", len(outage.Dark), len(mainland.Silent), err)
	}
	picture, err := agents.Picture(t.Context(), fernmoor.PictureRequest{Range: fernmoor.Prefix(0, 0)})
	if err != nil || picture.Partitioned || picture.Up != 5 || len(picture.Feeders) != 3 {
		t.Errorf("got %+v, %v", picture, err)
	}
}
