//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func awaitWhy(t *testing.T, agent *client.Client, id fernmoor.ID, what string, holds func(fernmoor.Why) bool) (why fernmoor.Why) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Logf("the last answer: %+v", why)
		}
	}()
	nodetest.Eventually(t, what, func() bool {
		var err error
		why, err = agent.Why(t.Context(), fernmoor.WhyRequest{ID: id, FeederBits: 56})
		return err == nil && holds(why)
	})
	return why
}

func TestWhyAtAnAgentWithNoPictureAndForACallerWithAPrefix(t *testing.T) {
	t.Parallel()
	var fleet []*node.Node
	for i := range 12 {
		config := node.Config{ID: fernmoor.ID(i/4+2)<<8 | fernmoor.ID(i%4), Seeds: nodetest.Seeds(fleet[:min(i, 1)]...), DataDir: t.TempDir()}
		fleet = append(fleet, nodetest.Start(t, config))
	}
	seed := []string{"--seed", fleet[0].Address().String()}
	asked := newProcess(t, nodetest.Key(t))
	o := &office{t: t, dir: asked.dir}
	asked.write(t, "token", "a-token-for-everything")
	local := strings.Fields(o.expect(0, "", "token crew --callers callers --prefix 100/56"))[0]
	asked.start(t, 0x900, nil, append(seed, "--token-file", asked.path("token"), "--callers", asked.path("callers"))...)
	open := func(token string) *client.Client {
		agent, err := client.New(client.Config{Address: asked.API, Token: token})
		must(t, err)
		t.Cleanup(agent.Close)
		return agent
	}
	agent := open("a-token-for-everything")

	// Three of a feeder die together, and one of them has warned of its key file.
	var feeder []*process
	for id := range fernmoor.ID(3) {
		feeder = append(feeder, newProcess(t, nodetest.Key(t)))
		if id == 0 {
			(&office{t: t, dir: feeder[0].dir}).sh("chmod 644 key; chmod 755 . ..")
		}
		feeder[id].start(t, 0x100+id, nil, seed...)
	}
	for id := range fernmoor.ID(3) {
		awaitWhy(t, agent, 0x100+id, "it runs", func(why fernmoor.Why) bool {
			return why.State == directory.PresenceRunning && why.Cause == "" && (id > 0 || len(why.Warnings) == 1)
		})
	}
	time.Sleep(11 * time.Second) // A gateway tells its warnings at its next audit.
	for _, p := range feeder {
		must(t, p.Process.Kill())
	}
	why := awaitWhy(t, agent, 0x100, "the others have gone with it", func(why fernmoor.Why) bool { return why.Feeder != nil && why.Feeder.WithIt == 2 })
	if why.Cause != directory.CauseUnknown || len(why.Warnings) != 1 || why.Warnings[0].Code != "exposed_secret" || why.Evidence[0].By == nil {
		t.Errorf("got %+v", why)
	}

	checkCrew(t, open(local))
	if code, _ := send(plainClient, asked.request(t, "GET /v1/gateways/100/why", "")); code != http.StatusUnauthorized {
		t.Errorf("with no token: %d", code)
	}

	// A newcomer with another key has only called a seed, which is not near its id.
	newProcess(t, fernmoor.NewKey()).start(t, 0x500, nil, seed...)
	awaitWhy(t, agent, 0x500, "its claim shows", func(why fernmoor.Why) bool {
		claimed := len(why.Evidence) == 1 && why.Evidence[0].Claim && why.Guesses[0].Cause == directory.CauseWrongKey
		return claimed && why.State == directory.PresenceNeverSeen && why.Cause == directory.CauseUnknown
	})

	ask := fmt.Sprintf("--api %s --token-file token", asked.API)
	o.expect(0, "3 dark", "outage 100/56 %s", ask)
	o.expect(0, "retired: 1", "outage --retire 101 %s", ask)
	o.expect(0, "an operator has retired it", "why 101 %s", ask)
	o.expect(1, "Only a claim", "why 500 %s", ask)
	o.expect(2, "64 bits", "why 101 --feeder 65 %s", ask)

	var crowd sync.WaitGroup
	for range 20 {
		crowd.Go(func() {
			awaitWhy(t, agent, 0x102, "one of a crowd is answered", func(why fernmoor.Why) bool { return why.Answered > 0 })
		})
	}
	crowd.Wait()
	if status, err := agent.Status(t.Context()); err != nil || status.Budget.Peak > status.Budget.Datagrams {
		t.Errorf("the budget: %+v, %v", status.Budget, err)
	}
}

// checkCrew takes the client of a caller with the prefix 100/56.
func checkCrew(t *testing.T, crew *client.Client) {
	text, _ := json.Marshal(awaitWhy(t, crew, 0x100, "a crew has the evidence", func(why fernmoor.Why) bool { return len(why.Evidence) > 0 }))
	if strings.Contains(string(text), `"by"`) {
		t.Errorf("a crew is told of gateways beyond its prefix: %s", text)
	}
	if wide, err := crew.Why(t.Context(), fernmoor.WhyRequest{ID: 0x100, FeederBits: 8}); err != nil || wide.Feeder.To != 0x1ff || wide.Feeder.Running != 0 {
		t.Errorf("a crew counts beyond its prefix: %+v, %v", wide.Feeder, err)
	}
	if _, err := crew.Why(t.Context(), fernmoor.WhyRequest{ID: 0x200}); err == nil {
		t.Error("a crew may ask beyond its prefix")
	}
}
