//go:build unix

package main

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestNoWayOfAskingGivesAStolenGatewayAsAPlainAnswer(t *testing.T) {
	t.Parallel()
	const id = "0101000000000007"
	key := fernmoor.NewKey()
	asked := newProcess(t, key).start(t, 1, nil, "--dns", "127.0.0.1:0")
	stolen := newProcess(t, key).start(t, 0x0101000000000007, nil, "--seed", asked.Listen)
	newProcess(t, key).start(t, 2, nil, "--seed", asked.Listen)
	stolen.await(t, "GET /readyz", "", "")
	replacement := newProcess(t, key).start(t, 0x0101000000000007, nil, "--seed", asked.Listen)
	asked.await(t, "GET /v1/gateways?prefix=0/0", "", `"conflict"`)
	for _, path := range []string{id, id + "/status"} {
		code, body := send(plainClient, asked.request(t, "GET /v1/gateways/"+path, ""))
		if code != http.StatusServiceUnavailable || !strings.Contains(body, `"status":"retry"`) ||
			!strings.Contains(body, stolen.Listen) || !strings.Contains(body, replacement.Listen) {
			t.Errorf("%s: got %d, %s", path, code, body)
		}
	}

	var names struct{ Address string }
	must(t, json.Unmarshal([]byte(asked.awaitLog(t, `"msg":"serving DNS"`)), &names))
	resolve := func(name string) *dns.Msg {
		reply, err := dns.ExchangeContext(t.Context(), new(dns.Msg).SetQuestion(name+".fernmoor.internal.", dns.TypeSRV), names.Address)
		must(t, err)
		return reply
	}
	command := func(line string) (code int, said string) {
		run := program(t, []string{"FERNMOOR_API=" + asked.API}, strings.Fields(line)...)
		text, _ := run.CombinedOutput()
		return run.ProcessState.ExitCode(), string(text)
	}
	for _, line := range []string{"lookup " + id, "lookup --json " + id, "lookups 1 " + id, "range 0/0", "range 0/0 --profile", "status " + id} {
		if code, said := command(line); code != 3 || !strings.Contains(said, stolen.Listen) || !strings.Contains(said, replacement.Listen) {
			t.Errorf("%s: exit code %d, %s", line, code, said)
		}
	}
	for _, name := range []string{id, "_fernmoor._udp." + id, "0101000000000000-16.feeder"} {
		if reply := resolve(name); reply.Rcode != dns.RcodeServerFailure || len(reply.Answer) > 0 {
			t.Errorf("got\n%s", reply)
		}
	}
	expectConflictsInGo(t, asked.API, 0x0101000000000007)
	if code, said := command("range 0 ff"); code != 0 {
		t.Errorf("a range without the twins: exit code %d, %s", code, said)
	}

	must(t, stolen.Process.Signal(syscall.SIGTERM))
	nodetest.Eventually(t, "the replacement is a plain answer", func() bool {
		code, body := send(plainClient, asked.request(t, "GET /v1/gateways/"+id, ""))
		return code == http.StatusOK && strings.Contains(body, replacement.Listen) && !strings.Contains(body, "conflict")
	})
	if code, said := command("lookup " + id); code != 0 || len(resolve(id).Answer) != 1 {
		t.Errorf("once it is alone: exit code %d, %s", code, said)
	}
}

func expectConflictsInGo(t *testing.T, address string, id fernmoor.ID) {
	agent, err := client.New(client.Config{Address: address})
	must(t, err)
	defer agent.Close()
	if found, err := agent.Lookup(t.Context(), id); !errors.Is(err, fernmoor.ErrConflict) || len(found.Conflict) != 2 {
		t.Errorf("Lookup: got %+v, %v", found, err)
	}
	if far, err := agent.StatusOf(t.Context(), id); !errors.As(err, new(*fernmoor.RetryError)) || !far.Joined {
		t.Errorf("StatusOf: got %+v, %v", far, err)
	}
	var last error
	for result, err := range agent.Lookups(t.Context(), fernmoor.Batch{IDs: []fernmoor.ID{id}}) {
		must(t, err)
		last = result.Err
	}
	if !errors.Is(last, fernmoor.ErrConflict) {
		t.Errorf("Lookups: got %v", last)
	}
	listed := 0
	for _, last = range agent.All(t.Context(), fernmoor.Prefix(0, 0)) {
		if last == nil {
			listed++
		}
	}
	if listed != 3 || !errors.Is(last, fernmoor.ErrConflict) {
		t.Errorf("All: got %d gateways and %v", listed, last)
	}
}
