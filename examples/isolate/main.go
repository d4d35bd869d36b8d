// Isolate shows how the directory helps to locate a fault. It watches a feeder, and when a gateway stops answering it streams the feeder.
// At once it names the nearest recloser that answers on either side, whose fault indicators can be read over DNP3.
// Seconds later the verdict says whether the gateway is gone. It takes ids to follow the order of the gateways along the feeder.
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
	"iter"
	"log"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/directory"
)

func main() {
	addresses := flag.String("api", client.DefaultAddress, "the agents' HOST:PORT, separated by commas")
	flag.Parse()
	ids, err := directory.ParsePrefix(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	all := strings.Split(*addresses, ",")
	agents, err := client.New(client.Config{Address: all[0], Fallbacks: all[1:]})
	if err != nil {
		log.Fatal(err)
	}
	ctx, f := context.Background(), newFeeder(os.Stdout)
	for event, err := range agents.Watch(ctx, ids) {
		if err != nil {
			log.Fatal(err)
		}
		if f.note(event) {
			f.survey(agents.Stream(ctx, directory.StreamRequest{Range: ids, Tags: []string{"recloser"}}))
		}
	}
}

// feeder keeps state and acts on that, not on single events. So a death that comes while the feeder cannot be seen is not lost.
type feeder struct {
	out io.Writer
	// missing are the gateways that have stopped answering, each with whether it has been reported gone.
	missing map[directory.ID]bool
	// trusted holds while the watch's list is complete, and not just that of one side of a split network.
	trusted bool
}

func newFeeder(out io.Writer) *feeder { return &feeder{out: out, missing: map[directory.ID]bool{}} }

// note takes in an event, and reports whether a survey is due.
func (f *feeder) note(event directory.Event) bool {
	switch id := event.Gateway.ID; {
	case event.Kind == directory.EventUp, event.Kind == directory.EventDown && event.Reason == "left": // A clean stop is no fault.
		delete(f.missing, id)
	case (event.Kind == directory.EventSuspect || event.Kind == directory.EventDown) && !f.missing[id]:
		f.missing[id] = false
	case event.Kind == directory.EventSynced && !event.Partitioned:
		f.trusted = true
		fmt.Fprintln(f.out, "synced")
	case event.Kind == directory.EventSynced, event.Kind == directory.EventStale:
		f.trusted = false
		fmt.Fprintln(f.out, "the feeder cannot be seen just now")
	}
	return f.trusted && slices.Contains(slices.Collect(maps.Values(f.missing)), false)
}

// survey reads one stream. Without a clean verdict it reports nobody gone, and the next event starts another.
func (f *feeder) survey(lines iter.Seq2[directory.Line, error]) {
	reclosers, down := map[directory.ID]netip.AddrPort{}, map[directory.ID]bool{}
	for line, err := range lines {
		gateway := line.Gateway
		if err != nil || line.Partitioned {
			return
		}
		if line.State == directory.StateComplete {
			break
		}
		delete(reclosers, gateway.ID)
		down[gateway.ID] = line.State == directory.StateDown
		// Of two gateways with one id, either may be the copy. A leaf behind NAT has no address to read it at.
		if port := gateway.Ports["dnp3"]; line.State == directory.StateUp && port != 0 && len(line.Conflict) == 0 && gateway.Address.IsValid() {
			reclosers[gateway.ID] = netip.AddrPortFrom(gateway.Address.Addr(), port)
		}
		if reported, missing := f.missing[gateway.ID]; line.State == directory.StateWaiting && missing && !reported {
			f.report(gateway.ID, "is not answering", reclosers)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(f.missing)) {
		if !down[id] {
			delete(f.missing, id)
		} else if !f.missing[id] {
			f.missing[id] = true
			f.report(id, "is gone", reclosers)
		}
	}
}

func (f *feeder) report(missing directory.ID, state string, reclosers map[directory.ID]netip.AddrPort) {
	ids := slices.Sorted(maps.Keys(reclosers))
	next, _ := slices.BinarySearch(ids, missing)
	for _, id := range ids[max(next-1, 0):min(next+1, len(ids))] {
		fmt.Fprintf(f.out, "%s %s: read the fault indicator of recloser %s, DNP3 at %s\n", missing, state, id, reclosers[id])
	}
	if len(ids) == 0 {
		fmt.Fprintf(f.out, "%s %s, and no recloser answers: check the feeder's backhaul too\n", missing, state)
	}
}
