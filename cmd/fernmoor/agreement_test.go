//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// side is an agent and the gateways that stay in its reach.
type side struct {
	*process
	fleet []*node.Node
}

func (s side) cutOffFrom(t *testing.T, other side) {
	far := append(nodetest.Seeds(other.fleet...), other.Listen)
	spec := node.FaultSpec{BlockTo: far, BlockFrom: far}
	faults, err := spec.Faults()
	must(t, err)
	for _, n := range s.fleet {
		n.SetFaults(faults)
	}
	body, err := json.Marshal(spec)
	must(t, err)
	s.await(t, "PUT /v1/debug/faults", string(body), "ok")
}

// downs returns those that the output of a watch has called down.
func (p *process) downs(t *testing.T) []fernmoor.ID {
	p.mu.Lock()
	defer p.mu.Unlock()
	down := map[fernmoor.ID]bool{}
	for line := range strings.Lines(p.log.String()) {
		var event fernmoor.Event
		if must(t, json.Unmarshal([]byte(line), &event)); event.Kind == fernmoor.EventDown {
			down[event.Gateway.ID] = true
		}
	}
	return slices.Sorted(maps.Keys(down))
}

func TestAllCommandsAgreeOnWhoIsDarkAcrossACut(t *testing.T) {
	t.Parallel()
	fleet := nodetest.Fleet(t, 12, node.Config{})
	agent := func(id fernmoor.ID, more ...string) *process {
		p := newProcess(t, nodetest.Key(t))
		return p.start(t, id, nil, append(more, "--seed", fleet[0].Address().String(), "--allow-faults", "--expect-gateways", "14")...)
	}
	// The district's agent has no picture until the command asks for one.
	mainland, district := side{agent(1, "--picture", "0/0"), fleet[:8]}, side{agent(0xb5), fleet[8:]}
	district.await(t, "GET /readyz", "", "ready")
	mainland.await(t, "GET /v1/picture?prefix=0/0", "", `"up":14,`)
	watch := &process{Cmd: program(t, nil, "watch", "0/0", "--json", "--api", mainland.API, "--api", district.API)}
	watch.Stdout = watch
	must(t, watch.Start())
	t.Cleanup(func() { _ = watch.Wait() })
	watch.awaitLog(t, `"synced"`)

	mainland.cutOffFrom(t, district)
	district.cutOffFrom(t, mainland)
	mainland.awaitDark(t, "5")
	must(t, fleet[2].Kill())
	leaving := time.Now().Truncate(time.Millisecond)
	must(t, fleet[9].Close())
	dark := []fernmoor.ID{0x30, 0xa0}
	mainland.awaitDark(t, "6")
	district.await(t, "GET /v1/gateways?prefix=0/0", "", `"partitioned":true`)
	nodetest.Eventually(t, "the watch has both down", func() bool { return len(watch.downs(t)) >= len(dark) })

	for _, agents := range []string{mainland.API + "," + district.API, district.API + "," + mainland.API} {
		ask := func(name string, answer any) {
			output, code := command(t, name, "0/0", "--json", "--api", agents)
			if err := json.Unmarshal([]byte(output), answer); err != nil || code != 0 {
				t.Errorf("%s: exit %d, %s", name, code, output)
			}
		}
		var outage fernmoor.Outage
		var page fernmoor.Page
		var health fernmoor.Health
		ask("outage", &outage)
		ask("range", &page)
		ask("status", &health)
		said := map[string][]fernmoor.ID{"watch": watch.downs(t), "status": health.Silent, "range": nil, "outage": nil}
		for _, peer := range page.Silent {
			said["range"] = append(said["range"], peer.ID)
		}
		for _, gateway := range outage.Dark {
			said["outage"] = append(said["outage"], gateway.Gateway.ID)
		}
		for name, ids := range said {
			if !slices.Equal(ids, dark) {
				t.Errorf("%s has %v as dark, want %v", name, ids, dark)
			}
		}
		if got := fmt.Sprint(len(page.Gateways), health.Answered, health.Versions[0].Count); got != "12 12 12" {
			t.Errorf("listed, answered and with the version: %s, want 12 of each", got)
		}
		// The mainland's agent lost it at the cut. A date is the sum of two times in whole milliseconds, so it can be one early.
		if len(outage.Dark) == len(dark) && outage.Dark[1].Time.Before(leaving.Add(-time.Millisecond)) {
			t.Errorf("a death beyond the cut is dated by the cut: %+v", outage.Dark[1])
		}
		// Only the district's agent heard the goodbye.
		if len(outage.Dark) == len(dark) && outage.Dark[1].Reason != "left" && (outage.Dark[1].First == nil || outage.Dark[1].First.Reason != "left") {
			t.Errorf("a goodbye beyond the cut is lost: %+v", outage.Dark[1])
		}
	}
}
