package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/replacement"
)

const (
	firstHost, secondHost fernmoor.ID = 0xfffffffe00000000, 0xfffffffe00000001
	// The rows are those of one agent.
	firstRow, secondRow, theLeaf fernmoor.ID = 5, 6, 7
)

// reloading is a fleet with a center, members, hosts, a leaf and an agent with two rows. Each has a config file, and credentials under "use".
type reloading struct {
	*office
	// at has the agent of each gateway, and roles the lines that begin its config file.
	at    map[fernmoor.ID]*process
	roles map[*process]string
	ids   []fernmoor.ID

	mu sync.Mutex
	// excused may be down. told has the center's last up of each gateway.
	excused map[fernmoor.ID]bool
	told    map[fernmoor.ID]fernmoor.Member
}

func newReloading(t *testing.T) *reloading {
	r := &reloading{
		office: newOffice(t), at: map[fernmoor.ID]*process{}, roles: map[*process]string{},
		ids:     []fernmoor.ID{1, 2, 3, 4, firstRow, secondRow, theLeaf, firstHost, secondHost},
		excused: map[fernmoor.ID]bool{}, told: map[fernmoor.ID]fernmoor.Member{},
	}
	r.sh("printf '%s\\n' id " + strings.Trim(fmt.Sprint(r.ids), "[]") + " > all.csv")
	r.sh(fmt.Sprintf(`printf 'id,listen\n%v,127.0.0.1:0\n%v,127.0.0.1:0\n' > rows.csv`, firstRow, secondRow))
	r.expect(0, "", "authority init --dir old")
	r.expect(0, "", "enroll --authority old --inventory all.csv --out use")
	r.add("center = true\n", 1)
	seed := fmt.Sprintf("seed = [%q]\n", r.center().Listen)
	for _, id := range []fernmoor.ID{2, 3, 4} {
		r.add(seed, id)
	}
	r.add(seed, firstRow, secondRow)
	r.add(seed+"host = true\n", firstHost)
	r.add(seed+"host = true\n", secondHost)
	r.add(fmt.Sprintf("seed = [%q, %q]\nleaf = true\n", r.at[firstHost].Listen, r.at[secondHost].Listen), theLeaf)
	for _, id := range r.ids {
		within(t, time.Minute, fmt.Sprint("the join of ", id), func() bool {
			_, err := r.clientOf(r.center()).Lookup(t.Context(), id)
			return err == nil
		})
	}
	for _, p := range r.agents {
		p.await(t, "GET /readyz", "", "")
	}
	return r
}

func (r *reloading) center() *process { return r.at[1] }

func (r *reloading) add(role string, ids ...fernmoor.ID) {
	p := &process{dir: r.t.TempDir()}
	if len(ids) > 1 {
		role += fmt.Sprintf("gateways = %q\ncredentials = %q\n", filepath.Join(r.dir, "rows.csv"), filepath.Join(r.dir, "use"))
	} else {
		role += fmt.Sprintf("listen = \"127.0.0.1:0\"\ncredentials = %q\n", filepath.Join(r.dir, "use", ids[0].String()))
	}
	r.roles[p] = role
	r.configure(p, `tag = ["firmware=1"]`)
	r.agents = append(r.agents, p.run(r.t, nil, "agent", "--config", p.path("agent.toml"),
		"--api", "127.0.0.1:0", "--data", p.path("data"), "--log-format", "json", "--allow-faults"))
	for _, id := range ids {
		r.at[id] = p
	}
}

func (r *reloading) configure(p *process, lines string) {
	p.write(r.t, "agent.toml", r.roles[p]+lines+"\n")
}

func (r *reloading) clientOf(p *process) *client.Client {
	c, err := client.New(client.Config{Address: p.API})
	must(r.t, err)
	r.t.Cleanup(c.Close)
	return c
}

func (p *process) logged(text string) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return strings.Count(p.log.String(), text)
}

// reload signals all agents at once, and waits until each has logged an outcome.
func reload(t *testing.T, outcome string, agents ...*process) {
	t.Helper()
	before := map[*process]int{}
	for _, p := range agents {
		before[p] = p.logged(outcome)
		must(t, p.Process.Signal(syscall.SIGHUP))
	}
	for _, p := range agents {
		within(t, 20*time.Second, "logging "+outcome, func() bool { return p.logged(outcome) > before[p] })
	}
}

