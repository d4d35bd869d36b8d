//go:build unix

package main

import (
	"bufio"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/build"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestTwoAgentsFindEachOtherAndStopCleanly(t *testing.T) {
	t.Parallel()
	printed, err := program(t, nil, "keygen").Output()
	must(t, err)
	keys, err := fernmoor.ParseKeys(string(printed))
	must(t, err)
	a, b := newProcess(t, keys...).start(t, 0xa, nil), newProcess(t, keys...)
	config := b.write(t, "agent.toml", fmt.Sprintf("seed = [%q]\nport = ['dnp3=20000']", a.Listen))
	b.start(t, 0xb, []string{"FERNMOOR_NAME=bay 3"}, "--config", config)

	b.await(t, "GET /readyz", "", "ready")
	a.await(t, "GET /v1/gateways/b", "", `{"id":"000000000000000b","address":"`+b.Listen+`","name":"bay 3","ports":{"dnp3":20000}}`)
	a.await(t, "GET /v1/gateways?prefix=0/60", "", b.Listen+`"}],"next":null`)
	a.await(t, "GET /metrics", "", "\nfernmoor_neighbors 1\n")

	must(t, b.Process.Signal(syscall.SIGTERM))
	must(t, b.Wait())
	if peers, err := os.ReadFile(b.path("data/peers")); !strings.Contains(string(peers), a.Listen) {
		t.Errorf("saved %q, %v", peers, err)
	}
}

func TestRefusalsHaveExitCodesAndCauses(t *testing.T) {
	running := newProcess(t, nodetest.Key(t)).start(t, 1, nil)
	other := newProcess(t, nodetest.Key(t))
	for _, c := range []struct {
		args  []string
		code  int
		cause string
	}{
		{running.args(2), 4, "another gateway is running on it"},
		{other.args(2, "--api", running.API), 4, "cannot open the API's port"},
		{other.args(2, "--advertise", "0.0.0.0:7470"), 2, "names no machine"},
		{other.args(2, "--key-file", other.write(t, "bad", "hunter2")), 2, "line 1 is not a key"},
		{other.args(2, "--token-file", other.write(t, "short", "hunter2")), 2, "16 to 512"},
		{other.args(2, "--budget", "many"), 2, "--budget"},
		{[]string{"agent"}, 2, "id is missing"},
		{[]string{"agnet"}, 2, "agent"},
	} {
		command := program(t, nil, c.args...)
		output, _ := command.CombinedOutput()
		if code := command.ProcessState.ExitCode(); code != c.code || !strings.Contains(string(output), c.cause) {
			t.Errorf("want %d and %q, got %d and %s", c.code, c.cause, code, output)
		}
	}
	running.await(t, "GET /v1/status", "", `"id":"0000000000000001"`)
}

func TestKeysFollowTheirFileAndABadFileChangesNothing(t *testing.T) {
	t.Parallel()
	old, fresh := fernmoor.NewKey(), fernmoor.NewKey()
	p := newProcess(t, old).start(t, 1, nil)
	p.write(t, "key", "half a k")
	must(t, p.Process.Signal(syscall.SIGHUP))
	p.awaitLog(t, "the old key file stays in use")
	p.await(t, "GET /v1/status", "", fmt.Sprintf(`"keys":[%q]`, node.Fingerprint(old)))

	p.writeKeys(t, fresh, old) // No signal this time.
	p.await(t, "GET /v1/status", "", fmt.Sprintf(`"keys":[%q,%q]`, node.Fingerprint(fresh), node.Fingerprint(old)))
}

func TestTokenAndTLSBesidePlainLoopback(t *testing.T) {
	// httptest has a certificate for 127.0.0.1, and a client that trusts it.
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	must(t, err)
	p := newProcess(t, nodetest.Key(t))
	p.start(t, 1, nil, "--api", "https://127.0.0.1:0", "--token-file", p.write(t, "token", "the-first-long-token\r\n"),
		"--tls-cert", p.write(t, "cert", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}))),
		"--tls-key", p.write(t, "tlskey", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))))
	p.await(t, "GET /metrics", "", `fernmoor_build_info{version="`+build.Version()+`"} 1`) // on the plain address beside it
	p.awaitLog(t, `"version":"`+build.Version())
	var secure struct{ Address string }
	must(t, json.Unmarshal([]byte(p.awaitLog(t, `"tls":true`)), &secure))
	status := func(scheme, token string) int {
		r := p.request(t, "GET /v1/status", "")
		r.URL.Scheme, r.URL.Host = scheme, secure.Address
		r.Header.Set("Authorization", "Bearer "+token)
		code, _ := send(lender.Client(), r)
		return code
	}
	if right, wrong, plain := status("https", "the-first-long-token"), status("https", "x"), status("http", "the-first-long-token"); right != 200 || wrong != 401 || plain == 200 {
		t.Errorf("got %d, %d and %d", right, wrong, plain)
	}
	p.write(t, "token", "the-second-long-token")
	must(t, p.Process.Signal(syscall.SIGHUP))
	nodetest.Eventually(t, "only the new token works", func() bool {
		return status("https", "the-second-long-token") == 200 && status("https", "the-first-long-token") == 401
	})
}

