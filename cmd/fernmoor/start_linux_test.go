package main

import (
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// stoppedMember returns the folder of an agent that has been in a fleet, and has stopped.
func stoppedMember(t *testing.T) (p *process, seed string) {
	fleet := nodetest.Fleet(t, 3, node.Config{})
	seed = fleet[0].Address().String()
	p = newProcess(t, nodetest.Key(t)).start(t, 1, nil, "--seed", seed, "--picture", "0/0")
	p.awaitDark(t, "0")
	must(t, p.Process.Signal(syscall.SIGTERM))
	must(t, p.Wait())
	p.log.Reset()
	return p, seed
}

// hang makes each other process that opens a file wait, as a hung disk does.
func hang(t *testing.T, path string) (release func()) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	must(t, err)
	t.Cleanup(func() { _ = file.Close() })
	nodetest.Eventually(t, "the file is leased", func() bool {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return err == nil
	})
	return func() {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
		must(t, err)
	}
}

func TestNoFileOfTheDataFolderHoldsUpTheStart(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"lock", "peers", "roster", "outage", "runs"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, seed := stoppedMember(t)
			release := hang(t, p.path("data/"+name))
			p.start(t, 1, nil, "--seed", seed, "--picture", "0/0")
			p.awaitLog(t, "slow to answer")
			p.await(t, "GET /readyz", "", "")
			p.await(t, "GET /v1/status", "", "cannot_save")
			if list := p.outage(t); name != "runs" && list.Complete {
				t.Errorf("it vouches for a record that it has not read: %+v", list)
			}
			release()
			p.awaitDark(t, "0")
			within(t, time.Minute, "the end of the warning", func() bool {
				_, status := send(plainClient, p.request(t, "GET /v1/status", ""))
				return !strings.Contains(status, "cannot_save")
			})
		})
	}
}

func TestAGatewayWithNoSeedsDeniesNobodyWhileItsDiskHangs(t *testing.T) {
	t.Parallel()
	p, _ := stoppedMember(t)
	release := hang(t, p.path("data/peers"))
	p.start(t, 1, nil)
	if _, answer := send(plainClient, p.request(t, "GET /v1/gateways/10?timeout=8s", "")); !strings.Contains(answer, `"retry"`) {
		t.Errorf("it answers %s", answer)
	}
	release()
	p.await(t, "GET /v1/gateways/10", "", `"found"`)
}

func TestAMemberRunsThoughItsPortForClientsIsTaken(t *testing.T) {
	t.Parallel()
	p, _ := stoppedMember(t)
	squatter, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	p.start(t, 1, nil, "--api", squatter.Addr().String())
	p.awaitLog(t, "will keep trying")
	p.await(t, "GET /readyz", "", "")
	must(t, squatter.Close())
	p.API = squatter.Addr().String()
	p.await(t, "GET /readyz", "", "")
}

// The machine has no network, and so no name server.
func TestAnAgentRunsThoughTheNamesOfItsAddressesForClientsDoNotResolve(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.start(1, fernmoor.NewKey(), "--api", "gateway.invalid:7471", "--dns", "gateway.invalid:53")
	m.agent.awaitLog(t, "will keep trying")
	if status := m.get("/v1/status"); !strings.Contains(status, `"id"`) {
		t.Errorf("its other address gives %s", status)
	}
}

func TestAnAgentTakesPriorityWhereItMay(t *testing.T) {
	t.Parallel()
	const ordinary, raised = 20, 25
	if own, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err != nil || own != ordinary || os.Geteuid() != 0 {
		t.Skip("this needs root, and no niceness")
	}
	if onOwnThread(func() error { return unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -1) }) != nil {
		t.Skip("root may not raise a priority here")
	}
	p := newProcess(t, fernmoor.NewKey()).start(t, 1, nil)
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.Process.Pid))
	must(t, err)
	for _, thread := range threads {
		var id int
		_, _ = fmt.Sscan(thread.Name(), &id)
		if priority, _ := unix.Getpriority(unix.PRIO_PROCESS, id); priority != raised {
			t.Errorf("thread %d has niceness %d", id, ordinary-priority)
		}
	}
}

func TestAddressesForClientsFollowTheirInterface(t *testing.T) {
	t.Parallel()
	m, files := newMachine(t), newProcess(t)
	files.issueCertificate(t)
	m.start(1, fernmoor.NewKey(), "--api", "[fe80::9%usb0]:7471", "--dns", "[fe80::9%usb0]:53", "--dns-allow", "fe80::/10",
		"--token-file", files.write(t, "token", firstToken), "--tls-cert", files.path("cert"), "--tls-key", files.path("tlskey"))
	m.agent.awaitLog(t, "will keep trying")
	// An adapter has a new index each time that it is plugged in.
	for index := 100; index <= 200; index += 100 {
		m.sh("ip link add usb0 index %d up type bridge; ip addr add fe80::9/64 dev usb0 nodad", index)
		for _, port := range []int{7471, 53} {
			within(t, time.Minute, "the port opens", func() bool {
				return m.inside(func() error {
					conn, err := net.DialTimeout("tcp", fmt.Sprintf("[fe80::9%%%d]:%d", index, port), time.Second)
					if err != nil {
						return err
					}
					return conn.Close()
				}) == nil
			})
		}
		m.sh("ip link delete usb0")
	}
}
