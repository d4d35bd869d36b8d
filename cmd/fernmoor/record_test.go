//go:build unix

package main

import (
	"encoding/json"
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// command runs the program, and returns its standard output and exit code.
func command(t *testing.T, args ...string) (string, int) {
	c := program(t, nil, args...)
	output, _ := c.Output()
	return string(output), c.ProcessState.ExitCode()
}

// outageSays runs the outage command against the agent, and wants an exit code and output that matches a pattern.
func (p *process) outageSays(t *testing.T, args string, wantCode int, pattern string) {
	t.Helper()
	output, code := command(t, append([]string{"outage", "--api", p.API}, strings.Fields(args)...)...)
	if code != wantCode || !regexp.MustCompile(pattern).MatchString(output) {
		t.Errorf("outage %s: exit %d and %q, want %d and %s", args, code, output, wantCode, pattern)
	}
}

func (p *process) awaitDark(t *testing.T, count string) {
	t.Helper()
	p.await(t, "GET /metrics", "", "\nfernmoor_dark_gateways "+count+"\n")
}

func (p *process) outage(t *testing.T) (outage fernmoor.Outage) {
	_, body := send(plainClient, p.request(t, "GET /v1/watch/outage", ""))
	must(t, json.Unmarshal([]byte(body), &outage))
	return outage
}

// station is an agent that keeps a picture of a small fleet with no reader.
type station struct {
	*process
	fleet []*node.Node
}

func startStation(t *testing.T) *station {
	s := &station{newProcess(t, nodetest.Key(t)), nodetest.Fleet(t, 6, node.Config{DataDir: t.TempDir()})}
	s.write(t, "agent.toml", `picture = ["0/56", "40/60"]`)
	s.startAgain(t)
	s.awaitDark(t, "0")
	return s
}

func (s *station) startAgain(t *testing.T) {
	s.process = (&process{dir: s.dir}).start(t, 1, nil, "--config", s.path("agent.toml"), "--seed", s.fleet[0].Address().String())
}

func (s *station) stop(t *testing.T) {
	must(t, s.Process.Signal(syscall.SIGTERM))
	must(t, s.Wait())
}

// revive starts a gateway again, and waits until it is found.
func (s *station) revive(t *testing.T, i int) {
	s.fleet[i] = nodetest.Start(t, node.Config{ID: s.fleet[i].Status().ID, Seeds: nodetest.Seeds(s.fleet[0])})
	nodetest.AwaitFound(t, s.fleet[0], s.fleet[i])
}

func TestARetirementNeedsTheRightAndCanBeUndone(t *testing.T) {
	t.Parallel()
	s := startStation(t)
	must(t, s.fleet[3].Close())
	must(t, s.fleet[4].Close())
	s.awaitDark(t, "2")
	before := s.outage(t).Dark

	for _, change := range []string{"retire", "unretire"} {
		r := s.request(t, "POST /v1/picture/"+change+"?prefix=0/0", "")
		r.Header.Set("Authorization", "Bearer ")
		r.Header.Set("Fernmoor-Permit", "../outage")
		if code, body := send(plainClient, r); code != http.StatusForbidden {
			t.Errorf("%s with no right: %d %s", change, code, body)
		}
	}
	s.outageSays(t, "--retire 0/0", 2, `^$`)
	s.awaitDark(t, "2")
	s.outageSays(t, "--retire 40", 0, `retired: 1`)
	s.awaitLog(t, `"allowed_by":"data folder"`)
	s.awaitLog(t, `"msg":"retired dark gateways","from":"0000000000000040","to":"0000000000000040","count":1`)
	s.outageSays(t, "--retire --yes 0/0", 0, `retired: 1`)
	s.outageSays(t, "--unretire 50", 0, `again: 1`)
	if after := s.outage(t).Dark; len(after) != 1 || after[0].Date != before[1].Date || after[0].Reason != "left" {
		t.Errorf("it was %+v, and is %+v", before[1], after)
	}

	must(t, s.Process.Kill())
	_ = s.Wait()
	s.startAgain(t)
	s.outageSays(t, "--retired 0/0", 0, `^0000000000000040 .*; retired .*\n1 retired`)
	s.awaitDark(t, "1")
	s.revive(t, 3)
	s.await(t, "GET /v1/picture/retired", "", `{"retired":[]}`)
	must(t, s.fleet[3].Close())
	s.awaitDark(t, "2")
}

func TestAnInventoryIsTheListAndIsReloadedWhenAsked(t *testing.T) {
	t.Parallel()
	s := &station{newProcess(t, nodetest.Key(t)), nodetest.Fleet(t, 6, node.Config{DataDir: t.TempDir()})}
	s.write(t, "agent.toml", `inventory = "inventory.csv"`)
	s.write(t, "inventory.csv", "id\n0000000000000010\n0000000000000040\n0000000000000777\n")
	s.startAgain(t)
	s.awaitDark(t, "1")
	must(t, s.fleet[4].Close())
	must(t, s.fleet[3].Close())
	s.awaitDark(t, "2")
	s.outageSays(t, "0/0", 0, `^0000000000000040 .*\n0000000000000777  -  never seen .*\n2 dark.*\nNever seen: 1 `)

	s.write(t, "inventory.csv", "id\n0000000000000050\n#REF!\n")
	must(t, s.Process.Signal(syscall.SIGHUP))
	s.awaitLog(t, "the old inventory stays in use")
	s.await(t, "GET /metrics", "", `fernmoor_warning{code="bad_file"} 1`)
	s.write(t, "inventory.csv", "id\n0000000000000010\n0000000000000050\n")
	must(t, s.Process.Signal(syscall.SIGHUP))
	s.awaitDark(t, "1")
	s.outageSays(t, "0/0", 0, `^0000000000000050 .*\n1 dark`)
	s.await(t, "GET /metrics", "", `fernmoor_warning{code="bad_file"} 0`)

	// An export that had paused goes on.
	s.write(t, "inventory.csv", "id\n0000000000000010\n0000000000000050\n0000000000000777\n")
	s.await(t, "GET /metrics", "", `fernmoor_warning{code="not_reloaded"} 1`)
	must(t, s.Process.Signal(syscall.SIGHUP))
	s.await(t, "GET /metrics", "", `fernmoor_warning{code="not_reloaded"} 0`)
}

func TestTheRecordSaysOnlyWhatItWitnessed(t *testing.T) {
	t.Parallel()
	s := startStation(t)
	s.await(t, "GET /v1/picture?prefix=0/56", "", `"standing":true`)
	s.fleet[3].LastGasp()
	must(t, s.fleet[3].Kill())
	s.awaitDark(t, "1")
	s.outageSays(t, "0/56", 0, `^0000000000000040 .*\(power at [^;]*\)\n1 dark. Watching since .*\n$`)

	// It returns, and dies again, while the agent is off.
	s.stop(t)
	s.revive(t, 3)
	must(t, s.fleet[3].Close())
	s.startAgain(t)
	s.awaitDark(t, "1")
	s.outageSays(t, "0/56", 0, `\(silent between .* and .*; first seen dark .*, power\)\n1 dark.*\nNo record of watching before .*\nNot watched from`)

	// One bit makes another id of it.
	s.stop(t)
	stored, err := os.ReadFile(s.path("data/outage"))
	must(t, err)
	flipped := strings.ReplaceAll(string(stored), "gateway 0000000000000040", "gateway 0000000000000041")
	s.write(t, "data/outage", flipped)
	s.startAgain(t)
	s.awaitLog(t, "the outage file is damaged")
	s.await(t, "GET /v1/picture?prefix=0/56", "", `"searched":true`)
	s.outageSays(t, "0/56", 3, `^0000000000000040 .*\(silent before [^;]*\)\n1 dark`)
	if _, metrics := send(plainClient, s.request(t, "GET /metrics", "")); strings.Contains(metrics, "fernmoor_dark_gateways") || !strings.Contains(metrics, "fernmoor_picture_complete 0") {
		t.Errorf("a picture that is not complete has a count:\n%s", metrics)
	}
	if kept, _ := os.ReadFile(s.path("data/outage.damaged")); string(kept) != flipped {
		t.Errorf("the damaged file was kept as %q", kept)
	}
}

func TestADeletedRecordIsSavedAgainOrElseKnownToBeLost(t *testing.T) {
	t.Parallel()
	s := startStation(t)
	must(t, s.fleet[3].Close())
	s.awaitDark(t, "1")
	s.outageSays(t, "--retire 40", 0, `retired: 1`)

	must(t, os.Remove(s.path("data/outage")))
	s.stop(t)
	s.startAgain(t)
	s.awaitDark(t, "0")
	s.outageSays(t, "--retired 0/0", 0, `\n1 retired`)

	s.stop(t)
	must(t, os.Remove(s.path("data/outage")))
	s.startAgain(t)
	s.awaitLog(t, "the outage file is damaged or gone")
	s.await(t, "GET /v1/picture?prefix=0/56", "", `"lost":`)
	s.outageSays(t, "0/56", 3, ` dark`)
}
