//go:build unix

package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func (o *office) newToken(name string) string {
	return strings.TrimSpace(o.expect(0, "", "token %s --callers callers.txt", name))
}

func (o *office) startWithCallers() *process {
	return newProcess(o.t, fernmoor.NewKey()).start(o.t, 1, nil, "--callers", filepath.Join(o.dir, "callers.txt"))
}

// awaitStatusAs has the agent read its files, and waits until a token gets a code, with or without the warning.
func (p *process) awaitStatusAs(t *testing.T, token string, want int, warned bool) {
	t.Helper()
	must(t, p.Process.Signal(syscall.SIGHUP))
	nodetest.Eventually(t, "the token gets "+http.StatusText(want), func() bool {
		r := p.request(t, "GET /v1/status", "")
		r.Header.Set("Authorization", "Bearer "+token)
		code, status := send(plainClient, r)
		return code == want && strings.Contains(status, `"bad_file"`) == warned
	})
}

func TestNoFaultOfTheCallersFileKeepsATokenOrStopsTheGateway(t *testing.T) {
	o := newOffice(t)
	kept, lost := o.newToken("center"), o.newToken("laptop")
	running := o.startWithCallers()
	running.awaitStatusAs(t, lost, http.StatusOK, false)

	o.sh("grep -v ^laptop callers.txt > good; (echo withdrawn; cat good) > callers.txt")
	for _, p := range []*process{running, o.startWithCallers()} {
		p.awaitStatusAs(t, lost, http.StatusUnauthorized, false)
		p.awaitStatusAs(t, kept, http.StatusOK, true)
		p.awaitLog(t, "line 1: want a name")
	}
	for _, fault := range []string{"echo nobody > callers.txt", "rm callers.txt"} {
		o.sh("cp good callers.txt")
		running.awaitStatusAs(t, kept, http.StatusOK, false)
		o.sh(fault)
		for _, p := range []*process{running, o.startWithCallers()} {
			p.awaitStatusAs(t, kept, http.StatusUnauthorized, false)
			p.awaitStatusAs(t, "", http.StatusUnauthorized, false)
		}
	}
	o.sh("cp good callers.txt")
	running.awaitStatusAs(t, kept, http.StatusOK, false)
}

func TestAnUnsetVariableLiftsNoLimit(t *testing.T) {
	o := newOffice(t)
	for _, flag := range []string{"--prefix", "--expires"} {
		o.expect(2, flag+" is empty", "token crew --callers callers.txt %s=", flag)
	}
	o.sh("test ! -e callers.txt")
	for _, flag := range []string{"--callers", "--token-file"} {
		o.expect(2, flag+" is empty", "agent %s=", flag)
	}
}

func TestATokenIsAddedInTheEncodingOfItsFile(t *testing.T) {
	o := newOffice(t)
	first := o.newToken("north")
	text := strings.TrimSpace(o.sh("cat callers.txt"))
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		saved, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().Bytes([]byte(text))
		must(t, os.WriteFile(filepath.Join(o.dir, "callers.txt"), saved, 0o600))
		second := o.newToken("süd")
		p := o.startWithCallers()
		p.awaitStatusAs(t, first, http.StatusOK, false)
		p.awaitStatusAs(t, second, http.StatusOK, false)
	}
}

func TestATokenThatCannotBePrintedCanBeMadeAgain(t *testing.T) {
	o := newOffice(t)
	o.newToken("north")
	before := o.sh("cat callers.txt")
	unwritable, err := os.Open(os.DevNull)
	must(t, err)
	defer unwritable.Close()
	command := program(t, nil, "token", "south", "--callers", filepath.Join(o.dir, "callers.txt"))
	if command.Stdout = unwritable; command.Run() == nil || o.sh("cat callers.txt") != before {
		t.Errorf("it ends with %v, and leaves %q", command.ProcessState, o.sh("cat callers.txt"))
	}
	o.newToken("south")
}

func TestAKeyThatAllCanReadIsWarnedOfByItsOwnRow(t *testing.T) {
	o := newOffice(t)
	o.dir = openFolder(t)
	o.sh(`printf 'id,listen,api\na1,127.0.0.1:0,127.0.0.1:0\na2,127.0.0.1:0,127.0.0.1:0\n' > site.csv`)
	o.expect(0, "", "authority init --dir ca")
	o.expect(0, "", "enroll --authority ca --inventory site.csv --out site")
	o.sh("chmod 755 . site site/*; chmod 644 site/*a2/gateway.key")
	site := &process{dir: o.dir}
	site.run(t, nil, "agent", "--gateways", site.path("site.csv"), "--credentials", site.path("site"), "--data", site.path("data"), "--log-format", "json")
	site.apiOf(t, 0xa2).await(t, "GET /metrics", "", `{code="exposed_secret"} 1`)
	site.apiOf(t, 0xa1).await(t, "GET /metrics", "", `{code="exposed_secret"} 0`)
}
