//go:build !race

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/procfs"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// stall opens connections that send text and then read nothing.
func stall(t *testing.T, address string, connections int, text string) {
	var writes sync.WaitGroup
	defer writes.Wait()
	for range connections {
		conn, err := net.Dial("tcp", address)
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		must(t, conn.SetWriteDeadline(time.Now().Add(time.Second)))
		writes.Go(func() { _, _ = io.WriteString(conn, text) }) // The agent is free to stop reading.
	}
}

func TestClientsCannotSwellTheAgent(t *testing.T) {
	p := newProcess(t, nodetest.Key(t))
	p.useEveryLimit(t)
	p.checkPeakMemory(t)
}

func TestClientsCannotSwellAnAgentThatKnowsAWholeFleetOfLongNames(t *testing.T) {
	p := newProcess(t, nodetest.Key(t))
	must(t, os.Mkdir(p.path("data"), 0o700))
	p.write(t, "data/outage", wholeFleetsRecord(t, 60000, 190))
	p.useEveryLimit(t)
	p.checkPeakMemory(t)
}

// withBallast has an agent hold as much as the core's list of a watch of 60,000, which no test can run.
const withBallast = "TEST_BALLAST"

var ballast [][]*byte

func init() {
	const members, wordsEach = 60000, 30
	for len(ballast) < members && os.Getenv(withBallast) != "" {
		ballast = append(ballast, slices.Repeat([]*byte{new(byte)}, wordsEach))
	}
}

func TestAFullBatchJustAsAWholeFleetGoesDarkFitsTheMemory(t *testing.T) {
	const gateways = 60000
	fleet, p := nodetest.Fleet(t, 2, node.Config{}), newProcess(t, nodetest.Key(t))
	must(t, os.Mkdir(p.path("data"), 0o700))
	p.write(t, "data/outage", wholeFleetsRecord(t, gateways, 0))
	p.start(t, 1, []string{withBallast + "=1"}, "--seed", fleet[0].Address().String(), "--picture", "0/0")
	ids := make([]fernmoor.ID, fernmoor.MaxBatch)
	for i := range ids {
		ids[i] = fernmoor.ID(0x100 + i)
	}
	batch, err := json.Marshal(map[string]any{"ids": ids})
	must(t, err)
	nodetest.Eventually(t, "the batch is taken", func() bool {
		reply, err := plainClient.Do(p.request(t, "POST /v1/lookups", string(batch)))
		if err != nil {
			return false
		}
		t.Cleanup(func() { _ = reply.Body.Close() })
		return reply.StatusCode == http.StatusOK
	})
	p.awaitDark(t, fmt.Sprint(gateways))
	time.Sleep(3 * time.Second) // for the record to be saved
	var excess error
	switch peak := p.peakMiB(t); {
	case peak > limitMiB*3/2:
		t.Errorf("it peaked at %.1f MiB, which is more than that bug explains", peak)
	case peak > limitMiB:
		excess = fmt.Errorf("it peaked at %.1f MiB", peak)
	}
	knownbug.Sometimes(t, "k61-clients-pass-64-mib", excess)
}

func (p *process) useEveryLimit(t *testing.T) {
	const host = " HTTP/1.1\r\nHost: localhost\r\n"
	// A seed that never answers keeps every question waiting.
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	p.start(t, 1, nil, "--dns", "127.0.0.1:0", "--seed", silent.LocalAddr().String())
	var served struct{ Address string }
	must(t, json.Unmarshal([]byte(p.awaitLog(t, "serving DNS")), &served))

	var headers strings.Builder
	for i := range 4000 {
		fmt.Fprintf(&headers, "%x:\r\n", i)
	}
	batch := `{"ids":["1"` + strings.Repeat(`,"0101000000000007"`, fernmoor.MaxBatch-1) + "]}"
	stall(t, p.API, 10, fmt.Sprintf("POST /v1/lookups?timeout=60s%sContent-Length: %d\r\n\r\n%s", host, len(batch), batch))
	stall(t, p.API, 100, "POST /v1/lookups"+host+"Content-Length: 1000\r\n\r\n{")
	stall(t, p.API, 450, "GET /v1/watch?prefix=0/0"+host+"\r\n")
	stall(t, p.API, 600, "GET /v1/gateways/2?timeout=60s"+host+"\r\n")
	stall(t, p.API, 300, "GET /v1/gateways/2?timeout=60s"+host+headers.String()+"\r\n")
	stall(t, p.API, 20, strings.Repeat("GET /openapi.json"+host+"\r\n", 1000))
	stall(t, p.API, 300, "GET /v1/gateways/2"+host+headers.String())
	stall(t, p.API, 2000, "GET /v1/status")

	query, err := new(dns.Msg).SetQuestion("0101000000000000-16.feeder.fernmoor.internal.", dns.TypeA).Pack()
	must(t, err)
	stall(t, served.Address, 200, strings.Repeat(string([]byte{0, byte(len(query))})+string(query), 500))
	flood, err := net.Dial("udp", served.Address)
	must(t, err)
	defer flood.Close()
	for range 200_000 {
		_, _ = flood.Write(query)
	}

	p.await(t, "GET /v1/status", "", `"id":"0000000000000001"`)
}

const limitMiB = 64

func (p *process) checkPeakMemory(t *testing.T) {
	if p.peakMiB(t) > limitMiB {
		t.Fail()
	}
}

func (p *process) peakMiB(t *testing.T) float64 {
	agent, err := procfs.NewProc(p.Process.Pid)
	must(t, err)
	status, err := agent.NewStatus()
	must(t, err)
	peak := float64(status.VmHWM) / (1 << 20)
	t.Logf("%.1f MiB resident at most", peak)
	return peak
}