func TestSystemdHearsReadyWatchdogAndStopping(t *testing.T) {
	p := newProcess(t, nodetest.Key(t))
	manager, err := net.ListenPacket("unixgram", p.path("n"))
	must(t, err)
	defer manager.Close()
	must(t, manager.SetDeadline(time.Now().Add(time.Minute)))
	next := func() string {
		message := make([]byte, 100)
		size, _, err := manager.ReadFrom(message)
		must(t, err)
		return string(message[:size])
	}
	p.start(t, 1, []string{"NOTIFY_SOCKET=" + p.path("n"), "WATCHDOG_USEC=60000"})
	first, second := next(), next()
	must(t, p.Process.Signal(syscall.SIGTERM))
	last := second
	for last == second {
		last = next()
	}
	if first != "READY=1" || second != "WATCHDOG=1" || last != "STOPPING=1" {
		t.Errorf("heard %s, %s and %s", first, second, last)
	}
}

func TestFaultHooks(t *testing.T) {
	t.Parallel()
	a, b := newProcess(t, nodetest.Key(t)).start(t, 0xa, nil), newProcess(t, nodetest.Key(t))
	b.start(t, 0xb, nil, "--allow-faults", "--faults", b.write(t, "faults", `{"block_to":["127.0.0.0/8"]}`))
	response, err := plainClient.Do(b.request(t, "GET /v1/debug/events", ""))
	must(t, err)
	defer response.Body.Close()
	events := bufio.NewScanner(response.Body)
	awaitEvent := func(text string) {
		for events.Scan() {
			if strings.Contains(events.Text(), text) {
				return
			}
		}
		t.Fatalf("the stream ended without %s: %v", text, events.Err())
	}

	b.await(t, "PUT /v1/debug/pointers", `{"mode":"replace","pointers":[{"id":"dead","address":"`+a.Listen+`","bits":"random"}]}`, "ok")
	awaitEvent(`"kind":"peak","peaks"`)
	a.await(t, "GET /v1/status", "", `"received":{"datagrams":0`)
	b.await(t, "PUT /v1/debug/faults", `{"link":{"delay_ms":5}}`, "ok")
	awaitEvent(`"kind":"neighbor_added","id":"000000000000000a"`)
	if code, _ := send(plainClient, a.request(t, "PUT /v1/debug/pointers", `{"mode":"add"}`)); code != http.StatusNotFound {
		t.Errorf("without --allow-faults: got %d", code)
	}
}

func TestDocsNameEveryMetricAndFlagAndNoOtherMetric(t *testing.T) {
	t.Parallel()
	read := func(name string) string {
		text, err := os.ReadFile("../../docs/" + name)
		must(t, err)
		return string(text)
	}
	p := newProcess(t, nodetest.Key(t)).start(t, 1, nil, "--picture", "0/0", "--seed", nodetest.Fleet(t, 2, node.Config{})[0].Address().String())
	p.await(t, "GET /metrics", "", "fernmoor_fleet_versions")
	p.awaitDark(t, "0")
	_, served := send(plainClient, p.request(t, "GET /metrics", ""))
	served += metricsOfLeaves(t)
	help, err := program(t, nil, "agent", "--help").Output()
	must(t, err)
	for _, c := range []struct{ pattern, in, wantedIn string }{
		{`# TYPE (\w+)`, served, read("metrics.md")},
		{`(fernmoor_\w+)`, read("metrics.md") + read("alerts.yml"), served},
		{`(?m)^      (--[a-z-]+)`, string(help), read("configuration.md")},
	} {
		matches := regexp.MustCompile(c.pattern).FindAllStringSubmatch(c.in, -1)
		if len(matches) == 0 {
			t.Errorf("nothing matches %s", c.pattern)
		}
		for _, match := range matches {
			if !strings.Contains(c.wantedIn, match[1]) {
				t.Errorf("%s is on only one side", match[1])
			}
		}
	}
}
