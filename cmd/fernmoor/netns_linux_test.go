package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor"
)

// machine is a network namespace that a test has made, with at most one agent at the usual ports.
type machine struct {
	t         *testing.T
	namespace *os.File
	client    *http.Client
	id        fernmoor.ID
	agent     *process
}

// onOwnThread ends the thread afterwards, so that no other goroutine runs in the namespace that work has entered.
func onOwnThread(work func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- work()
	}()
	return <-done
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t}
	needs(t, "ip")
	if err := onOwnThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			m.namespace, err = os.Open("/proc/thread-self/ns/net")
		}
		return err
	}); err != nil {
		t.Skip("network namespaces need root:", err)
	}
	t.Cleanup(func() { must(t, m.namespace.Close()) })
	m.client = &http.Client{Transport: &http.Transport{DialContext: func(_ context.Context, network, address string) (conn net.Conn, err error) {
		return conn, m.inside(func() error {
			conn, err = net.Dial(network, address)
			return err
		})
	}}}
	m.sh("ip link set lo up; sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0 net.ipv6.conf.default.accept_dad=0")
	return m
}

func newRouter(t *testing.T) *machine {
	m := newMachine(t)
	m.sh("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
	return m
}

func needs(t *testing.T, program string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
}

func (m *machine) inside(work func() error) error {
	return onOwnThread(func() error {
		if err := unix.Setns(int(m.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return work()
	})
}

func (m *machine) sh(format string, args ...any) string {
	m.t.Helper()
	var output []byte
	script := fmt.Sprintf(format, args...)
	if err := m.inside(func() (err error) {
		output, err = exec.Command("sh", "-ec", script).CombinedOutput()
		return err
	}); err != nil {
		m.t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}

// cable joins a device of this machine to one of another.
func (m *machine) cable(device string, other *machine, othersDevice string) {
	m.sh("ip link add %s type veth peer name %s netns /proc/%d/fd/%d; ip link set %[1]s up", device, othersDevice, os.Getpid(), other.namespace.Fd())
	other.sh("ip link set %s up", othersDevice)
}

// plug joins a device to a port of a switch, which is a bridge on another machine.
func (m *machine) plug(device, address string, host *machine, bridge, port string) {
	m.cable(device, host, port)
	host.sh("ip link show %s || ip link add %[1]s up type bridge; ip link set %s master %[1]s", bridge, port)
	m.sh("ip addr add %s dev %s", address, device)
}

// uplink gives the machine 10.SUBNET.0.2 and fd00:SUBNET::2 behind a router's port of the name pSUBNET. Later uplinks are backups.
func (m *machine) uplink(router *machine, subnet int) {
	m.cable(fmt.Sprint("wan", subnet), router, fmt.Sprint("p", subnet))
	router.sh("ip addr add 10.%d.0.1/24 dev p%[1]d; ip addr add fd00:%[1]d::1/64 dev p%[1]d", subnet)
	m.sh("ip addr add 10.%d.0.2/24 dev wan%[1]d; ip route add default via 10.%[1]d.0.1 metric %[1]d", subnet)
	m.sh("ip addr add fd00:%d::2/64 dev wan%[1]d; ip route add default via fd00:%[1]d::1 metric %[1]d", subnet)
}

// start runs an agent, on the default addresses unless the arguments say otherwise.
func (m *machine) start(id fernmoor.ID, key fernmoor.Key, args ...string) {
	p := newProcess(m.t, key)
	p.Cmd = program(m.t, nil, p.args(id, append([]string{"--listen", ":7470"}, args...)...)...)
	p.Stderr, m.id, m.agent = p, id, p
	must(m.t, m.inside(p.Start))
	p.follow(m.t)
}

// machines all run agents.
type machines []*machine

var firstAsSeed = []string{"--seed", "10.1.0.2:7470"}

// routedFleet starts agents on the subnets from 1 up. Their ids lie 0x100 apart.
func routedFleet(t *testing.T, key fernmoor.Key, size int, args ...string) (router *machine, fleet machines) {
	router = newRouter(t)
	for i := 1; i <= size; i++ {
		m := newMachine(t)
		m.uplink(router, i)
		m.start(fernmoor.ID(i<<8), key, args...)
		fleet = append(fleet, m)
	}
	return router, fleet
}

func (m *machine) get(path string) string {
	_, body := send(m.client, m.agent.request(m.t, "GET "+path, ""))
	return body
}

// find returns the address at which a gateway is found, or else the answer's status.
func (m *machine) find(id fernmoor.ID) string {
	var answer struct {
		Status  string
		Gateway struct{ Address string }
	}
	must(m.t, json.Unmarshal([]byte(m.get("/v1/gateways/"+id.String())), &answer))
	if answer.Status == "found" {
		return answer.Gateway.Address
	}
	return answer.Status
}

func (m *machine) warns(code string) bool { return strings.Contains(m.get("/v1/status"), `"`+code+`"`) }

func (fleet machines) awaitJoins() {
	for _, m := range fleet {
		within(m.t, time.Minute, "the join of "+m.id.String(), func() bool { return strings.Contains(m.get("/v1/status"), `"joined":true`) })
	}
}

// awaitAt has every agent find a gateway at an address.
func (fleet machines) awaitAt(limit time.Duration, id fernmoor.ID, address string) {
	fleet[0].t.Helper()
	within(fleet[0].t, limit, "finding "+id.String()+" at "+address, func() bool {
		for _, m := range fleet {
			if m.find(id) != address {
				return false
			}
		}
		return true
	})
}

func within(t *testing.T, limit time.Duration, what string, done func() bool) {
	t.Helper()
	began := time.Now()
	for !done() {
		if time.Since(began) > limit {
			t.Fatalf("%s takes over %v", what, limit)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if took := time.Since(began); took > time.Second {
		t.Logf("%s took %v", what, took.Round(time.Millisecond))
	}
}
