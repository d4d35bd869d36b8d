package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// demoAgent stands in for the agent of a fleet with two feeders of three gateways.
func demoAgent() *httptest.Server {
	return httptest.NewServer(api.Handler(api.Config{Directory: directorytest.NewFake(2, 3)}))
}

func ExampleClient_Lookup() {
	server := demoAgent()
	defer server.Close()
	// With no Address, the client asks the agent on this machine.
	agent, err := client.New(client.Config{Address: server.URL})
	if err != nil {
		panic(err)
	}
	defer agent.Close()

	for _, id := range []fernmoor.ID{0x0101000000000002, 0x0101000000000009} {
		found, err := agent.Lookup(context.Background(), id)
		var retry *fernmoor.RetryError
		switch {
		case err == nil:
			fmt.Println(id, "is at", found.Gateway.Address)
		case errors.Is(err, fernmoor.ErrNotFound):
			fmt.Println(id, "is not in this part of the network")
		case errors.As(err, &retry):
			fmt.Println(id, "is undecided:", retry.Reason)
		default:
			fmt.Println(err)
		}
	}
	// Output:
	// 0101000000000002 is at 10.0.0.2:7470
	// 0101000000000009 is not in this part of the network
}

func ExampleClient_All() {
	server := demoAgent()
	defer server.Close()
	agent, err := client.New(client.Config{Address: server.URL})
	if err != nil {
		panic(err)
	}
	defer agent.Close()

	feeder := fernmoor.Prefix(0x0102000000000000, 16)
	for peer, err := range agent.All(context.Background(), feeder) {
		if err != nil {
			fmt.Println("the list ends early:", err)
			return
		}
		fmt.Println(peer.ID, peer.Address)
	}
	// Output:
	// 0102000000000001 10.0.0.4:7470
	// 0102000000000002 10.0.0.5:7470
	// 0102000000000003 10.0.0.6:7470
}
