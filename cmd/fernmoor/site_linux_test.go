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
	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// rowsWithAPIs returns a file of gateways.
func rowsWithAPIs(ids ...string) string {
	return "id,listen,api\n" + strings.Join(append(ids, ""), ",127.0.0.1:0,127.0.0.1:0\n")
}

func TestOnlyRowsThatCanBeAskedKeepARecord(t *testing.T) {
	t.Parallel()
	site := newProcess(t, fernmoor.NewKey())
	site.run(t, nil, site.manyArgs(t, rowsWithAPIs("a1", "a2")+"a3,127.0.0.1:0,\n", "--inventory", site.write(t, "fleet", "a1\na2\na3\na4\n"))...)
	site.apiOf(t, 0xa1).awaitDark(t, "1")
	site.apiOf(t, 0xa2).awaitDark(t, "1")
	must(t, site.Process.Signal(syscall.SIGTERM))
	must(t, site.Wait())
	if unread, _ := filepath.Glob(site.path("data/*a3/history-*")); len(unread) > 0 {
		t.Errorf("it keeps %v", unread)
	}
	var repeated error
	if histories, _ := filepath.Glob(site.path("data/*/history-????????")); len(histories) > 1 {
		repeated = fmt.Errorf("%d rows each have a whole record", len(histories))
	}
	knownbug.Always(t, "r145-each-api-of-a-site-keeps-a-record", repeated)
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
