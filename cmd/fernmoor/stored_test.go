//go:build unix

package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// Each folder in testdata/stored holds the settings, key and data that an agent of that commit left at a power cut.
func storedBy(commit string, name ...string) string {
	return filepath.Join(append([]string{"testdata", "stored", commit}, name...)...)
}

func copyOfStored(t *testing.T, commit string) *process {
	p := &process{dir: t.TempDir()}
	must(t, os.CopyFS(p.dir, os.DirFS(storedBy(commit))))
	must(t, os.Chmod(p.path("fleet.key"), 0o600))
	return p
}

// runAlone gives the agent a link that loses all, which keeps it from calling whoever has the remembered ports today.
func (p *process) runAlone(t *testing.T) {
	p.run(t, nil, "agent", "--config", p.path("agent.toml"), "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--log-format", "json",
		"--allow-faults", "--faults", p.write(t, "faults.json", `{"link":{"loss":1}}`))
}

func (p *process) stopUndamaged(t *testing.T) {
	must(t, p.Process.Signal(syscall.SIGTERM))
	must(t, p.Wait())
	if strings.Contains(p.log.String(), "damaged") {
		t.Errorf("a file was taken for damaged:\n%s", &p.log)
	}
}

func TestWhatEarlierReleasesStoredOpensWhole(t *testing.T) {
	t.Parallel()
	for commit, fleetSize := range map[string]string{"f33c28b": "3", "68a61b5": "3", "8ef3dc8": "3", "56ad384": "11"} {
		p := copyOfStored(t, commit)
		keys, err := fernmoor.ReadKeyFile(p.path("fleet.key"))
		must(t, err)
		p.runAlone(t)
		for _, want := range []string{
			`"id":"0101000000000001"`, `"name":"North substation, bay 3","ports":{"dnp3":20000},"tags":["recloser"]`,
			`"reach":{"now":1,"before":` + fleetSize + `}`, `"keys":["` + node.Fingerprint(keys[0]) + `"]`,
		} {
			p.await(t, "GET /v1/status", "", want)
		}
		p.stopUndamaged(t)
		before, _ := os.ReadFile(storedBy(commit, "data", "peers"))
		after, _ := os.ReadFile(p.path("data/peers"))
		_, peers, _ := strings.Cut(string(before), "\n") // The first line has the version.
		for line := range strings.Lines(peers) {
			if !strings.Contains(string(after), line) {
				t.Errorf("%s: the peers were\n%sand are\n%s", commit, before, after)
			}
		}
	}
}

// pictured is a gateway of an outage picture, as JSON spells it.
type pictured struct {
	ID                                        fernmoor.ID
	Address, Name, State, Reason, Time, After string
	Witnessed                                 bool
}

// lasting leaves out what an agent that is alone cannot know of the living: whether they still are.
func (g pictured) lasting() pictured {
	switch g.State {
	case "up", "suspect":
		return pictured{ID: g.ID, Name: g.Name, State: "living"}
	case "retired": // A retirement has a date of its own.
		return pictured{ID: g.ID, Name: g.Name, Address: g.Address, State: g.State}
	}
	return g
}

// picture.json is what 56ad384 itself showed before the power cut. The second run opens what the first has migrated.
func TestTheOutageRecordAndRosterOfAnEarlierReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	p := copyOfStored(t, "56ad384")
	var shown struct{ Gateways []pictured }
	text, err := os.ReadFile(p.path("picture.json"))
	must(t, err)
	must(t, json.Unmarshal(text, &shown))
	for run := range 2 {
		p = &process{dir: p.dir}
		p.runAlone(t)
		p.await(t, "GET /v1/status", "", `"roster":{"ids":11,`)
		var picture struct {
			Lost     string
			Gateways []pictured
		}
		_, body := send(plainClient, p.request(t, "GET /v1/picture?prefix=0/0", ""))
		must(t, json.Unmarshal([]byte(body), &picture))
		if picture.Lost != "" || !slices.EqualFunc(picture.Gateways, shown.Gateways, func(a, b pictured) bool { return a.lasting() == b.lasting() }) {
			t.Errorf("run %d shows %s\nwant %s", run, body, text)
		}
		p.stopUndamaged(t)
	}

	folder, err := store.OpenUnlocked(p.path("data"))
	must(t, err)
	roster, err := folder.LoadRoster("fernmoor")
	must(t, err)
	ids := slices.Collect(roster.Known.Within(skipplus.WholeLine))
	if !slices.EqualFunc(ids, shown.Gateways, func(id skipplus.ID, g pictured) bool { return id == g.ID }) {
		t.Errorf("the roster has %v", ids)
	}
}

// The run that the power cut ended is the first of the three that make a crash loop.
func TestTheCountOfRunsOfAnEarlierReleaseGoesOn(t *testing.T) {
	t.Parallel()
	p := copyOfStored(t, "56ad384")
	folder, err := store.OpenUnlocked(p.path("data"))
	must(t, err)
	if runs := folder.LoadRuns(); runs != 1 {
		t.Errorf("got %d runs, want 1", runs)
	}
}
