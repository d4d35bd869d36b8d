// Isolate shows fault isolation on top of the directory. It watches a feeder through the local
// agent, and when a gateway goes silent it names the DNP3 ports of the nearest reclosers on either side.
// It takes ids to follow the order of the gateways along the feeder.
//
//	go run ./examples/isolate -api 127.0.0.1:7471 0101000000000000/16
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"net/netip"
	"os"
	"slices"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
)

func main() {
	address := flag.String("api", client.DefaultAddress, "the agent's HOST:PORT")
	flag.Parse()
	feeder, err := fernmoor.ParsePrefix(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(isolate(context.Background(), *address, feeder, os.Stdout))
}

func isolate(ctx context.Context, address string, feeder fernmoor.Range, out io.Writer) error {
	agent, err := client.New(client.Config{Address: address})
	if err != nil {
		return err
	}
	defer agent.Close()
	reclosers, synced := map[fernmoor.ID]netip.AddrPort{}, false
	for event, err := range agent.Watch(ctx, feeder) {
		if err != nil {
			return err
		}
		gateway := event.Gateway
		if gateway.Boot != 0 {
			delete(reclosers, gateway.ID)
		}
		switch port := gateway.Ports["dnp3"]; {
		case event.Kind == fernmoor.EventUp && port != 0 && slices.Contains(gateway.Tags, "recloser"):
			reclosers[gateway.ID] = netip.AddrPortFrom(gateway.Address.Addr(), port)
		case event.Kind == fernmoor.EventSynced || event.Kind == fernmoor.EventStale:
			synced = event.Kind == fernmoor.EventSynced
			fmt.Fprintf(out, "%s, with %d reclosers\n", event.Kind, len(reclosers))
		// A clean stop is no fault. While stale or cut off, the trouble may be this gateway's own.
		case event.Kind == fernmoor.EventDown && event.Reason == "silent" && synced && !event.Partitioned:
			ids := slices.Sorted(maps.Keys(reclosers))
			next, _ := slices.BinarySearch(ids, gateway.ID)
			for _, id := range ids[max(next-1, 0):min(next+1, len(ids))] {
				fmt.Fprintf(out, "%s is silent: recloser %s speaks DNP3 at %s\n", gateway.ID, id, reclosers[id])
			}
		}
	}
	return nil
}
