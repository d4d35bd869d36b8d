//go:build !race

package main

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

var (
	districts     = flag.Int("districts", 3, "how many agents of many gateways a live storm has")
	deadDistricts = flag.Int("dead-districts", 1, "how many of them die")
	districtSize  = flag.Int("district-size", 20, "how many gateways each runs")
	centerBudget  = flag.String("center-budget", "32", "the budget of the agent that watches them")
)

// startDistrict gives each its own address, since one has too few ports for a large fleet.
func startDistrict(t *testing.T, number int, seeds ...string) *process {
	var file strings.Builder
	file.WriteString("id,listen,name\n")
	for i := range *districtSize {
		fmt.Fprintf(&file, "%04x%06x%06x,127.0.0.%d:0,Coldwater substation bay %d\n", 1+number, i/feederSize, i%feederSize, 1+number, i)
	}
	p := newProcess(t, nodetest.Key(t))
	return p.run(t, nil, p.manyArgs(t, file.String(), append(seeds, "--api", "127.0.0.1:0", "--port", "dnp3=20000")...)...)
}

// awaitStored follows the history from a cursor until so many gateways have had an event of a kind. It returns the last, and the longest that any took to be served.
func (p *process) awaitStored(t *testing.T, after string, kind fernmoor.EventKind, count int) (last fernmoor.StoredEvent, delay time.Duration) {
	agent, err := client.New(client.Config{Address: p.API})
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute+time.Duration(count)*20*time.Millisecond)
	defer cancel()
	seen := map[fernmoor.ID]bool{}
	for e, err := range agent.History(ctx, fernmoor.HistoryRequest{After: after, Follow: true}) {
		if err != nil {
			t.Fatalf("%d of %d are %s: %v", len(seen), count, kind, err)
		}
		if last, delay = e, max(delay, time.Since(e.Noted)); e.Kind == kind {
			seen[e.Gateway.ID] = true
		}
		if len(seen) == count {
			break
		}
	}
	return last, delay
}

// The flags make this a benchmark.
func TestAStormThatAnAgentSeesIsStoredAndReplayed(t *testing.T) {
	t.Parallel()
	fleet, deaths := []*process{startDistrict(t, 0)}, *deadDistricts**districtSize
	for i := range *districts {
		if i > 0 {
			fleet = append(fleet, startDistrict(t, i, "--seed", fleet[i-1].Listen))
		}
		nodetest.Eventually(t, "a district has joined", func() bool {
			time.Sleep(200 * time.Millisecond)
			fleet[i].mu.Lock()
			defer fleet[i].mu.Unlock()
			return strings.Count(fleet[i].log.String(), `"msg":"joined"`) >= *districtSize
		})
		t.Log(time.Now().Format(time.TimeOnly), "district", i, "has joined")
	}
	center := newProcess(t, nodetest.Key(t)).start(t, 1, nil, "--seed", fleet[0].Listen, "--picture", "0/0", "--budget", *centerBudget)
	calm, _ := center.awaitStored(t, "", "up", *districts**districtSize+1)
	center.awaitDark(t, "0")

	struck := time.Now()
	for i := range *deadDistricts {
		must(t, fleet[1+i*(*districts-1) / *deadDistricts].Process.Kill())
	}
	_, delay := center.awaitStored(t, calm.Cursor, "down", deaths)
	known := time.Now()
	history := center.history(t)
	t.Logf("a consumer had %d deaths after %v, each at most %v after the agent. Replaying %d events took %v", deaths, known.Sub(struck), delay, len(history), time.Since(known))
	if dark := forwardtest.Dark(history); len(dark) != deaths {
		t.Errorf("it adds up to %d dark", len(dark))
	}
	center.awaitDark(t, fmt.Sprint(deaths))
	center.checkPeakMemory(t)
}
