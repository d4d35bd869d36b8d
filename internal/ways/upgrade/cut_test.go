package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The states in which a gateway is served by an agent of a whole fleet, with its outage record, and has no twin.
const (
	beside     = "new fernmoor-next stands by with deaths, old serves"
	switched   = "new fernmoor-next serves with deaths, old stands by"
	handedOver = "new fernmoor-next serves with deaths"
	finished   = "new fernmoor serves with deaths"
)

// trial is a step, with the states that it may leave. The last is its goal.
type trial struct {
	from   image
	take   func(*machine, context.Context) error
	states []string
}

func (tr trial) goal() string { return tr.states[len(tr.states)-1] }

func trials() map[string]trial {
	with := func(more ...files) files {
		all := files{"etc": folderMark, "etc/agent.toml": `data = "../data"`, "data": folderMark, "data/peers": "old peers"}
		for _, some := range more {
			maps.Copy(all, some)
		}
		return all
	}
	next := files{"data/next": folderMark, "data/next/peers": "new peers", "data/next/outage": "deaths"}
	mark, both := files{"etc/switched": "FERNMOOR_API=127.0.0.1:7481\n"}, map[string]bool{Service: true, Next: true}
	rollBack := func(m *machine, ctx context.Context) error {
		if m.upgraded {
			_ = m.HandOver(ctx) // dpkg goes on whatever comes of it.
			m.upgraded = false
		}
		return m.Reopen(ctx)
	}
	return map[string]trial{
		"switch": {image{with(next), both, false}, (*machine).Switch, []string{beside, switched}},
		"back":   {image{with(next, mark), both, false}, (*machine).Back, []string{switched, beside}},
		"finish": {image{with(next, mark), both, true}, (*machine).Finish, []string{handedOver, finished}},
		"reopen": {image{with(files{"data/outage": "deaths"}), map[string]bool{Service: true}, true}, rollBack, []string{finished, handedOver, switched}},
	}
}

// expectGoal repeats the step, which must then succeed, and last through a power cut.
func (tr trial) expectGoal(t *testing.T, m *machine, after string) {
	t.Helper()
	if err := tr.take(m, t.Context()); err != nil || m.state() != tr.goal() {
		t.Errorf("repeated after %s: %q, %v", after, m.state(), err)
	}
	if left := m.written(); left["etc/finished"] != "" || tr.goal() == finished && (left["data/next"] != "" || m.enabled[Next]) {
		t.Errorf("repeated after %s, it leaves %v and %v", after, left, m.enabled)
	}
	for _, image := range m.powerCuts() {
		if state := boot(t, image).state(); state != tr.goal() {
			t.Errorf("repeated after %s, and booted: %q", after, state)
		}
	}
}

// requests lists what a step asks of systemd and the disk.
func (tr trial) requests(t *testing.T) (requests []string) {
	m := boot(t, tr.from)
	m.before = func(request string) error {
		requests = append(requests, request)
		return nil
	}
	tr.expectGoal(t, m, "nothing")
	return requests
}

// killEverywhere kills a step ahead of each request, and repeats it. It returns what a power cut could leave ahead of any request of either try.
func (tr trial) killEverywhere(t *testing.T) map[string]image {
	images := map[string]image{}
	for killedAt, request := range tr.requests(t) {
		m, count, killed := boot(t, tr.from), 0, false
		m.before = func(string) error {
			for _, image := range m.powerCuts() {
				images[fmt.Sprint(image)] = image
			}
			if count++; count == killedAt+1 {
				killed = true
				panic("killed")
			}
			return nil
		}
		func() {
			defer func() { _ = recover() }()
			_ = tr.take(m, t.Context())
		}()
		if !killed {
			t.Fatalf("it ended before %s", request)
		}
		tr.expectGoal(t, m, "a kill before "+request)
	}
	return images
}

func TestEachStepCanBeCutAnywhereAndRepeated(t *testing.T) {
	for name, tr := range trials() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			images := tr.killEverywhere(t)
			seen := map[string]bool{}
			for text, image := range images {
				m := boot(t, image)
				if seen[m.state()] = true; !slices.Contains(tr.states, m.state()) {
					t.Errorf("%s boots into %q", text, m.state())
				}
				tr.expectGoal(t, m, "booting "+text)
			}
			if t.Logf("booted %d images", len(images)); len(seen) != len(tr.states) {
				t.Errorf("the cuts left only %v", seen)
			}
		})
	}
}

func TestAnAgentServesAfterAnyRequestHasFailed(t *testing.T) {
	for name, tr := range trials() {
		for failedAt, request := range tr.requests(t) {
			m, count := boot(t, tr.from), 0
			m.before = func(string) error {
				if count++; count == failedAt+1 {
					return errors.New("input/output error")
				}
				return nil
			}
			err := tr.take(m, t.Context())
			if !strings.Contains(m.state(), "serves") || err == nil && m.state() != tr.goal() {
				t.Errorf("%s, where %s failed: %q, %v", name, request, m.state(), err)
			}
			tr.expectGoal(t, m, name+"'s failure to "+request)
		}
	}
}

// Root may write to any folder, so a full folder in a file's place stands in for one that is read-only.
func TestAStepThatCannotWriteFailsEachTimeAndAnAgentServes(t *testing.T) {
	for _, c := range []struct{ step, blocked, state string }{
		{"finish", "data/outage", handedOver}, {"finish", "etc/finished", handedOver}, {"switch", "etc/finished", beside}, {"back", "etc/finished", switched},
	} {
		tr := trials()[c.step]
		m := boot(t, tr.from)
		blocked := filepath.Join(m.root, c.blocked)
		must(t, os.MkdirAll(filepath.Join(blocked, "full"), 0o700))
		for range 2 {
			if err := tr.take(m, t.Context()); err == nil || m.state() != c.state {
				t.Errorf("%s, with %s blocked: %q, %v", c.step, c.blocked, m.state(), err)
			}
		}
		must(t, os.RemoveAll(blocked))
		tr.expectGoal(t, m, "mending "+c.blocked)
	}
}

func TestTheClientsStayWithTheOldAgentIfTheNewOneDoesNotStart(t *testing.T) {
	m := boot(t, trials()["switch"].from)
	m.before = func(request string) error {
		if request == "start "+Next {
			return errors.New("no such program")
		}
		return nil
	}
	if err := m.Switch(t.Context()); err == nil || m.Switched() || m.state() != "old serves" {
		t.Errorf("got %q, %v", m.state(), err)
	}
}
