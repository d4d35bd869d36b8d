//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// agent is the process behind a life.
type agent struct {
	*life
	index, slot int
	api         string
	cmd         *exec.Cmd
	listening   bool
	older       bool // It knows no leaves in a fleet that has some, so no client may ask it.
	// asked joins the record when the run is over. One list for all agents grows to 50 MB, and copying
	// that as it grew stopped the router for up to 0.4 s.
	asked []request
}

// fleet starts, stops and hurts agents, and keeps the record.
type fleet struct {
	clock
	program, other, dir string
	certified           bool
	router              *router
	fail                context.CancelCauseFunc
	watched             map[id][]idRange
	watches             sync.WaitGroup
	calm                atomic.Bool // The last fault is over.
	idle                atomic.Bool // The load rests.
	idleTime            time.Duration
	fieldTerms          map[id]leafTerms

	mu      sync.Mutex // Guards all below, and the agents and lives in it.
	rec     *record
	agents  []*agent
	running map[id]*agent
	centers []id // They start with a standing picture of the whole fleet.
	touched []id // Gateways in the order in which something happened to them.
}

func (f *fleet) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

// must abandons the check over a failure of its own, as opposed to one of the product.
func (f *fleet) must(err error) {
	if err != nil {
		f.fail(err)
	}
}

func (f *fleet) saw(promise, format string, args ...any) {
	f.locked(func() { f.rec.Seen = append(f.rec.Seen, violation{promise, f.now(), fmt.Sprintf(format, args...)}) })
}

func (f *fleet) count(fault string, victim id) {
	f.locked(func() { f.rec.Faults[fault]++; f.touched = append(f.touched, victim) })
}

func (f *fleet) agent(i id) (a *agent) {
	f.locked(func() { a = f.running[i] })
	return a
}

// listener returns a gateway's agent if its API is up.
func (f *fleet) listener(i id) (a *agent) {
	f.locked(func() {
		if running := f.running[i]; running != nil && running.listening && !running.older {
			a = running
		}
	})
	return a
}

func (f *fleet) keyFile() string { return filepath.Join(f.dir, "fleet.key") }

// programOf gives half of the gateways the other build, if there is one. The last of their bits decides, which SKIP+ never looks at.
func (f *fleet) programOf(i id) string {
	if f.other != "" && bitsOf(i)&1 == 1 {
		return f.other
	}
	return f.program
}

// start runs an agent at a lower priority than this process, which is its network and its clients.
func (f *fleet) start(i id, slot int, disk string, seedSlots ...int) {
	f.must(f.prepareDisk(i, disk))
	a := f.newLife(i, slot, disk)
	program, role := f.programOf(i), f.roleOf(i)
	if role != nil {
		program = f.program
	}
	f.locked(func() {
		if slices.Contains(f.centers, i) {
			program, role = f.program, []string{"--picture", "0/0"}
		}
		a.older = program != f.program && len(f.fieldTerms) > 0
	})
	a.cmd = exec.Command("nice", "-n", "15", program, "agent", "--listen", slotAddress(slot), "--api", a.api,
		"--data", f.dataDir(i), "--allow-faults")
	a.cmd.Args = slices.Concat(a.cmd.Args, f.identity(i), role)
	for _, seed := range seedSlots {
		if !a.isLeaf() {
			a.cmd.Args = append(a.cmd.Args, "--seed", slotAddress(seed))
		}
	}
	if err := f.launch(a.cmd, i.String()); err != nil {
		f.fail(err)
		return
	}
	f.admit(a)
}

