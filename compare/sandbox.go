package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"syscall"
	"time"

	"fernmoor.example/fernmoor/compare/systems"
	"fernmoor.example/fernmoor/compare/trial"
)

const (
	// sandboxVariable marks the process inside the namespace, and names its scratch folder.
	sandboxVariable = "FERNMOOR_COMPARE_SANDBOX"

	timeLimit        = 15 * time.Minute
	memoryLimitBytes = 28 << 30
)

// runSandboxed runs this program again in a new network namespace, which has no way out.
func runSandboxed(ctx context.Context, args ...string) error {
	dir, err := os.MkdirTemp("", "compare")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	ctx, cancel := context.WithTimeout(ctx, timeLimit)
	defer cancel()
	command := exec.CommandContext(ctx, "/proc/self/exe", args...)
	command.Env = append(os.Environ(), sandboxVariable+"="+dir)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return fmt.Errorf("starting in a new network namespace, which needs root: %w", err)
	}
	if err := command.Wait(); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

// measure is the work of the process inside the namespace.
func measure(kind systems.Kind, options trial.Options, dir string) error {
	if err := trial.Isolate(); err != nil {
		return err
	}
	options.Name, options.Nodes = kind.Name, cmp.Or(options.Nodes, kind.Nodes)
	system, err := kind.New(options.Nodes, dir)
	if err != nil {
		return err
	}
	go limitMemory(system)
	options.Progress = func(step string, sofar trial.Result) {
		figures, _ := json.Marshal(sofar)
		log.Printf("%s done: %s", step, figures)
	}
	result, err := trial.Run(system, options)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

func limitMemory(system trial.System) {
	for range time.Tick(250 * time.Millisecond) {
		resident, err := trial.ResidentBytes(system)
		if err != nil {
			log.Fatalf("watching memory: %v", err)
		}
		if resident > memoryLimitBytes {
			log.Fatalf("stopped at the memory limit of %d GiB", memoryLimitBytes>>30)
		}
	}
}
