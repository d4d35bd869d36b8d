package main

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

var forwardSeeds = flag.Uint64("forward-seeds", 1, "how many seeds, from -forward-seed up, each party's troubles are played with")

// trouble befalls one party while something else goes on.
type trouble struct {
	party, kind string
	during      func(meanwhile func())
}

// chain is an agent, two forwarders, a broker and two consumers, with all that can befall them.
type chain struct {
	*process

	t                  *testing.T
	subscriber, hooked forwardtest.Consumer
	troubles           []trouble
	// backUps are made before each round. Restores says whether they are put to use.
	backUps  []func()
	restores bool
}

func (c *chain) add(party, kind string, during func(meanwhile func())) {
	c.troubles = append(c.troubles, trouble{party, kind, during})
}

// addRestore has a party go back to any of its backups, while it is away.
func (c *chain) addRestore(party string, random *rand.Rand, away func(func()), backUp func() (restore func())) {
	if !c.restores {
		return
	}
	var restores []func()
	c.backUps = append(c.backUps, func() { restores = append(restores, backUp()) })
	c.add(party, "restored", func(meanwhile func()) {
		away(func() { restores[random.IntN(len(restores))](); meanwhile() })
	})
}

// copyOf backs up a file or a folder. A file may vanish while it is copied, as in any backup of a running program.
func (c *chain) copyOf(name string) func() (restore func()) {
	return func() func() {
		backup := c.t.TempDir() + "/copy"
		_ = exec.CommandContext(c.t.Context(), "cp", "-aT", c.path(name), backup).Run()
		return func() { must(c.t, exec.CommandContext(c.t.Context(), "cp", "-aT", backup, c.path(name)).Run()) }
	}
}

func (c *chain) addService(party string, s *service, random *rand.Rand, backUp func() (restore func())) {
	crash := func(meanwhile func()) { s.crash(c.t, meanwhile) }
	c.add(party, "killed", crash)
	c.add(party, "stopped", func(meanwhile func()) { s.end(c.t, unix.SIGTERM, meanwhile) })
	c.add(party, "paused", func(meanwhile func()) {
		must(c.t, s.running.Process.Signal(unix.SIGSTOP))
		meanwhile()
		must(c.t, s.running.Process.Signal(unix.SIGCONT))
	})
	c.add(party, "out of disk", func(meanwhile func()) { withFullDisk(c.t, meanwhile, s) })
	c.addRestore(party, random, crash, backUp)
}

// linkTo returns the address of a link that can be cut.
func (c *chain) linkTo(party, address string, carry carrier) string {
	link := startRelay(c.t, address, carry)
	c.add("the link to "+party, "cut", link.cut)
	return link.address
}

func (c *chain) startProgram(party string, random *rand.Rand, state string, args ...string) {
	log, err := os.Create(c.path(state + ".log"))
	must(c.t, err)
	c.t.Cleanup(func() {
		if text, _ := os.ReadFile(log.Name()); log.Close() == nil && c.t.Failed() {
			c.t.Logf("%s:\n%s", party, text)
		}
	})
	c.addService(party, startService(c.t, func() *exec.Cmd {
		command := program(c.t, nil, args...)
		command.Stderr = log
		return command
	}), random, c.copyOf(state))
}

// startHook returns the URL of a webhook.
func (c *chain) startHook(random *rand.Rand) string {
	const party = "the webhook"
	var dying, full atomic.Bool
	var running sync.Mutex
	var limit quota
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		running.Lock()
		defer running.Unlock()
		switch body, err := io.ReadAll(r.Body); {
		case err != nil || full.Load():
			w.WriteHeader(http.StatusInsufficientStorage)
		case limit.exceeded():
			w.WriteHeader(http.StatusTooManyRequests)
		default:
			if c.hooked.Take(body); dying.Load() {
				panic(http.ErrAbortHandler)
			}
		}
	}))
	c.t.Cleanup(hook.Close)
	pause := func(meanwhile func()) {
		running.Lock()
		defer running.Unlock()
		meanwhile()
	}
	c.add(party, "killed before it answers", func(meanwhile func()) { whileSet(&dying, meanwhile) })
	c.add(party, "out of disk", func(meanwhile func()) { whileSet(&full, meanwhile) })
	c.add(party, "under a quota", limit.apply)
	c.add(party, "paused", pause)
	c.addRestore(party, random, pause, c.hooked.BackUp)
	return "http://" + c.linkTo(party, hook.Listener.Addr().String(), carryAll)
}

