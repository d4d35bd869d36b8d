package main

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestALastGaspIsHeardAndTakenBackIfThePowerHolds(t *testing.T) {
	t.Parallel()
	fleet := []*process{newProcess(t, nodetest.Key(t)).start(t, 0, nil)}
	for id := range fernmoor.ID(4) {
		fleet = append(fleet, newProcess(t, nodetest.Key(t)).start(t, id+1, nil, "--seed", fleet[0].Listen))
	}
	for _, p := range fleet {
		p.await(t, "GET /v1/status", "", `"joined":true,"stable":true`)
	}
	response, err := plainClient.Do(fleet[0].request(t, "GET /v1/watch?prefix=0/56", ""))
	must(t, err)
	defer response.Body.Close()
	events := bufio.NewScanner(response.Body)
	next := func(kind string, id int) string {
		for events.Scan() {
			if strings.Contains(events.Text(), `"event":"`+kind+`"`) && (id < 0 || strings.Contains(events.Text(), fmt.Sprintf(`"id":"%016x"`, id))) {
				return events.Text()
			}
		}
		t.Fatalf("the watch ended without %s: %v", kind, events.Err())
		return ""
	}
	next("synced", -1)

	const dies, survives = 2, 4
	for _, id := range []int{dies, survives} {
		must(t, fleet[id].Process.Signal(syscall.SIGPWR))
		if down := next("down", id); !strings.Contains(down, `"reason":"power"`) {
			t.Errorf("got %s", down)
		}
		if code, body := send(plainClient, fleet[id].request(t, "GET /readyz", "")); code != http.StatusServiceUnavailable {
			t.Errorf("after its goodbye it is ready: %d %s", code, body)
		}
	}
	must(t, fleet[dies].Process.Kill())

	next("up", survives)
	fleet[survives].await(t, "GET /readyz", "", "ready")
	fleet[1].await(t, fmt.Sprintf("GET /v1/gateways/%x", survives), "", fleet[survives].Listen)
	fleet[survives].await(t, "GET /v1/gateways/1", "", fleet[1].Listen)
	if code, body := send(plainClient, fleet[1].request(t, fmt.Sprintf("GET /v1/gateways/%x?timeout=30s", dies), "")); code != http.StatusNotFound {
		t.Errorf("the dead one: %d %s", code, body)
	}
}