const reloadTaken, reloadRefused = "reloaded the settings", "cannot reload, so the old settings"

func (r *reloading) excuse(id fernmoor.ID, excused bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.excused[id] = excused
}

func (r *reloading) isExcused(id fernmoor.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.excused[id]
}

// load has some gateways ask for all, and the center watch them, until the test ends. None but the excused may be down, restart or be missed.
func (r *reloading) load(origins ...fernmoor.ID) {
	var clients sync.WaitGroup
	ctx, center := r.t.Context(), r.clientOf(r.center())
	for _, origin := range origins {
		c, random := r.clientOf(r.at[origin]), rand.New(rand.NewPCG(1, uint64(origin)))
		clients.Go(func() {
			asked := 0
			for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
				r.ask(ctx, c, origin, r.ids[random.IntN(len(r.ids))], asked%10 == 0)
				asked++
			}
			r.t.Logf("%v has asked %d times", origin, asked)
		})
	}
	clients.Go(func() {
		for event, err := range center.Watch(ctx, fernmoor.Range{To: ^fernmoor.ID(0)}) {
			if err == nil {
				r.note(event)
			}
		}
	})
	r.t.Cleanup(clients.Wait)
}

func (r *reloading) ask(ctx context.Context, c *client.Client, origin, id fernmoor.ID, listed bool) {
	excused := r.isExcused(id)
	var err error
	if listed {
		var page fernmoor.Page
		page, err = c.Range(ctx, fernmoor.Range{From: id, To: id + 1}, 0)
		if err == nil && !slices.ContainsFunc(page.Gateways, func(p fernmoor.Peer) bool { return p.ID == id }) {
			err = errors.New("it is left out")
		}
		excused = excused || r.isExcused(id+1)
	} else {
		_, err = c.Lookup(ctx, id)
	}
	if err != nil && ctx.Err() == nil && !excused && !r.isExcused(id) {
		r.t.Errorf("%v asked for %v: %v", origin, id, err)
	}
}

func (r *reloading) note(event fernmoor.Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	id := event.Gateway.ID
	before, known := r.told[id]
	restarted := event.Kind == fernmoor.EventUp && known && before.Boot != event.Gateway.Boot
	if (event.Kind == fernmoor.EventDown || restarted) && !r.excused[id] {
		r.t.Errorf("the watch was told %+v", event)
	}
	if event.Kind == fernmoor.EventUp {
		r.told[id] = event.Gateway
	}
}

func (r *reloading) awaitTag(tag string) {
	r.t.Helper()
	within(r.t, 30*time.Second, "the watch's news of "+tag, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		lacksIt := func(m fernmoor.Member) bool { return !m.HasTags(tag) }
		return len(r.told) == len(r.ids) && !slices.ContainsFunc(slices.Collect(maps.Values(r.told)), lacksIt)
	})
}

// install copies some files of each gateway's folder, or one for all, into place.
func (r *reloading) install(pattern string, ids ...fernmoor.ID) {
	for _, id := range ids {
		r.sh(fmt.Sprintf("cp %s use/%v", strings.ReplaceAll(pattern, "ID", id.String()), id))
	}
}

func (r *reloading) allBut(left ...fernmoor.ID) (ids []fernmoor.ID, agents []*process) {
	for _, id := range r.ids {
		if !slices.Contains(left, id) {
			ids, agents = append(ids, id), append(agents, r.at[id])
		}
	}
	return ids, slices.Compact(agents)
}

func (r *reloading) step(pattern string, left ...fernmoor.ID) {
	r.t.Helper()
	ids, agents := r.allBut(left...)
	r.install(pattern, ids...)
	reload(r.t, reloadTaken, agents...)
}