// launch starts a process with a log of that name.
func (f *fleet) launch(cmd *exec.Cmd, name string) error {
	log, err := os.OpenFile(filepath.Join(f.dir, "logs", name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stderr = log
	return cmd.Start()
}

func (f *fleet) newLife(i id, slot int, disk string) *agent {
	a := &agent{slot: slot, life: &life{
		pointer: pointer{i, slotAddress(slot)}, Disk: disk, Exists: span{f.now(), never}, Serves: span{never, never},
		leafTerms: f.fieldTerms[i],
	}}
	if a.Network == behindNAT {
		a.Address = ""
	}
	f.router.radios[slot].leaf.Store(a.isLeaf())
	f.router.radios[slot].wired.Store(isHost(i))
	f.locked(func() {
		a.index = len(f.agents)
		a.api = fmt.Sprintf("127.1.%d.%d:7471", a.index>>8, a.index&0xff)
		f.agents, f.rec.Lives = append(f.agents, a), append(f.rec.Lives, a.life)
	})
	return a
}

func (f *fleet) admit(a *agent) {
	f.locked(func() { f.running[a.ID] = a })
	go f.awaitAcknowledgement(a)
}

func (f *fleet) awaitAcknowledgement(a *agent) {
	for waiting := true; waiting; time.Sleep(100 * time.Millisecond) {
		asked := f.now()
		got, err := call(http.MethodGet, a.api, "/readyz", nil, nil)
		f.locked(func() {
			if ranges := f.watched[a.ID]; err == nil && !a.listening && ranges != nil && !a.older && a.Serves.To == never {
				f.watches.Go(func() { f.follow(a, ranges) })
			}
			a.listening = a.listening || err == nil
			waiting = a.Serves.To == never && got.code != http.StatusOK
			switch got.code {
			case http.StatusOK:
				a.Serves.From, f.touched = f.now(), append(f.touched, a.ID)
			case http.StatusServiceUnavailable:
				if a.Serves.To == never {
					a.UnjoinedAt = asked
				}
			}
		})
	}
}

// A last gasp has gaspTime for its goodbyes. If the power holds, the gateway joins again after gaspPause.
const (
	gaspTime  = 100 * time.Millisecond
	gaspPause = 5 * time.Second
)

// dismiss records that an agent is about to get a signal.
func (f *fleet) dismiss(i id, signal syscall.Signal) *agent {
	a, goodbye := f.agent(i), map[syscall.Signal]string{syscall.SIGTERM: left, syscall.SIGPWR: power}[signal]
	f.locked(func() { a.Serves.To, a.Goodbye = f.now(), goodbye; delete(f.running, i) })
	return a
}

// outliveGasp warns of a power cut that does not come.
func (f *fleet) outliveGasp(i id) {
	f.count("last gasp, but no power cut", i)
	before := f.dismiss(i, syscall.SIGPWR)
	f.must(before.cmd.Process.Signal(syscall.SIGPWR))
	time.Sleep(gaspPause - gaspTime)
	f.locked(func() { before.Exists.To = f.now() })
	a := f.newLife(i, before.slot, keptDisk)
	a.api, a.cmd = before.api, before.cmd
	f.admit(a)
}

func (f *fleet) stop(i id, signal syscall.Signal) {
	a := f.dismiss(i, signal)
	f.end(a.cmd, i.String(), signal)
	f.locked(func() { a.Exists.To = f.now() })
}

// end ends a process with SIGKILL or SIGTERM, or with SIGPWR and then SIGKILL.
func (f *fleet) end(cmd *exec.Cmd, name string, signal syscall.Signal) {
	f.must(cmd.Process.Signal(signal))
	if signal == syscall.SIGPWR {
		time.Sleep(gaspTime)
		signal = syscall.SIGKILL
		_ = cmd.Process.Kill() // If it has ended by itself, that shows below.
	}
	hung := time.AfterFunc(10*time.Second, func() { _ = cmd.Process.Kill() }) // It may have ended meanwhile.
	err := cmd.Wait()
	hung.Stop()

	exit, failed := errors.AsType[*exec.ExitError](err)
	if killed := failed && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL; killed != (signal == syscall.SIGKILL) || failed && !killed {
		f.saw("API", "%s was sent the signal %q, but ended with: %v", name, signal, cmd.ProcessState)
	}
}

// hurt pauses a gateway, or cuts or spoils its link, for a while.
func (f *fleet) hurt(i id, kind string, length time.Duration) {
	a := f.agent(i)
	f.impose(a, kind, length, func(on bool) {
		radio := &f.router.radios[a.slot]
		bothWays := slices.Contains([]string{severed, fade, leafFade, carrierOut}, kind)
		radio.mute.Store(on && (kind == mute || bothWays))
		radio.deaf.Store(on && (kind == deaf || bothWays))
		radio.slow.Store(on && kind == slow)
		radio.slowest.Store(on && kind == slowest)
		radio.lossy.Store(on && kind == lossy)
		radio.lossiest.Store(on && kind == lossiest)
		if kind == paused {
			f.freeze(a, on)
		}
	})
}

// freeze waits for a pause to take hold, since the signal reaches a process's threads one by one.
func (f *fleet) freeze(a *agent, on bool) {
	f.must(a.cmd.Process.Signal(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[on]))
	if on {
		f.must(unix.Waitid(unix.P_PID, a.cmd.Process.Pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil))
	}
}

// impose counts an outage, and aims the load at its start and its end.
func (f *fleet) impose(a *agent, kind string, length time.Duration, set func(on bool)) {
	f.count(kind, a.ID)
	f.endure(a, kind, length, set)
	f.locked(func() { f.touched = append(f.touched, a.ID) })
}

// endure keeps an outage up for a while, and records it.
func (f *fleet) endure(a *agent, kind string, length time.Duration, set func(on bool)) {
	o := outage{Kind: kind}
	o.Maybe.From = f.now()
	set(true)
	o.Surely.From = f.now()
	f.sleepUntil(o.Maybe.From + length)
	o.Surely.To = f.now()
	set(false)
	o.Maybe.To = f.now()
	f.locked(func() { a.Outages = append(a.Outages, o) })
}

// live returns the running agents in order of id.
func (f *fleet) live() (agents []*agent) {
	f.locked(func() {
		agents = slices.DeleteFunc(slices.Clone(f.agents), func(a *agent) bool { return f.running[a.ID] != a })
	})
	slices.SortFunc(agents, func(a, b *agent) int { return cmp.Compare(a.ID, b.ID) })
	return agents
}

// members returns those of them that are no leaves.
func (f *fleet) members() []*agent { return slices.DeleteFunc(f.live(), (*agent).isLeaf) }

// each runs do for all items, 32 at a time.
func each[T any](items []T, do func(int, T)) {
	var group errgroup.Group
	group.SetLimit(32)
	for i, item := range items {
		group.Go(func() error { do(i, item); return nil })
	}
	_ = group.Wait() // Nothing returns an error.
}
