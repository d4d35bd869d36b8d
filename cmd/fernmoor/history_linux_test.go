//go:build !race

package main

import (
	"bufio"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/netip"
	"os"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/profile"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

var (
	storedEvents = flag.Int("stored-events", 120_000, "how long the history is before the storm")
	stormDeaths  = flag.Int("storm-deaths", 12_000, "how many die in it")
)

// writeHistory stores outages that have ended. A few gateways have most of them.
func (p *process) writeHistory(t *testing.T, events int) {
	file, err := os.Create(p.path(fmt.Sprintf("data/history-%08x", ledger.NetworkTag("fernmoor"))))
	must(t, err)
	defer file.Close()
	out, gateways := bufio.NewWriter(file), rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.1, 50, 60_000)
	line := func(text []byte) { fmt.Fprintf(out, "%s %08x\n", text, crc32.ChecksumIEEE(text)) }
	line([]byte("fernmoor history 3 0 00000000"))
	e := ledger.Entry{Address: netip.MustParseAddrPort("127.0.0.1:9")}
	for i := range events {
		if e.Kind, e.Reason, e.Run = ledger.KindUp, "", uint32(1+i); i%2 == 0 {
			id := fernmoor.ID(0xff<<56 | gateways.Uint64())
			e.Kind, e.Reason, e.IDs = ledger.KindDown, "power", fernmoor.Range{From: id, To: id}
			e.Profile, err = profile.Profile{Name: "Coldwater substation, bay " + id.String(), Ports: map[string]uint16{"dnp3": 20000}, Tags: []string{"recloser"}}.Encode()
			must(t, err)
		}
		e.Noted = time.Now().Add(time.Duration(i-events) * time.Second)
		e.Date = ledger.Date{Time: e.Noted, Witnessed: true}
		line(e.Append(fmt.Appendf(nil, "%d 00000001", 1+i)))
	}
	must(t, out.Flush())
}

// The storm is that of a record whose gateways are all found dark at once. The flags make this a benchmark.
func TestAStormIsAddedToALongHistoryAndReplayedInLittleMemory(t *testing.T) {
	t.Parallel()
	fleet, p, gateways := nodetest.Fleet(t, 2, node.Config{}), newProcess(t, nodetest.Key(t)), *stormDeaths/4*5
	must(t, os.Mkdir(p.path("data"), 0o700))
	p.write(t, "data/outage", wholeFleetsRecord(t, gateways, 0))
	p.writeHistory(t, *storedEvents)
	started := time.Now()
	p.start(t, 1, nil, "--seed", fleet[0].Address().String(), "--picture", "0/0")
	p.awaitDark(t, fmt.Sprint(gateways))
	known := time.Now()
	history := p.history(t)
	t.Logf("%v to know of the storm, and %v to store it and replay %d events, in %.0f MiB", known.Sub(started), time.Since(known), len(history), p.peakMiB(t))
	if dark := forwardtest.Dark(history); len(dark) != gateways {
		t.Errorf("it adds up to %d dark", len(dark))
	}
	stall(t, p.API, 200, "GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n")
	time.Sleep(3 * time.Second)
	p.await(t, "GET /v1/gateways/10", "", "found")
	p.checkPeakMemory(t)
}
