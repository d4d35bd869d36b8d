// Command compare measures fernmoor and the directories that could stand in its
// place, all in the same way. It prints one line of JSON for each system named,
// or for all of them. It needs Linux, root, iproute2 and etcd.
//
// README.md has the method, and docs/benchmarks.md the figures.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"fernmoor.example/fernmoor/compare/systems"
	"fernmoor.example/fernmoor/compare/trial"
)

const minNodes = 10

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func run() error {
	nodes := flag.Int("nodes", 0, "fleet size (default 1000, or 500 for kademlia and memberlist-lan)")
	quick := flag.Bool("quick", false, "stop before the idle and fault steps")
	kill := flag.Bool("kill", false, "go straight from the start to the kill")
	flag.Parse()
	if *nodes != 0 && (*nodes < minNodes || *nodes > trial.MaxNodes) {
		return fmt.Errorf("-nodes is %d, but must be from %d to %d", *nodes, minNodes, trial.MaxNodes)
	}
	kinds, err := choose(flag.Args())
	if err != nil {
		return err
	}
	if dir := os.Getenv(sandboxVariable); dir != "" {
		return measure(kinds[0], trial.Options{Nodes: *nodes, Quick: *quick, KillOnly: *kill}, dir)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var failures []error
	for _, kind := range kinds {
		if err := runSandboxed(ctx, fmt.Sprint("-nodes=", *nodes), fmt.Sprint("-quick=", *quick), fmt.Sprint("-kill=", *kill), kind.Name); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", kind.Name, err))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return errors.Join(failures...)
}

func choose(names []string) ([]systems.Kind, error) {
	if len(names) == 0 {
		return systems.Kinds, nil
	}
	var known []string
	for _, kind := range systems.Kinds {
		known = append(known, kind.Name)
	}
	var chosen []systems.Kind
	for _, name := range names {
		i := slices.Index(known, name)
		if i < 0 {
			return nil, fmt.Errorf("unknown system %q: choose from %v", name, known)
		}
		chosen = append(chosen, systems.Kinds[i])
	}
	return chosen, nil
}
