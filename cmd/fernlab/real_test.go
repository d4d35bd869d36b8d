package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
)

const everyFault = "testdata/every-fault"

// TestRealRuns starts all its cases at once, whatever the number of cores: they mostly wait.
func TestRealRuns(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("real runs take their scenario's time, and need Linux")
	}
	p := buildPrograms(t)
	var cases sync.WaitGroup
	// This one's agents must be up by an agreed time, and would yield to the compilers of the others.
	launching, launched := context.WithCancel(t.Context())
	cases.Go(func() {
		defer launched()
		t.Run("machines lost and back", func(t *testing.T) { testMachines(t, p, launched) })
	})
	<-launching.Done()
	for name, test := range map[string]func(*testing.T){
		"every fault on agents":     func(t *testing.T) { testEveryFault(t, p) },
		"every fault in workers":    func(t *testing.T) { testEveryFault(t, p, "--per-process", "5") },
		"the full-size script":      func(t *testing.T) { testFullSizeScript(t, p) },
		"a later build and back":    func(t *testing.T) { testRollout(t, p) },
		"from 0.6.1 and back":       func(t *testing.T) { testUpgrade(t, p) },
		"a client with two agents":  func(t *testing.T) { testFailover(t, p) },
		"what agents cost":          func(t *testing.T) { testCost(t, p) },
		"what a center bears":       func(t *testing.T) { testCenter(t, p) },
		"how long clients wait":     func(t *testing.T) { testWaits(t, p) },
		"an agent crashes":          func(t *testing.T) { testCrashIsReported(t, p) },
		"a fleet with leaves":       func(t *testing.T) { testUpWithLeaves(t, p) },
		"killing the lab ends them": func(t *testing.T) { testNothingOutlivesTheLab(t, p) },
	} {
		cases.Go(func() { t.Run(name, test) })
	}
	cases.Wait()
}

func testEveryFault(t *testing.T, p programs, flags ...string) {
	out := t.TempDir()
	p.start(t, append([]string{"run", everyFault, "--out", out}, flags...)...).succeed(t)
	if r := readReport(t, out); !r.OK || len(r.Notes) > 0 || r.Lookups.Count != 16 || r.Ranges.Count != 1 || r.Peak.DatagramsPerRound == 0 {
		t.Errorf("not all was recorded, or not all held:\n%s", r.Summary())
	}
	const silenceEnds = 10 * time.Second
	found := 0
	for _, request := range readRequests(t, out) {
		for _, attempt := range request.Attempts {
			early := attempt.Answered < silenceEnds
			if request.Tag == "silenced" && early && attempt.Outcome == record.Found {
				t.Errorf("%s was found at %v, while paused, cut off or deaf", request.Range.From, attempt.Answered)
			}
			if request.Tag == "frozen" && early {
				t.Errorf("a paused gateway answered at %v", attempt.Answered)
			}
			if request.Tag == "after" && attempt.Outcome == record.Found {
				found++ // The checker has seen to the address.
			}
		}
	}
	if found == 0 {
		t.Error("nobody was found after the faults")
	}
	if left, _ := filepath.Glob(filepath.Join(out, "*data*")); len(left) > 0 {
		t.Errorf("the run left %v behind", left)
	}
}

// testMachines has three machines. One loses power and plays again, and one's record is then lost.
func testMachines(t *testing.T, p programs, launched func()) {
	site, claim, err := layout.ClaimLoopback()
	if err != nil {
		t.Fatal(err)
	}
	defer claim.Close()
	first := site.Block.Addr().Next()
	hosts := []string{first.String(), first.Next().String(), first.Next().Next().String()}
	dir, start := t.TempDir(), time.Now().Add(3*time.Second)
	keyFile := writeFile(t, dir, "key", fernmoor.FormatKey(fernmoor.NewKey()))
	records := func(machine int) string { return filepath.Join(dir, "records", hosts[machine]) }
	play := func(machine int, flags ...string) *running {
		return p.start(t, append([]string{
			"play", everyFault, "--hosts", strings.Join(hosts, ","), "--host", hosts[machine],
			"--start", start.Format(time.RFC3339Nano), "--key-file", keyFile, "--out", records(machine),
		}, flags...)...)
	}
	machines := []*running{play(0), play(1, "--per-process", "2"), play(2)}
	time.Sleep(time.Until(start))
	launched()
	await(t, "the last machine has recorded a while", func() bool {
		parts, err := record.Open(records(2))
		return err == nil && parts[0].Until > 2*time.Second
	})
	before := time.Now()
	machines[2].kill(t)
	// Its agents end one by one, and any that is left would keep its successor from the port.
	const addressSlots = 16
	for slot := range addressSlots {
		awaitClosed(t, fmt.Sprintf("%s:%d", hosts[2], layout.DefaultBasePort+slot))
	}
	outside := writeFile(t, dir, "outside.jsonl", fmt.Sprintf(`{"at": %q, "op": "stop", "hosts": [%q], "uncertainty_ms": %d}`,
		before.Format(time.RFC3339Nano), hosts[2], time.Since(before).Milliseconds()+100))
	machines[2] = play(2)
	for _, machine := range machines {
		machine.succeed(t)
	}

	out := filepath.Join(dir, "report")
	merge := []string{"merge", everyFault, "--out", out, records(0), records(2)}
	if code, output := executeForTest(t, merge...); code != exitBadInput || !strings.Contains(output, "declare that stop") {
		t.Errorf("with the stop undeclared: exit %d\n%s", code, output)
	}
	merge = append(merge, "--outside", outside)
	if code, output := executeForTest(t, append(merge, records(1))...); code != 0 || readReport(t, out).Lookups.Count != 16 {
		t.Errorf("with all records: exit %d\n%s", code, output)
	}
	code, output := executeForTest(t, merge...)
	if code != 0 || !slices.ContainsFunc(readReport(t, out).Notes, func(note string) bool { return strings.Contains(note, "in no record") }) {
		t.Errorf("with a record lost: exit %d\n%s", code, output)
	}
}

