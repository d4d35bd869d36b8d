package main

import (
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// rowsWithAPIs returns a file of gateways.
func rowsWithAPIs(ids ...string) string {
	return "id,listen,api\n" + strings.Join(append(ids, ""), ",127.0.0.1:0,127.0.0.1:0\n")
}

func TestASiteKeepsOneRecordWhateverTheOrderOfItsRows(t *testing.T) {
	t.Parallel()
	fleet, site := nodetest.Fleet(t, 3, node.Config{}), newProcess(t, nodetest.Key(t))
	args := []string{"--picture", "0/0", "--seed", fleet[0].Address().String()}
	site.run(t, nil, site.manyArgs(t, rowsWithAPIs("a2", "a3"), args...)...)
	site.apiOf(t, 0xa3).awaitDark(t, "0")
	must(t, fleet[2].Close())
	site.apiOf(t, 0xa3).awaitDark(t, "1")
	must(t, site.Process.Signal(syscall.SIGTERM))
	must(t, site.Wait())

	site = &process{dir: site.dir}
	site.run(t, nil, site.manyArgs(t, rowsWithAPIs("a1", "a3", "a2"), args...)...)
	for id := range fernmoor.ID(3) {
		site.apiOf(t, 0xa1+id).await(t, "GET /v1/events?prefix=30/64", "", `"reason":"left"`)
		site.apiOf(t, 0xa1+id).await(t, "GET /v1/watch/outage?prefix=30/64", "", `"reason":"left"`)
	}
	if histories, _ := filepath.Glob(site.path("data/*/history-*")); len(histories) != 1 {
		t.Errorf("it keeps %v", histories)
	}
	other := site.apiOf(t, 0xa1)
	other.awaitDark(t, "1")
	other.outageSays(t, "--retire 30", 0, "retired: 1")
	other.awaitDark(t, "0")
}

func TestASitesLogHasOneQuotaOfRefusals(t *testing.T) {
	t.Parallel()
	const quota = 30
	site := newProcess(t, fernmoor.NewKey())
	site.run(t, nil, site.manyArgs(t, rowsWithAPIs("a1", "a2"), "--token-file", site.write(t, "token", firstToken))...)
	for i := range fernmoor.ID(2 * quota) {
		send(plainClient, site.apiOf(t, 0xa1+i%2).request(t, "GET /v1/status", ""))
	}
	must(t, site.Process.Signal(syscall.SIGTERM))
	must(t, site.Wait())
	if lines := strings.Count(site.log.String(), "a client is refused"); lines != quota {
		t.Errorf("it logs %d", lines)
	}
}

func TestIdleClientsLeaveASiteItsFiles(t *testing.T) {
	t.Parallel()
	needs(t, "prlimit")
	const gateways, files = 50, 256
	rows := "id,listen\n"
	for id := range gateways {
		rows += fmt.Sprintf("0x%x,127.0.0.1:0\n", id+1)
	}
	site := newProcess(t, fernmoor.NewKey())
	plain := program(t, nil, site.manyArgs(t, rows, "--api", "127.0.0.1:0")...)
	site.Cmd = exec.CommandContext(t.Context(), "prlimit", append([]string{fmt.Sprint("--nofile=", files)}, plain.Args...)...)
	site.Env, site.Stderr = plain.Env, site
	must(t, site.Start())
	site.follow(t)
	for range files {
		idle, err := net.Dial("tcp", site.API)
		must(t, err)
		defer idle.Close()
	}
	code, answer := send(&http.Client{Timeout: time.Minute}, site.request(t, "GET /v1/status", ""))
	if code != http.StatusOK || site.hasLogged("too many open files") {
		t.Errorf("a new client gets %d %.80s", code, answer)
	}
}
