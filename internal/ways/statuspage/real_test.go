package statuspage_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/cli"
)

// asProgram makes the test binary behave as the fernmoor program.
const asProgram = "RUN_AS_FERNMOOR"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	// These tests mostly wait, so more of them can run at once than a small machine has cores.
	_ = flag.Set("test.parallel", strconv.Itoa(max(4, runtime.GOMAXPROCS(0))))
	os.Exit(m.Run())
}

// grid is an agent's process at a control center, and two /16 districts of two /32 feeders of three gateways.
type grid struct {
	t        *testing.T
	feeders  [4][]*node.Node
	dir, api string
	// flags are further ones for the agent.
	flags   []string
	process *exec.Cmd
}

func startGrid(t *testing.T, flags ...string) *grid {
	t.Parallel()
	g := &grid{t: t, dir: t.TempDir(), api: nodetest.LastingAddress(), flags: flags}
	var all []*node.Node
	for i := range 12 {
		config := node.Config{ID: fernmoor.ID((1+i/6)<<48 | (1+i/3%2)<<32 | (1 + i%3)), Seeds: nodetest.Seeds(all[:min(i, 1)]...)}
		config.DataDir = t.TempDir() // A retirement needs another disk.
		config.Profile.Name = fmt.Sprintf("%s R%d", []string{"Ashgrove", "Bracken", "Coldwater", "Dunmore"}[i/3], 1+i%3)
		all = append(all, nodetest.Start(t, config))
		g.feeders[i/3] = append(g.feeders[i/3], all[i])
	}
	nodetest.AwaitStable(t, all)
	g.must(os.WriteFile(filepath.Join(g.dir, "key"), []byte(fernmoor.FormatKey(nodetest.Key(t))), 0o600))
	g.startAgent()
	return g
}

func (g *grid) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *grid) program(args ...string) *exec.Cmd {
	command := exec.CommandContext(g.t.Context(), os.Args[0], append(args, "--api", g.api)...)
	command.Env = []string{asProgram + "=1"}
	return command
}

func (g *grid) startAgent() {
	process := g.program("agent", "--id", "0001000100000009", "--listen", "127.0.0.1:0", "--seed", g.feeders[0][0].Address().String(),
		"--data", filepath.Join(g.dir, "data"), "--key-file", filepath.Join(g.dir, "key"))
	process.Args = append(process.Args, g.flags...)
	log := new(bytes.Buffer)
	process.Stderr = log
	g.must(process.Start())
	g.process = process
	g.t.Cleanup(func() {
		if _ = process.Wait(); g.t.Failed() {
			g.t.Logf("the agent ended with %s, and logged:\n%s", process.ProcessState, log)
		}
	})
	nodetest.Eventually(g.t, "the agent is ready", func() bool {
		request, err := http.NewRequestWithContext(g.t.Context(), http.MethodGet, "http://"+g.api+"/readyz", nil)
		g.must(err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func (g *grid) killAgent() {
	g.must(g.process.Process.Kill())
	_ = g.process.Wait()
}

func (g *grid) open(fragment string) phone {
	p := openPhone(g.t, "")
	p.do(chromedp.Navigate("http://" + g.api + "/" + fragment))
	return p
}

// goBack waits until the earlier page is there. Questions to a tab fail while it changes pages.
func (p phone) goBack() {
	p.t.Helper()
	left, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](`setTimeout(() => history.back()), location.href`))
	if err != nil {
		p.t.Fatal(err)
	}
	nodetest.Eventually(p.t, "the tab has gone back", func() bool {
		at, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](`document.readyState === "complete" ? location.href : ""`))
		return err == nil && at != "" && at != left
	})
}

// neverClear fails the test if any page of this tab, from now on, says for a moment that all is well.
func (p phone) neverClear() {
	p.onEachPage(`new MutationObserver(() => { if (document.querySelector(".headline.good")) sessionStorage.wasClear = "seen"; })
		.observe(document, {subtree: true, childList: true, attributes: true})`)
	p.t.Cleanup(func() { p.await(`!sessionStorage.wasClear`) })
}