// testCrashIsReported kills one of the lab's own agents behind its back.
func testCrashIsReported(t *testing.T, p programs) {
	dir, out := t.TempDir(), t.TempDir()
	writeFile(t, dir, "manifest.json", `{"length_s": 4, "addr_slots": 3, "links": {"plain": {}}}`)
	writeFile(t, dir, "fleet.csv", "id,district,feeder,prefix_bits,link,addr,at_start\n"+
		"1,a,0,32,plain,0,up\n2,a,0,32,plain,1,up\n3,a,0,32,plain,2,up\n")
	writeFile(t, dir, "faults.jsonl", "")
	writeFile(t, dir, "trace.csv", "t_ms,origin,op,lo,hi,tag\n")
	lab := p.start(t, "run", dir, "--out", out)
	await(t, "the run has begun", func() bool { return strings.Contains(lab.output.String(), "playing") })
	if err := syscall.Kill(childOf(t, lab.Process.Pid), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	_ = lab.Wait() // The exit code is looked at next.
	r := readReport(t, out)
	if lab.ProcessState.ExitCode() != exitBroken || r.OK || r.ViolationCounts[report.Crashed] != 1 || len(r.Timeline) == 0 {
		t.Errorf("exit %d\n%s", lab.ProcessState.ExitCode(), lab.output.String())
	}
}

func childOf(t *testing.T, parent int) int {
	t.Helper()
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))
	for _, list := range lists {
		var child int
		if content, err := os.ReadFile(list); err == nil {
			if _, err := fmt.Sscan(string(content), &child); err == nil {
				return child
			}
		}
	}
	t.Skip("this kernel does not list a process's children")
	return 0
}

func testNothingOutlivesTheLab(t *testing.T, p programs) {
	lab := p.start(t, "up", "--gateways", "3")
	await(t, "the fleet is up", func() bool { return strings.Contains(lab.output.String(), "Ctrl-C") })
	api := regexp.MustCompile(`--api (\S+)`).FindStringSubmatch(lab.output.String())[1]
	connection, err := net.Dial("tcp", api)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	lab.kill(t)
	awaitClosed(t, api)
}

// The first leaf is behind NAT, and the second on a private APN.
func testUpWithLeaves(t *testing.T, p programs) {
	lab := p.start(t, "up", "--gateways", "3", "--leaves", "2")
	defer lab.kill(t)
	for began := time.Now(); !strings.Contains(lab.output.String(), "Ctrl-C"); time.Sleep(time.Second) {
		if time.Since(began) > 3*time.Minute {
			t.Fatal("the leaves have not joined")
		}
	}
	args := regexp.MustCompile(`range \S+ --api \S+`).FindString(lab.output.String())
	output, err := exec.Command(filepath.Join(string(p), "fernmoor"), strings.Fields(args+" --json")...).Output()
	if err != nil || !regexp.MustCompile(`"translated":\["\w+"\],"leaves":\["\w+","\w+"\]`).Match(output) {
		t.Errorf("%s gives %v and %s", args, err, output)
	}
}

func awaitClosed(t *testing.T, api string) {
	t.Helper()
	await(t, "the agent at "+api+" is gone", func() bool {
		connection, err := net.Dial("tcp", api)
		return err != nil || connection.Close() != nil
	})
}

func writeFile(t *testing.T, dir, name, content string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func testRollout(t *testing.T, p programs) {
	next := filepath.Join(t.TempDir(), "next")
	if output, err := exec.Command("../../scripts/build-next.sh", next).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	rehearsal := p.start(t, "rollout", "--next", next, "--gateways", "24", "--at-once", "4", "--rest", "1s", "--out", t.TempDir())
	rehearsal.succeed(t)
	if !regexp.MustCompile(`(?m)^The next build rolls out .* [1-9]\d*$`).MatchString(rehearsal.output.String()) {
		t.Errorf("the builds exchanged nothing new:\n%s", rehearsal.output.String())
	}
}

func testFailover(t *testing.T, p programs) {
	p.start(t, "failover", "--brief", "--gateways", "25", "--rest", "2s", "--out", t.TempDir()).succeed(t)
}

func testUpgrade(t *testing.T, p programs) {
	const release = "b19cef47"
	if exec.Command("git", "cat-file", "-e", release).Run() != nil {
		t.Skip("this copy lacks the history")
	}
	dir := t.TempDir()
	script := `git -C ../.. archive "$1" | tar -x -C "$2" && cd "$2" && CGO_ENABLED=0 go build -trimpath -buildvcs=false -o old ./cmd/fernmoor`
	if output, err := exec.Command("sh", "-c", script, "sh", release, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	p.start(t, "rollout", "--previous", filepath.Join(dir, "old"), "--gateways", "12", "--at-once", "4", "--rest", "0s", "--out", t.TempDir()).succeed(t)
}
