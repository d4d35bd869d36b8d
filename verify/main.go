//go:build linux

// Command verify checks fernmoor's promises from outside. It knows only the built program, its HTTP API and
// its datagrams' sizes and times, and shares no code with the rest of the module. See README.md.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	exitBroken = 1
	exitFailed = 2
	exitLoaded = 3

	// The phases that --only can name need fewer victims than the others.
	minGateways, minGatewaysForSome = 100, 30
	maxGateways                     = 2000
	minLeaves, maxLeaves            = 60, 1000
)

type options struct {
	program   string
	other     string
	only      string
	out       string
	record    string
	gateways  int
	leaves    int
	idle      time.Duration
	seed      uint64
	certified bool
}

func main() {
	var o options
	flag.StringVar(&o.program, "fernmoor", "bin/fernmoor", "the program to check")
	flag.StringVar(&o.other, "other", "", "another build, which half of the agents run")
	flag.StringVar(&o.only, "only", "", "play only the cold start and these phases, with commas between: any of cold start, partition, garbage, stalls, center, district, history, forwarder, site, register, theft, merge and mixed links; or with --leaves, any of leaf storm, nat, crowd, sites apart, site off, leaf theft, hosts off, hosts frozen, carrier and costs")
	flag.StringVar(&o.out, "out", "out/verify", "where each run gets a folder for its record and logs")
	flag.IntVar(&o.gateways, "gateways", 1000, "agent processes")
	flag.IntVar(&o.leaves, "leaves", 0, "add four hosts and so many leaves, and play the phases of leaves in place of the others")
	flag.DurationVar(&o.idle, "idle", 2*longKeepalive, "how long the phase costs counts bytes: a multiple of 5m")
	flag.Uint64Var(&o.seed, "seed", 1, "decides the ids, the faults and the load")
	flag.StringVar(&o.record, "record", "", "judge this record.json again, all but the budget, and run nothing")
	flag.BoolVar(&o.certified, "certificates", false, "give each gateway a certificate in place of the fleet key, and add the phase theft")
	flag.Parse()

	code, err := dispatch(o)
	if err != nil {
		fmt.Fprintln(os.Stderr, "verify:", err)
		code = exitFailed
	}
	os.Exit(code)
}

func dispatch(o options) (int, error) {
	if flag.NArg() > 0 {
		return 0, errors.New("takes only flags")
	}
	if o.record != "" {
		rec, err := loadRecord(o.record)
		if err != nil {
			return 0, err
		}
		return verdict(rec), nil
	}
	if o.gateways < minGatewaysForSome || o.only == "" && o.leaves == 0 && o.gateways < minGateways || o.gateways > maxGateways {
		return 0, fmt.Errorf("--gateways must be from %d to %d, or from %d with --only or --leaves", minGateways, maxGateways, minGatewaysForSome)
	}
	if o.leaves != 0 && (o.leaves < minLeaves || o.leaves > maxLeaves) {
		return 0, fmt.Errorf("--leaves must be from %d to %d", minLeaves, maxLeaves)
	}
	if o.idle <= 0 || o.idle%longKeepalive != 0 {
		return 0, fmt.Errorf("--idle must be a multiple of %v", longKeepalive)
	}
	if _, err := os.Stat(o.program); err != nil {
		return 0, fmt.Errorf("run make build first: %w", err)
	}
	if _, err := os.Stat(cmp.Or(o.other, o.program)); err != nil {
		return 0, fmt.Errorf("--other: %w", err)
	}
	if _, err := chooseActs(o); err != nil {
		return 0, err
	}
	if !isolated() {
		return rerunIsolated()
	}
	return check(o)
}

func check(o options) (int, error) {
	if err := os.MkdirAll(o.out, 0o755); err != nil {
		return 0, err
	}
	dir, err := os.MkdirTemp(o.out, fmt.Sprintf("%d-seed%d-", o.gateways, o.seed))
	if err != nil {
		return 0, err
	}
	rec, err := play(o, dir)
	if err != nil {
		return 0, err
	}
	if err := rec.save(filepath.Join(dir, "record.json")); err != nil {
		return 0, err
	}
	code := verdict(rec)
	fmt.Println("record and logs:", dir)
	return code, nil
}

// verdict prints the report, and returns the exit code.
func verdict(rec *record) int {
	violations := judge(rec)
	printReport(os.Stdout, rec, violations)
	switch {
	case len(violations) == 0 && len(rec.Unplayed) > 0:
		return exitFailed
	case len(violations) == 0:
		return 0
	case slices.ContainsFunc(violations, func(v violation) bool { return !rec.inDoubt(v) }):
		return exitBroken
	}
	return exitLoaded
}