func TestThePictureOutlivesBackAReloadAndARestart(t *testing.T) {
	g := startGrid(t)
	p := g.open("")
	p.click("#to-picture")
	for _, want := range []string{"No gateway is dark", "13 of 13 reachable", "Watching since", "District 0002"} {
		p.sees("real-clear", "result", want)
	}

	// The feeder dies while no page is open.
	p.do(chromedp.Navigate("about:blank"))
	g.witnessCrash(2, func() {
		nodetest.Eventually(t, "the file has three dark", func() bool { return g.stored(" dark ") == 3 })
	})
	p.goBack()
	p.sees("real-back", "result", "0002 0001 Coldwater")
	p.neverClear()
	witnessed := p.text(".feeders small")
	p.do(chromedp.Reload())
	p.sees("real-reload", "result", witnessed)
	p.sees("real-reload", "result", "The last went at")
	p.await(`window.up = new Set(), new EventSource("v1/watch?prefix=0/0").onmessage = ({data}) => {
		const {event, gateway} = JSON.parse(data);
		if (event === "reset") up.clear();
		if (gateway) event === "down" ? up.delete(gateway.id) : up.add(gateway.id);
		window.synced = event === "synced" ? up.size : window.synced;
	}`)
	p.await(`window.synced === 10`)

	g.killAgent()
	p.sees("real-no-contact", "result", "No contact")
	p.await("!" + green)
	g.must(g.feeders[3][1].Close())
	g.startAgent()
	firstSeen := strings.Replace(witnessed, "The last went", "Went silent", 1) + ". It may have run unseen since"
	feederRow := witnessed + ", or ran unseen until as late as"
	for _, want := range []string{"4 gateways dark", "Not watched from", "It went between", feederRow, firstSeen} {
		p.sees("real-restart", "result", want)
	}
	p.await(`window.synced === 9`)
	listed, err := g.program("outage", "0002000000000000/16").CombinedOutput()
	if want := `(?s)Coldwater R1  \(silent between [^\n]*first seen dark .*Dunmore R2  \(silent between .*\n4 dark. Watching since`; err != nil || !regexp.MustCompile(want).Match(listed) {
		t.Errorf("the command gave %v:\n%s", err, listed)
	}
	p.click(".cell.warn")
	p.sees("real-feeder", "result", "Went silent between")
	p.goBack()
	p.sees("real-restart", "result", "4 gateways dark")

	g.killAgent()
	g.must(os.Truncate(filepath.Join(g.dir, "data", "outage"), 30))
	g.startAgent()
	for _, want := range []string{"record was lost", "Watching since", "4 gateways dark", "Went silent before"} {
		p.sees("real-torn", "result", want)
	}
	p.await("!" + green)
	command := g.program("outage", "0/0")
	if listed, _ = command.CombinedOutput(); command.ProcessState.ExitCode() != 3 || !bytes.Contains(listed, []byte("record was lost")) {
		t.Errorf("with a torn file, the command gave %s:\n%s", command.ProcessState, listed)
	}
}

func (g *grid) stored(text string) int {
	content, _ := os.ReadFile(filepath.Join(g.dir, "data", "outage"))
	return bytes.Count(content, []byte(text))
}

func TestAFeedersListOutlivesARestartBesideSixPictures(t *testing.T) {
	g := startGrid(t)
	p := g.open("#0002000200000000/32")
	p.sees("real-list", "result-age", "updates by itself")
	p.await(`window.pictures = [1, 2, 3, 4, 5, 6].map((n) => open("/#watch 0/" + n, "_blank", "popup")), true`)
	// On a busy test machine the agent rightly warns that it is short of CPU. No other trouble is allowed.
	// Nor need all be up to date at one instant there, so each is counted once it has been.
	const allLive = `pictures.filter(({document: page}) => page.querySelector(".tag")?.innerText === "Up to date" && (page.querySelector("#health.good") ||
		page.querySelector("#health.warn") && page.querySelector("#troubles > :only-child")?.textContent.includes("short_of_cpu")))
		.reduce((seen, picture) => seen.add(picture), window.wereLive ??= new Set()).size === pictures.length`
	p.await(allLive)

	g.feeders[3][0].LastGasp()
	g.must(g.feeders[3][0].Kill())
	p.sees("real-power", "result", "Lost power at")
	nodetest.Eventually(t, "the file has it", func() bool { return g.stored(" power ") == 1 })
	g.killAgent()
	p.sees("real-unasked", "outage", "does not answer")
	p.await(`wereLive.clear(), pictures.every(({document: page}) => page.querySelector(".tag")?.innerText !== "Up to date")`)
	g.startAgent()
	p.sees("real-list", "result-age", "updates by itself")
	p.await(allLive + ` && !document.getElementById("result-problem").innerText && !document.getElementById("outage").innerText`)
	p.sees("real-power", "result", "Lost power at")

	p.enter("#query", "00020002 00000001")
	p.sees("real-dark-id", "result", "Lost power at")
	p.click("[data-change]")
	p.click("#change-confirm")
	p.sees("real-no-token", "change-problem", "run 'fernmoor outage'")
	if output, err := g.program("outage", "--retire", "0002000200000001").CombinedOutput(); err != nil {
		t.Fatalf("the command gave %v: %s", err, output)
	}
	p.await(`pictures[0].document.querySelector(".headline.good")`)
}

// awaitMetric waits for a line of the agent's metrics.
func (g *grid) awaitMetric(line string) {
	g.t.Helper()
	nodetest.Eventually(g.t, line, func() bool {
		response, err := http.Get("http://" + g.api + "/metrics")
		g.must(err)
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return bytes.Contains(text, []byte("\n"+line+"\n"))
	})
}
