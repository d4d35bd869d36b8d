package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/fleet"
	"fernmoor.example/fernmoor/internal/lab/generate"
	"fernmoor.example/fernmoor/internal/lab/report"
	"fernmoor.example/fernmoor/internal/lab/scenario"
	"fernmoor.example/fernmoor/internal/lab/verdict"
)

func newRunCommand() *cobra.Command {
	var (
		out       string
		simulated bool
		simulator simFlags
		workers   workerFlags
		seed      uint64
		attempt   attemptFlag
	)
	command := &cobra.Command{
		Use:   "run DIR --out OUT",
		Short: "Play a scenario folder, and check the record against each promise",
		Long: "Play a scenario folder on real processes and sockets, or in the simulator.\n" +
			"Writes OUT/report.json, OUT/report.html and OUT/record, in place of any earlier ones.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			s, err := load(args[0])
			if err != nil {
				return err
			}
			if !simulated {
				settings := fleet.Settings{Attempt: attempt.longest}
				if err := cmp.Or(simulator.refuse(), workers.apply(&settings, args[0])); err != nil {
					return err
				}
				result, err := verdict.Play(command.Context(), s, settings, out, command.ErrOrStderr())
				return announce(command, result, err)
			}
			recordDir, err := verdict.Clear(out)
			if err != nil {
				return err
			}
			if err := simulator.play(command, s, seed, attempt.longest, recordDir); err != nil {
				return err
			}
			result, err := verdict.Judge(s, report.Simulator(seed), out, recordDir)
			return announce(command, result, err)
		},
	}
	registerOut(command, &out, "for the report and the record")
	command.Flags().BoolVar(&simulated, "sim", false, "play in the simulator")
	command.Flags().Uint64Var(&seed, "seed", 1, "with --sim: the seed that the run replays from")
	attempt.register(command)
	simulator.register(command)
	workers.register(command)
	command.MarkFlagsMutuallyExclusive("sim", "per-process")
	command.MarkFlagsMutuallyExclusive("sim", "profile")
	return command
}

// load reads a scenario that is to be judged.
func load(dir string) (*scenario.Scenario, error) {
	s, err := generate.Open(dir)
	if err != nil {
		return nil, badInput(err)
	}
	s.Folder = filepath.Base(dir)
	return s, nil
}

func registerOut(command *cobra.Command, out *string, purpose string) {
	command.Flags().StringVar(out, "out", "", "the `folder` "+purpose)
	_ = command.MarkFlagRequired("out") // The flag exists.
}

// announce prints what there is of a result, and turns a broken promise into an error.
func announce(command *cobra.Command, result verdict.Result, err error) error {
	if result.Report == nil {
		return err
	}
	fmt.Fprint(command.OutOrStdout(), result)
	return errors.Join(brokenPromises(result.Report), err)
}

func brokenPromises(r *report.Report) error {
	if r.OK {
		return nil
	}
	return errBroken
}

// workerFlags are the options for many gateways in a process.
type workerFlags struct {
	perProcess int
	profile    bool
}

func (f *workerFlags) register(command *cobra.Command) {
	command.Flags().IntVar(&f.perProcess, "per-process", 0,
		"run `K` gateways in each process, each with its own socket and data folder (default: one agent process a gateway)")
	command.Flags().BoolVar(&f.profile, "profile", false, "with --per-process: write each process's CPU and memory profiles beside its record")
}

func (f *workerFlags) apply(settings *fleet.Settings, scenarioDir string) error {
	if f.perProcess < 0 {
		return badInput(fmt.Errorf("--per-process must be at least 1, not %d", f.perProcess))
	}
	if f.profile && f.perProcess == 0 {
		return badInput(errors.New("--profile needs --per-process"))
	}
	self, err := os.Executable()
	settings.PerProcess, settings.Profile, settings.ScenarioDir = f.perProcess, f.profile, scenarioDir
	settings.WorkerCommand = []string{self, "worker"}
	return err
}

// newWorkerCommand is what --per-process starts.
func newWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return fleet.ServeWorker(command.Context(), os.Stdin, os.Stdout)
		},
	}
}