// awaitGuide waits for the next step, and just these obstacles.
func (r *reloading) awaitGuide(next replacement.Step, obstacles ...replacement.Obstacle) {
	r.t.Helper()
	var output []byte
	defer func() { r.t.Logf("the guide says %s", strings.Join(strings.Fields(string(output)), "")) }()
	within(r.t, time.Minute, fmt.Sprint("the guide's word of step ", next, obstacles), func() bool {
		command := program(r.t, nil, "authority", "status", "--json", "--dir", filepath.Join(r.dir, "new"), "--api", r.center().API)
		output, _ = command.Output()
		var report replacement.Report
		ready, code := len(obstacles) == 0, command.ProcessState.ExitCode()
		return json.Unmarshal(output, &report) == nil && report.Next == next && slices.Equal(report.NotReady, obstacles) &&
			report.Ready == ready && code == map[bool]int{true: 0, false: 3}[ready]
	})
}

func (r *reloading) cutOff(one *process) {
	var others []string
	for _, neighbor := range one.status(r.t).Neighbors {
		others = append(others, neighbor.Address.String())
	}
	for _, p := range slices.DeleteFunc(slices.Clone(r.agents), func(p *process) bool { return p == one }) {
		others = append(others, p.Listen)
	}
	blocked, _ := json.Marshal(others)
	one.await(r.t, "PUT /v1/debug/faults", fmt.Sprintf(`{"block_to":%s,"block_from":%[1]s}`, blocked), "ok")
}

func (r *reloading) dropOldFromFolder() { r.sh("sed -i '/END CERTIFICATE/q' new/ca.crt") }

// awaitNewKey waits until all members seal with one that follows the last step.
func (r *reloading) awaitNewKey(old string) {
	center := r.clientOf(r.center())
	within(r.t, 90*time.Second, "the change of the key", func() bool {
		report, err := center.Health(r.t.Context(), fernmoor.Range{To: ^fernmoor.ID(0)}, nil)
		sealsWithOld := func(g fernmoor.Group) bool { return strings.HasPrefix(g.Value, old) }
		return err == nil && !slices.ContainsFunc(report.Keys, sealsWithOld)
	})
}

func (p *process) status(t *testing.T) (status fernmoor.Status) {
	_, body := send(plainClient, p.request(t, "GET /v1/status", ""))
	must(t, json.Unmarshal([]byte(body), &status))
	return status
}

func TestAFleetChangesEveryTagAndItsAuthorityUnderLoad(t *testing.T) {
	r := newReloading(t)
	r.load(1, 3, firstRow, theLeaf)
	r.awaitTag("firmware=1")
	for _, p := range r.agents {
		r.configure(p, `tag = ["firmware=2"]`)
	}
	reload(t, reloadTaken, r.agents...)
	r.awaitTag("firmware=2")
	r.center().says(t, "status 0/0 --by firmware", 0, `(?m)^9 +firmware=2$`)
	r.center().says(t, "find firmware=2", 0, theLeaf.String())
	r.center().await(t, "GET /v1/health/tags?prefix=0/0&by=firmware", "", `"values":[{"value":"2","count":9}]`)

	r.expect(0, "authority status", "authority init --dir new --replaces old")
	r.awaitGuide(replacement.Trust)
	r.step("new/ca.crt")
	r.awaitGuide(replacement.TakeOver)
	r.expect(0, "", "revoke --renew --authority new --api %s", r.center().API)
	r.awaitGuide(replacement.Enroll)
	replaced := [...]string{r.at[2].status(t).Serial, r.at[theLeaf].status(t).Serial}
	r.expect(0, "", "enroll --authority new --inventory all.csv --out fresh")
	r.step("fresh/ID/*")
	r.awaitGuide(replacement.Drop)
	leaf := r.at[theLeaf].status(t)
	r.center().says(t, "status 0/0", 0, fmt.Sprintf(`(?s)9 +issuer %s.*%v +%[1]s +%[3]s +%s`, leaf.Issuer, theLeaf, leaf.Serial, leaf.Settings))
	key := r.center().status(t).Keys[0]
	r.dropOldFromFolder()
	r.step("new/ca.crt")
	r.awaitGuide(replacement.None)
	r.expect(0, "revoked: 2", "revoke 2 %v --serial %s --serial %s --authority new --api %s", theLeaf, replaced[0], replaced[1], r.center().API)
	r.awaitNewKey(key)
	for _, event := range r.center().history(t) {
		if event.Kind == fernmoor.EventDown {
			t.Errorf("the history has %+v", event)
		}
	}
}

