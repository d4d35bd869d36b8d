package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

var (
	forwardSeed  = flag.Uint64("forward-seed", 1, "the seed of the faults that the forwarders are put through")
	forwardSteps = flag.Int("forward-steps", 18, "how many they are")
)

// service is a program that a test kills and starts again.
type service struct {
	prepare func() *exec.Cmd
	running *exec.Cmd
}

func startService(t *testing.T, prepare func() *exec.Cmd) *service {
	s := &service{prepare, prepare()}
	must(t, s.running.Start())
	t.Cleanup(func() { _ = s.running.Wait() })
	return s
}

func (s *service) crash(t *testing.T, meanwhile func()) { s.end(t, unix.SIGKILL, meanwhile) }

func (s *service) end(t *testing.T, by unix.Signal, meanwhile func()) {
	must(t, s.running.Process.Signal(by))
	// mosquitto_sub may fail or hang if it is stopped between connections.
	ours, process := s.running.Args[0] == os.Args[0], s.running.Process
	if !ours {
		defer time.AfterFunc(5*time.Second, func() { _ = process.Kill() }).Stop()
	}
	if err := s.running.Wait(); s.running.ProcessState.Exited() && (by == unix.SIGKILL || ours && err != nil) {
		t.Fatalf("%v had ended by itself: %v", s.running.Args, err)
	}
	meanwhile()
	s.running = s.prepare()
	must(t, s.running.Start())
}

// startBroker starts a Mosquitto with the manual's settings, and a subscriber whose session lasts. Via gives that its way to an address.
func startBroker(t *testing.T, p *process, consumer *forwardtest.Consumer, via func(string) string) (broker, listener *service, url string) {
	mosquitto, err := exec.LookPath("mosquitto")
	if _, subErr := exec.LookPath("mosquitto_sub"); err != nil || subErr != nil {
		t.Skip("mosquitto or mosquitto_sub is not on PATH")
	}
	const topic = "grid/Öster 1/events"
	address, passwords := nodetest.LastingAddress(), p.path("passwords")
	host, port, _ := strings.Cut(address, ":")
	must(t, exec.CommandContext(t.Context(), "mosquitto_passwd", "-c", "-b", passwords, "grid", "pass word").Run())
	settings := p.write(t, "mosquitto.conf", fmt.Sprintf("listener %s %s\nuser root\npassword_file %s\npersistence_location %s/\n", port, host, passwords, p.dir)+
		"persistence true\nautosave_interval 1\nmax_queued_messages 1000000000\n")
	// A limit on the size of files is to fail its writes, as a full disk does, and not to end it.
	broker = startService(t, func() *exec.Cmd {
		return exec.CommandContext(t.Context(), "sh", "-c", `trap '' XFSZ; exec "$0" -c "$1"`, mosquitto, settings)
	})
	host, port, _ = strings.Cut(via(address), ":")
	subscribe := []string{"-h", host, "-p", port, "-u", "grid", "-P", "pass word", "-c", "-i", "oms", "-q", "1", "-t", topic}
	nodetest.Eventually(t, "the broker takes a subscription", func() bool {
		return exec.CommandContext(t.Context(), "mosquitto_sub", append(subscribe, "-E")...).Run() == nil
	})
	nodetest.Eventually(t, "the broker has stored it", func() bool {
		stored, _ := os.ReadFile(p.path("mosquitto.db"))
		return strings.Contains(string(stored), topic)
	})
	// One pipe keeps the messages of all its runs in order.
	output, input, err := os.Pipe()
	must(t, err)
	t.Cleanup(func() { _, _ = input.Close(), output.Close() })
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			consumer.Take(lines.Bytes())
		}
	}()
	listener = startService(t, func() *exec.Cmd {
		subscriber := exec.CommandContext(t.Context(), "mosquitto_sub", subscribe...)
		subscriber.Stdout = input
		return subscriber
	})
	return broker, listener, "mqtt://grid@" + address + "/" + topic
}

// withFullDisk fails each write of some processes meanwhile.
func withFullDisk(t *testing.T, meanwhile func(), services ...*service) {
	var usual unix.Rlimit
	must(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &usual))
	for _, s := range services {
		must(t, unix.Prlimit(s.running.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: usual.Max}, nil))
	}
	meanwhile()
	time.Sleep(1500 * time.Millisecond)
	for _, s := range services {
		must(t, unix.Prlimit(s.running.Process.Pid, unix.RLIMIT_FSIZE, &usual, nil))
	}
}

// stormOver returns a function that stops some of a fleet, and starts some of those that it has stopped.
func stormOver(t *testing.T, fleet []*node.Node, network string, random *rand.Rand) func() {
	return func() {
		for range 4 {
			if i := 1 + random.IntN(len(fleet)-1); fleet[i] == nil {
				fleet[i] = nodetest.Start(t, node.Config{ID: fernmoor.ID(0x10 * (i + 1)), Network: network, Seeds: nodetest.Seeds(fleet[0])})
			} else {
				must(t, fleet[i].Close())
				fleet[i] = nil
			}
			time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		}
	}
}

func TestConsumersGetEveryEventThroughKillsAFullDiskAndRestores(t *testing.T) {
	t.Parallel()
	// A restore is followed by a reset, which would make up for events that other faults have lost.
	t.Run("kept", func(t *testing.T) { forwardThroughFaults(t, "kept", false) })
	t.Run("restored", func(t *testing.T) { forwardThroughFaults(t, "restored", true) })
}