// startMQTT returns the URL of a broker that has a subscriber.
func (c *chain) startMQTT(random *rand.Rand) string {
	broker, listener, direct := startBroker(c.t, c.process, &c.subscriber, func(address string) string { return c.linkTo("the subscriber", address, carryAll) })
	parsed, err := url.Parse(direct)
	must(c.t, err)
	limit := new(quota)
	c.addService("the broker", broker, random, c.copyOf("mosquitto.db"))
	c.add("the broker", "under a quota", limit.apply)
	c.add("the broker", "under a limit of its own", func(meanwhile func()) {
		usual, err := os.ReadFile(c.path("mosquitto.conf"))
		must(c.t, err)
		restartWith := func(more string) {
			broker.end(c.t, unix.SIGTERM, func() { c.write(c.t, "mosquitto.conf", string(usual)+more) })
		}
		restartWith("message_size_limit 10\n")
		meanwhile()
		restartWith("")
	})
	c.addService("the subscriber", listener, random, c.subscriber.BackUp)
	return strings.Replace(direct, parsed.Host, c.linkTo("the broker", parsed.Host, limit.carryMQTT), 1)
}

func TestConsumersEndWithTheTrueListWhateverBefallsEachParty(t *testing.T) {
	t.Parallel()
	for seed := *forwardSeed; seed < *forwardSeed+*forwardSeeds; seed++ {
		// Without restores, they must also have had every event.
		for name, restores := range map[string]bool{"kept": false, "restored": true} {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) { playTroubles(t, fmt.Sprint(name, seed), seed, restores) })
		}
	}
}

func playTroubles(t *testing.T, network string, seed uint64, restores bool) {
	t.Parallel()
	random, fleet := rand.New(rand.NewPCG(seed, 0)), nodetest.Fleet(t, 12, node.Config{Network: network})
	c := &chain{process: newProcess(t, nodetest.Key(t)), t: t, restores: restores}
	c.API = nodetest.LastingAddress()
	agent, err := client.New(client.Config{Address: c.API})
	must(t, err)
	c.subscriber.Agent, c.hooked.Agent = agent, agent
	hookURL, brokerURL, api := c.startHook(random), c.startMQTT(random), c.linkTo("the agent", c.API, carryAll)
	c.startProgram("the agent", random, "data", c.args(1, "--api", c.API, "--network", network, "--picture", "0/0", "--seed", fleet[0].Address().String())...)
	c.startProgram("the webhook's forwarder", random, "hook.place", "forward", "--api", api, "--to", hookURL, "--state", c.path("hook.place"))
	c.startProgram("the broker's forwarder", random, "broker.place",
		"forward", "--api", api, "--to", brokerURL, "--state", c.path("broker.place"), "--password-file", c.write(t, "password", "pass word\n"))
	c.awaitDelivery(t, fleet, &c.subscriber, &c.hooked)

	storm := stormOver(t, fleet, network, random)
	c.play(random, storm)
	storm() // A consumer that has gone back learns so only from a later message.
	if !restores {
		c.awaitDelivery(t, fleet, &c.subscriber, &c.hooked)
		return
	}
	c.awaitDelivery(t, fleet)
	for name, consumer := range map[string]*forwardtest.Consumer{"the subscriber": &c.subscriber, "the webhook": &c.hooked} {
		nodetest.Eventually(t, name+" has the true list", func() bool { return slices.Equal(darkAt(t, consumer), forwardtest.Dark(c.history(t))) })
	}
}

// play has each trouble come once, most of them while another lasts.
func (c *chain) play(random *rand.Rand, storm func()) {
	random.Shuffle(len(c.troubles), func(i, j int) { c.troubles[i], c.troubles[j] = c.troubles[j], c.troubles[i] })
	for left := c.troubles; len(left) > 0; {
		for _, backUp := range c.backUps {
			backUp()
		}
		outer, inner := left[0], trouble{"nobody", "troubled", func(meanwhile func()) { meanwhile() }}
		if left = left[1:]; len(left) > 0 && left[0].party != outer.party {
			inner, left = left[0], left[1:]
		}
		if outer.party == "the agent" { // A consumer that is reading from it would hold the other trouble up.
			outer, inner = inner, outer
		}
		c.t.Logf("%s is %s, and meanwhile %s is %s", outer.party, outer.kind, inner.party, inner.kind)
		outer.during(func() {
			storm()
			inner.during(storm)
		})
	}
}

func darkAt(t *testing.T, consumer *forwardtest.Consumer) []fernmoor.ID {
	messages, _, fault := consumer.Messages()
	must(t, fault)
	events := make([]fernmoor.StoredEvent, len(messages))
	for i, m := range messages {
		events[i] = m.StoredEvent
	}
	return forwardtest.Dark(events)
}