func TestALeafTakesNoStepAheadOfItsHosts(t *testing.T) {
	r := newReloading(t)
	r.load(1, theLeaf)
	leaf := r.at[theLeaf]
	tooEarly := func(pattern, why string) {
		r.install(pattern, theLeaf)
		reload(t, reloadRefused, leaf)
		leaf.says(t, "status", 0, "cannot reload .*"+why)
	}
	r.expect(0, "", "authority init --dir new --replaces old")
	r.expect(0, "", "enroll --authority new --inventory all.csv --out fresh")
	tooEarly("fresh/ID/*", "hosts do not trust")
	r.step("new/ca.crt", theLeaf)
	reload(t, reloadTaken, leaf)
	r.expect(0, "", "revoke --renew --authority new --api %s", r.center().API)

	r.dropOldFromFolder()
	tooEarly("new/ca.crt", "lacks the authority of this leaf's hosts")
	r.step("fresh/ID/*", theLeaf)
	reload(t, reloadTaken, leaf)
	r.step("new/ca.crt")
	r.awaitGuide(replacement.None)
}

func TestAnAuthorityIsReplacedThroughFaults(t *testing.T) {
	r := newReloading(t)
	r.load(1, firstRow, theLeaf)
	r.awaitTag("firmware=1")
	r.expect(0, "", "authority init --dir new --replaces old")
	notReady := func(id fernmoor.ID, why replacement.Reason) replacement.Obstacle {
		return replacement.Obstacle{ID: id, Reason: why}
	}

	t.Log("one is off during step 2, and the leaf's file is half written")
	r.excuse(2, true)
	off := r.at[2]
	must(t, off.Process.Kill())
	_ = off.Wait()
	r.step("new/ca.crt", 2, theLeaf)
	r.sh(fmt.Sprintf("head -c 700 new/ca.crt > use/%v/ca.crt", theLeaf))
	reload(t, reloadRefused, r.at[theLeaf])
	r.awaitGuide(replacement.TakeOver, notReady(2, replacement.NoAnswer), notReady(theLeaf, replacement.BadFile))
	r.install("new/ca.crt", theLeaf)
	reload(t, reloadTaken, r.at[theLeaf])

	t.Log("it returns, and is reloaded while it joins")
	r.at[2] = (&process{dir: off.dir}).run(t, nil, append(off.Args[1:], "--listen", off.Listen)...)
	r.install("new/ca.crt", 2)
	reload(t, reloadTaken, r.at[2])
	r.awaitGuide(replacement.TakeOver)
	r.center().awaitDark(t, "0")
	r.excuse(2, false)
	r.expect(0, "", "revoke --renew --authority new --api %s", r.center().API)

	t.Log("one takes step 4 while it is cut off, and another is skipped")
	r.excuse(3, true)
	r.cutOff(r.at[3])
	r.expect(0, "", "enroll --authority new --inventory all.csv --out fresh")
	r.step("fresh/ID/*", 4)
	r.awaitGuide(replacement.Drop, notReady(3, replacement.NoAnswer), notReady(4, replacement.OldCertificate))
	r.at[3].await(t, "PUT /v1/debug/faults", "{}", "ok")

	t.Log("the one that was skipped gets the file of step 5, with which it could not start")
	key := r.center().status(t).Keys[0]
	r.dropOldFromFolder()
	r.install("new/ca.crt", 4)
	r.awaitGuide(replacement.Drop, notReady(4, replacement.BadFile))
	r.at[4].says(t, "status", 0, `cannot reload .*no trusted authority`)
	r.install("fresh/ID/*", 4)
	reload(t, reloadTaken, r.at[4])
	r.awaitGuide(replacement.Drop)
	r.center().awaitDark(t, "0")
	r.excuse(3, false)
	r.step("new/ca.crt")
	r.awaitGuide(replacement.None)
	r.awaitNewKey(key)

	t.Log("a restart finds all that the reloads have left on the disk")
	r.excuse(4, true)
	r.restart(slices.Index(r.agents, r.at[4]))
	r.awaitGuide(replacement.None)
}
