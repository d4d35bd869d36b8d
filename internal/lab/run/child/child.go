// Package child starts processes that cannot outlive the lab, and reads what they cost.
package child

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Process is a running child.
type Process struct {
	*os.Process

	exited chan struct{}
	err    error
}

// forks bounds the starts under way. Each holds one of Go's processors until the
// child has called exec, so a thousand at once would stall the lab's clients for seconds.
var forks = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// Start starts command in a process group of its own, so that an interrupt at
// the terminal reaches the lab alone, which then stops its children in order.
func Start(command *exec.Cmd) (*Process, error) {
	command.SysProcAttr = attributes()
	forks <- struct{}{}
	err := command.Start()
	<-forks
	if err != nil {
		return nil, err
	}
	p := &Process{Process: command.Process, exited: make(chan struct{})}
	go func() {
		p.err = command.Wait()
		close(p.exited)
	}()
	return p, nil
}

// Yield lowers the child's priority below the lab's. The lab holds the
// stopwatch: if it had to queue behind a thousand busy children, its own delays
// would go on record as theirs.
func (p *Process) Yield() {
	const niceness = 10
	_ = syscall.Setpriority(syscall.PRIO_PGRP, p.Pid, niceness) // It fails only if the child is gone, or nicer already.
}

// Exited returns a channel that is closed once the process is gone.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Wait waits until the process is gone, and returns an error unless it exited with 0.
func (p *Process) Wait() error {
	<-p.exited
	return p.err
}

// Cost is what a process has used so far.
type Cost struct {
	CPU           time.Duration
	ResidentBytes int
}

// CostOf reads the cost of a running process.
func CostOf(pid int) (Cost, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Cost{}, err
	}
	stat, err := process.Stat()
	return Cost{CPU: time.Duration(stat.CPUTime() * float64(time.Second)), ResidentBytes: stat.ResidentMemory()}, err
}

// MostGateways returns how many gateways one process can look after, if each takes filesEach open files.
func MostGateways(filesEach int) (int, error) {
	const otherFiles = 100
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("cannot read the limit on open files: %w", err)
	}
	return (int(min(limit.Cur, 1<<30)) - otherFiles) / filesEach, nil
}