func forwardThroughFaults(t *testing.T, network string, restores bool) {
	t.Parallel()
	random, fleet, p := rand.New(rand.NewPCG(*forwardSeed, 0)), nodetest.Fleet(t, 12, node.Config{Network: network}), newProcess(t, nodetest.Key(t))
	var subscriber, hooked forwardtest.Consumer
	broker, listener, brokerURL := startBroker(t, p, &subscriber, func(direct string) string { return direct })
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			hooked.Take(body)
		}
	}))
	defer hook.Close()
	p.API = nodetest.LastingAddress()
	startProgram := func(args ...string) *service {
		return startService(t, func() *exec.Cmd { return program(t, nil, args...) })
	}
	agent := startProgram(p.args(1, "--api", p.API, "--network", network, "--picture", "0/0", "--seed", fleet[0].Address().String())...)
	toHook := startProgram("forward", "--api", p.API, "--to", hook.URL, "--state", p.path("hook.place"))
	toBroker := startProgram("forward", "--api", p.API, "--to", brokerURL, "--state", p.path("broker.place"), "--password-file", p.write(t, "password", "pass word\n"))
	p.awaitDelivery(t, fleet, &subscriber, &hooked)
	// After a clean stop, it no longer goes back to its first reset.
	must(t, toBroker.running.Process.Signal(unix.SIGTERM))
	must(t, toBroker.running.Wait())
	toBroker = startService(t, toBroker.prepare)

	storm := stormOver(t, fleet, network, random)
	// A file may vanish while it is copied, as in any backup of a running agent.
	copyData := func(from, to string) {
		_ = exec.CommandContext(t.Context(), "cp", "-a", p.path(from)+"/.", p.path(to)).Run()
	}
	faults := []func(){
		// The subscriber is kept from reading, so only the broker's memory has what it acknowledges just before its end.
		func() {
			must(t, listener.running.Process.Signal(unix.SIGSTOP))
			broker.crash(t, func() {})
			storm()
			p.history(t)
			time.Sleep(50 * time.Millisecond)
			broker.crash(t, func() { must(t, listener.running.Process.Signal(unix.SIGCONT)) })
		},
		func() { agent.crash(t, storm) },
		func() { broker.crash(t, storm) },
		func() { toHook.crash(t, storm) },
		func() { toBroker.crash(t, func() { broker.crash(t, storm) }) },
		func() { withFullDisk(t, storm, agent, toHook, toBroker) },
	}
	if backUp, restore := func() { copyData("data", "backup") }, func() { copyData("backup", "data") }; restores {
		backUp()
		faults = append(faults, backUp, restore, func() { agent.crash(t, restore) })
	}
	for range *forwardSteps / len(faults) {
		for _, i := range random.Perm(len(faults)) {
			storm()
			faults[i]()
		}
	}
	p.awaitDelivery(t, fleet, &subscriber, &hooked)
}

// awaitDelivery waits until the history adds up to the gateways that are stopped, and the consumers have all of it.
func (p *process) awaitDelivery(t *testing.T, fleet []*node.Node, consumers ...*forwardtest.Consumer) {
	var stopped []fernmoor.ID
	for i, n := range fleet {
		if n == nil {
			stopped = append(stopped, fernmoor.ID(0x10*(i+1)))
		}
	}
	var history []fernmoor.StoredEvent
	defer func() {
		for _, c := range consumers {
			messages, repeats, _ := c.Messages()
			t.Logf("%d events are stored, and a consumer has had %d, and %d repeats: %v", len(history), len(messages), repeats, c.Lacks(history))
		}
	}()
	// Its list need not be complete: where most have stopped, it may take itself for cut off.
	p.await(t, "GET /v1/events", "", "cursor")
	nodetest.Eventually(t, "the history has the stopped as dark", func() bool {
		history = p.history(t)
		return slices.Equal(forwardtest.Dark(history), stopped)
	})
	for _, c := range consumers {
		nodetest.Eventually(t, "a consumer has it all", func() bool { return c.Lacks(history) == nil })
	}
}

// A consumer gives that cursor to mend a reset. It may have a gateway as dark whose return has been trimmed away.
func TestTheCursorOfAResetIsGoneOnceTheHistoryIsTrimmed(t *testing.T) {
	t.Parallel()
	for trimmed, want := range map[string]error{"0 00000000": nil, "5 00000001": fernmoor.ErrCursorGone} {
		p, header := newProcess(t, nodetest.Key(t)), "fernmoor history 3 "+trimmed
		must(t, os.Mkdir(p.path("data"), 0o700))
		p.write(t, fmt.Sprintf("data/history-%08x", ledger.NetworkTag("fernmoor")), fmt.Sprintf("%s %08x\n", header, crc32.ChecksumIEEE([]byte(header))))
		p.start(t, 1, nil, "--picture", "0/0", "--seed", nodetest.Fleet(t, 2, node.Config{})[0].Address().String())
		p.await(t, "GET /v1/events", "", "cursor")
		if _, err := p.replay(t, fernmoor.HistoryRequest{After: "0-00000000"}); !errors.Is(err, want) {
			t.Errorf("trimmed up to %s: got %v", trimmed, err)
		}
	}
}
