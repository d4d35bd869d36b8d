// Isolate shows how the directory helps to locate a fault. It watches a feeder, and when a gateway has been gone
// for 15 s it names the nearest recloser that still answers on either side, whose fault indicators can be read over DNP3.
// It takes ids to follow the order of the gateways along the feeder.
//
// A gateway that is gone may have lost only its radio. So this says where to look, and must never open a switch:
// only what the reclosers have measured can decide that.
//
//	go run ./examples/isolate -api 127.0.0.1:7471,127.0.0.1:7481 0101000000000000/16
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
	"strings"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
)

// downAfter outlasts a radio's fade and an agent's restart.
const downAfter = 15 * time.Second

func main() {
	addresses := flag.String("api", client.DefaultAddress, "the agents' HOST:PORT, separated by commas")
	flag.Parse()
	ids, err := fernmoor.ParsePrefix(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	all := strings.Split(*addresses, ",")
	agents, err := client.New(client.Config{Address: all[0], Fallbacks: all[1:]})
	if err != nil {
		log.Fatal(err)
	}
	f := newFeeder(os.Stdout)
	for event, err := range fernmoor.DownAfter(downAfter, agents.Watch(context.Background(), ids)) {
		if err != nil {
			log.Fatal(err)
		}
		f.note(event)
	}
}

// feeder keeps state and acts on that, not on single events. So a death that comes while the watch is stale is not lost.
type feeder struct {
	out io.Writer
	// reclosers has the DNP3 address of each that is up.
	reclosers map[fernmoor.ID]netip.AddrPort
	// unreported are the gateways that have gone, and have yet to be acted on. One that may only lie beyond a cut is false.
	unreported map[fernmoor.ID]bool
	// trusted holds while the list is complete, and not just that of one side of a split network.
	trusted bool
}

func newFeeder(out io.Writer) *feeder {
	return &feeder{out: out, reclosers: map[fernmoor.ID]netip.AddrPort{}, unreported: map[fernmoor.ID]bool{}}
}

func (f *feeder) note(event fernmoor.Event) {
	switch gateway := event.Gateway; event.Kind {
	case fernmoor.EventUp:
		delete(f.unreported, gateway.ID)
		delete(f.reclosers, gateway.ID)
		// Of two gateways with one id, either may be the copy.
		if port := gateway.Ports["dnp3"]; port != 0 && slices.Contains(gateway.Tags, "recloser") && len(event.Conflict) == 0 {
			f.reclosers[gateway.ID] = netip.AddrPortFrom(gateway.Address.Addr(), port)
		}
	case fernmoor.EventSuspect:
		delete(f.reclosers, gateway.ID)
	case fernmoor.EventDown:
		delete(f.reclosers, gateway.ID)
		if event.Reason != "left" { // A clean stop is no fault.
			f.unreported[gateway.ID] = !event.Partitioned
		}
	case fernmoor.EventSynced, fernmoor.EventStale:
		if f.trusted = event.Kind == fernmoor.EventSynced && !event.Partitioned; f.trusted {
			for gone := range f.unreported {
				f.unreported[gone] = true
			}
			fmt.Fprintf(f.out, "synced, with %d reclosers\n", len(f.reclosers))
		} else {
			fmt.Fprintln(f.out, "the feeder cannot be seen just now")
		}
	default:
	}
	if f.trusted {
		f.report()
	}
}

func (f *feeder) report() {
	ids := slices.Sorted(maps.Keys(f.reclosers))
	for _, gone := range slices.Sorted(maps.Keys(f.unreported)) {
		if !f.unreported[gone] {
			continue
		}
		delete(f.unreported, gone)
		next, _ := slices.BinarySearch(ids, gone)
		for _, id := range ids[max(next-1, 0):min(next+1, len(ids))] {
			fmt.Fprintf(f.out, "%s is gone: read the fault indicator of recloser %s, DNP3 at %s\n", gone, id, f.reclosers[id])
		}
		if len(ids) == 0 {
			fmt.Fprintf(f.out, "%s is gone, and no recloser answers: check the feeder's backhaul too\n", gone)
		}
	}
}
