package main

import (
	"errors"
	"fmt"
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

const maxSimWorkers = 1024

// simFlags are the options of run that apply to the simulator.
type simFlags struct {
	workers                 int
	ipv6                    bool
	cpuProfile, heapProfile string
}

func (f *simFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&f.workers, "workers", 0, "with --sim: cores to use, which never changes the result (default: by the fleet's size)")
	flags.BoolVar(&f.ipv6, "ipv6", false, "with --sim: give the gateways IPv6 addresses")
	flags.StringVar(&f.cpuProfile, "cpuprofile", "", "with --sim: write a CPU profile to this `file`")
	flags.StringVar(&f.heapProfile, "memprofile", "", "with --sim: write a memory profile of the run's end to this `file`")
}

// refuse is for a run on real processes, where these flags would have no effect.
func (f *simFlags) refuse() error {
	if *f != (simFlags{}) {
		return badInput(errors.New("--workers, --ipv6, --cpuprofile and --memprofile need --sim"))
	}
	return nil
}

// play simulates a scenario and leaves its record in recordDir.
func (f *simFlags) play(command *cobra.Command, s *scenario.Scenario, options sim.Options, recordDir string) (err error) {
	if f.workers < 0 || f.workers > maxSimWorkers {
		return badInput(fmt.Errorf("--workers must be from 1 to %d, not %d", maxSimWorkers, f.workers))
	}
	sim.PrepareHeap(sim.MemoryBytes(s))
	finishProfiles, err := f.startProfiles()
	if err != nil {
		return badInput(err)
	}
	defer func() { err = errors.Join(err, finishProfiles()) }()
	out, err := record.Create(recordDir, sim.HeaderFor(s))
	if err != nil {
		return err
	}
	options.Workers, options.IPv6 = f.workers, f.ipv6
	options.Progress = func(text string) { fmt.Fprintln(command.ErrOrStderr(), text) }
	summary, err := sim.Run(command.Context(), s, options, out)
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), summary)
	}
	return err
}

// startProfiles creates the files first, so that a bad path does not cost a run.
func (f *simFlags) startProfiles() (finish func() error, err error) {
	var cpu, heap *os.File
	if f.heapProfile != "" {
		if heap, err = os.Create(f.heapProfile); err != nil {
			return nil, err
		}
	}
	if f.cpuProfile != "" {
		if cpu, err = os.Create(f.cpuProfile); err != nil {
			return nil, err
		}
		err = pprof.StartCPUProfile(cpu)
	}
	return func() (err error) {
		if cpu != nil {
			pprof.StopCPUProfile()
			err = cpu.Close()
		}
		if heap != nil {
			err = errors.Join(err, pprof.WriteHeapProfile(heap), heap.Close())
		}
		return err
	}, err
}
