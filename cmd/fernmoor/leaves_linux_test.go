package main

import (
	"net"
	"net/netip"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// translating returns an address that leads to a host as a NAT would, for one leaf.
func translating(t *testing.T, host string) string {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	must(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		outside, inside, datagram := netip.MustParseAddrPort(host), netip.AddrPort{}, make([]byte, 2048)
		for {
			size, from, err := socket.ReadFromUDPAddrPort(datagram)
			if err != nil {
				return
			}
			to := inside
			if from != outside {
				inside, to = from, outside
			}
			_, _ = socket.WriteToUDPAddrPort(datagram[:size], to) // The protocol repeats what is lost.
		}
	}()
	return socket.LocalAddr().String()
}

// says runs a command against the agent, and wants an exit code and a pattern in all that it prints.
func (p *process) says(t *testing.T, args string, wantCode int, pattern string) {
	t.Helper()
	c := program(t, nil, append(strings.Fields(args), "--api", p.API)...)
	output, _ := c.CombinedOutput()
	code := c.ProcessState.ExitCode()
	if code != wantCode || !regexp.MustCompile(pattern).Match(output) {
		t.Errorf("%s: exit %d and %q, want %d and %s", args, code, output, wantCode, pattern)
	}
}

// metricsOfLeaves returns what a host and a leaf serve.
func metricsOfLeaves(t *testing.T) (served string) {
	key := nodetest.Key(t)
	member := newProcess(t, key).start(t, 1, nil)
	host := newProcess(t, key).start(t, hostid.Reserved.From, nil, "--host", "--seed", member.Listen)
	leaf := newProcess(t, key).start(t, 2, nil, "--leaf", "--monthly-mb", "50", "--seed", host.Listen)
	host.await(t, "GET /metrics", "", "fernmoor_hosts")
	for _, p := range []*process{host, leaf} {
		_, page := send(plainClient, p.request(t, "GET /metrics", ""))
		served += page
	}
	return served
}

// One fleet serves all steps, since its first leaf waits for over half a minute.
func TestALeafBehindNATThroughTheWaysIn(t *testing.T) {
	t.Parallel()
	const leafID, leafText = 0x500, "0000000000000500"
	key := nodetest.Key(t)
	center := newProcess(t, key).start(t, 1, nil, "--picture", "0/0")
	listen := nodetest.LastingAddress()
	forLeaves := translating(t, listen)
	host := newProcess(t, key).start(t, hostid.Reserved.From, nil,
		"--host", "--seed", center.Listen, "--listen", listen, "--host-address", forLeaves)
	leaf := newProcess(t, key)
	config := leaf.write(t, "agent.toml", "leaf = true\nmonthly_mb = 50\nname = \"recloser\"\n")
	leaf.start(t, leafID, nil, "--config", config, "--seed", forLeaves)
	for began := time.Now(); !leaf.hasLogged(`"joined"`); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("the leaf has not joined")
		}
	}

	center.says(t, "lookup 500", 0, `(?s)address +none.*role +leaf.*recloser`)
	center.says(t, "range 500/56 --stream --profile", 0, leafText+`.*recloser`)
	center.says(t, "lookups 500", 0, leafText)
	center.says(t, "range 500/56 --json", 0, `"leaves":\["`+leafText)
	center.says(t, "status 500", 0, `(?s)role +leaf.*version +0\..*healthy.*keys +\w{8}`)
	center.says(t, "status 0/0", 0, `(?s)3 +answered\s+0 +did not.*one_site`)
	inventory := center.write(t, "inventory.csv", "id\n"+leafText+"\n")
	center.says(t, "audit --csv "+inventory, 0, leafText+`.*found,,,`)
	center.await(t, "GET /metrics", "", "fernmoor_hosts 1\n")
	host.await(t, "GET /metrics", "", "fernmoor_host_leases 1\n")
	leaf.await(t, "GET /metrics", "", "fernmoor_leaf_plan_bytes 5e+07\n")
	center.says(t, "lookup 500 --max-age soon", 2, "with its unit")
	host.says(t, "status", 0, `(?s)1 leases.*4096 datagrams.*one_site`)
	leaf.says(t, "status", 0, `(?s)plan +50.0 MB.*host +fffffffe00000000 at `+forLeaves)
	leaf.says(t, "lookup 1", 0, center.Listen)
	leaf.says(t, "watch 0/0", 2, "a leaf cannot watch")

	must(t, leaf.Process.Signal(syscall.SIGSTOP))
	center.says(t, "lookup 500 --max-age 1m", 0, "recloser")
	center.says(t, "status 500 --max-age 1m", 0, "recloser")
	center.says(t, "range 500/56 --timeout 2s", 3, leafText+" is a leaf that has not answered")
	must(t, leaf.Process.Signal(syscall.SIGCONT))

	must(t, leaf.Process.Signal(syscall.SIGTERM))
	const outage = "GET /v1/watch/outage?prefix=0/0"
	center.await(t, outage, "", leafText)
	// One that never saw it run expects it too.
	newProcess(t, key).start(t, 2, nil, "--picture", "0/0", "--seed", center.Listen).await(t, outage, "", leafText)

	must(t, host.Process.Kill())
	for began := time.Now(); !center.hasLogged("no_host"); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the center does not warn that all hosts are off")
		}
	}
}
