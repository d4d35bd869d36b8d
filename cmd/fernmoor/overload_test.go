//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestAHealthyAgentThatIsAskedTooMuchSaysSoEveryWay(t *testing.T) {
	t.Parallel()
	const listAll = "GET /v1/gateways?prefix=0/0&timeout="
	fleet := nodetest.Fleet(t, 24, node.Config{})
	p := newProcess(t, nodetest.Key(t)).start(t, 1, nil, "--budget", "8", "--dns", "127.0.0.1:0", "--seed", fleet[0].Address().String())
	var served struct{ Address string }
	must(t, json.Unmarshal([]byte(p.awaitLog(t, "serving DNS")), &served))
	nodetest.AwaitStable(t, fleet)
	p.await(t, "GET /readyz", "", "ready")
	p.await(t, listAll+"10s", "", "complete")

	var load sync.WaitGroup
	defer load.Wait()
	done := make(chan struct{})
	defer close(done)
	for i := range 200 {
		// Each asks something else, so that no other gateway can answer several at once.
		question := fmt.Sprintf("GET /v1/gateways/%x?timeout=1s", 0x1000+i)
		if i%5 == 0 {
			question = fmt.Sprintf("GET /v1/gateways?from=0&to=%x&timeout=1s", 0x1000+i)
		}
		load.Go(func() {
			for {
				if _, answer := send(plainClient, p.request(t, question, "")); strings.Contains(answer, "repaired") {
					t.Errorf("%s gave %s", question, answer)
				}
				select {
				case <-done:
					return
				case <-time.After(100 * time.Millisecond):
				}
			}
		})
	}

	command := func(args ...string) string {
		output, _ := program(t, nil, append(args, "--api", p.API)...).CombinedOutput()
		return string(output)
	}
	agent, err := client.New(client.Config{Address: p.API, Timeout: time.Second / 2})
	must(t, err)
	for way, ask := range map[string]func() string{
		"HTTP": func() string {
			_, answer := send(plainClient, p.request(t, listAll+"500ms", ""))
			return answer
		},
		"Go": func() string {
			_, err := agent.Range(t.Context(), fernmoor.Prefix(0, 0), 0)
			return fmt.Sprint(err)
		},
		"DNS": func() string {
			reply, _ := dns.Exchange(new(dns.Msg).SetQuestion("0-0.feeder.fernmoor.internal.", dns.TypeA).SetEdns0(1232, false), served.Address)
			return reply.String()
		},
		"range":  func() string { return command("range", "0/0", "--timeout", "500ms") },
		"status": func() string { return command("status") },
	} {
		nodetest.Eventually(t, way+" says overload, and what to set", func() bool {
			answer := ask()
			return strings.Contains(answer, "is overloaded") && strings.Contains(answer, "--budget")
		})
	}
}

// The alert FernmoorLookupsUndecided adds up these counters.
var refusalCounters = regexp.MustCompile(`(?m)^fernmoor_(?:requests_total\{outcome="retry"\}|api_refused_total) (\d+)$`)

func TestEachQueryThatAnOverloadedAgentRefusesIsCountedOnce(t *testing.T) {
	t.Parallel()
	const clients, queriesEach = 600, 3
	fleet := nodetest.Fleet(t, 24, node.Config{})
	p := newProcess(t, nodetest.Key(t)).start(t, 1, nil, "--budget", "8", "--dns", "127.0.0.1:0", "--seed", fleet[0].Address().String())
	var served struct{ Address string }
	must(t, json.Unmarshal([]byte(p.awaitLog(t, "serving DNS")), &served))
	p.await(t, "GET /readyz", "", "ready")

	var load sync.WaitGroup
	var refused, unanswered atomic.Int64
	for i := range clients {
		time.Sleep(time.Millisecond) // A burst would overflow the socket.
		load.Go(func() {
			for n := range queriesEach {
				name := fmt.Sprintf("%v.fernmoor.internal.", fernmoor.ID(0x1000+i*queriesEach+n))
				reply, _, err := (&dns.Client{Timeout: 15 * time.Second}).Exchange(new(dns.Msg).SetQuestion(name, dns.TypeA), served.Address)
				if err != nil {
					unanswered.Add(1)
				} else if reply.Rcode == dns.RcodeServerFailure {
					refused.Add(1)
				}
			}
		})
	}
	load.Wait()

	var counted int64
	_, metrics := send(plainClient, p.request(t, "GET /metrics", ""))
	for _, match := range refusalCounters.FindAllStringSubmatch(metrics, -1) {
		count, err := strconv.ParseInt(match[1], 10, 64)
		must(t, err)
		counted += count
	}
	if refused.Load() < clients || counted < refused.Load() || counted > refused.Load()+unanswered.Load() {
		t.Errorf("%d queries were refused and %d got no answer, and %d were counted", refused.Load(), unanswered.Load(), counted)
	}
}
