//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor"
)

func (p *process) manyArgs(t *testing.T, file string, more ...string) []string {
	return append([]string{"agent", "--gateways", p.write(t, "site.csv", file), "--data", p.path("data"), "--key-file", p.path("key"), "--log-format", "json"}, more...)
}

// apiOf returns a stand-in for one of an agent's gateways.
func (p *process) apiOf(t *testing.T, id fernmoor.ID) *process {
	one := new(process)
	line := p.awaitLog(t, fmt.Sprintf(`"msg":"started","gateway":"%v"`, id))
	must(t, json.Unmarshal([]byte(line), &struct{ Listen, API *string }{&one.Listen, &one.API}))
	return one
}

func TestOneAgentRunsManyGateways(t *testing.T) {
	t.Parallel()
	const count = 12
	old, fresh := fernmoor.NewKey(), fernmoor.NewKey()
	var file strings.Builder
	file.WriteString("id,listen,api,name\n")
	for id := 1; id <= count; id++ {
		fmt.Fprintf(&file, "%x,127.0.0.1:0,127.0.0.1:0,bay %d\n", id, id)
	}
	site := newProcess(t, old)
	site.run(t, nil, site.manyArgs(t, file.String())...)
	last := site.apiOf(t, count)
	last.await(t, "GET /v1/status", "", `"joined":true`)
	last.await(t, "GET /v1/gateways/3", "", `"bay 3"`)

	// All follow the key file, or the outsider would not find them.
	site.writeKeys(t, fresh)
	must(t, site.Process.Signal(syscall.SIGHUP))
	site.awaitLog(t, "reloaded the key file")
	outsider := newProcess(t, fresh).start(t, 0x100, nil, "--seed", last.Listen)
	for id := 1; id <= count; id++ {
		outsider.await(t, fmt.Sprintf("GET /v1/gateways/%x", id), "", site.apiOf(t, fernmoor.ID(id)).Listen)
	}

	must(t, site.Process.Signal(syscall.SIGTERM))
	must(t, site.Wait())
	outsider.await(t, "GET /v1/status", "", `"neighbors":[]`)
	for id := range fernmoor.ID(count) {
		_, err := os.Stat(site.path(fmt.Sprintf("data/%v/peers", id+1)))
		must(t, err)
	}
}

func TestAPortInUseStopsAllGatewaysAndNamesItsRow(t *testing.T) {
	t.Parallel()
	taken, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	site := newProcess(t, fernmoor.NewKey())
	command := program(t, nil, site.manyArgs(t, fmt.Sprintf("id,listen\n1,127.0.0.1:0\n2,%v\n", taken.LocalAddr()), "--api", "127.0.0.1:0")...)
	output, _ := command.CombinedOutput()
	if code := command.ProcessState.ExitCode(); code != 4 || !strings.Contains(string(output), "site.csv: row 3") {
		t.Errorf("it exits %d with %s", code, output)
	}
}
