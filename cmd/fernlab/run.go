package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/judge/verdict"
	"fernmoor.example/fernmoor/internal/lab/measure/roofline"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// runFlags are the options of run.
type runFlags struct {
	out                 string
	simulated, roofline bool
	certificates        bool
	simulator           simFlags
	workers             workerFlags
	seed                uint64
	attempt             attemptFlag
}

func newRunCommand() *cobra.Command {
	var f runFlags
	command := &cobra.Command{
		Use:   "run DIR --out OUT",
		Short: "Play a scenario folder, and check the record against each promise",
		Long: "Play a scenario folder on real processes and sockets, or in the simulator.\n" +
			"Writes OUT/report.json, OUT/report.html and OUT/record, in place of any earlier ones.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error { return f.run(command, args[0]) },
	}
	registerOut(command, &f.out, "for the report and the record")
	command.Flags().BoolVar(&f.simulated, "sim", false, "play in the simulator")
	command.Flags().Uint64Var(&f.seed, "seed", 1, "with --sim: the seed that the run replays from")
	registerRoofline(command, &f.roofline)
	registerCertificates(command, &f.certificates)
	f.attempt.register(command)
	f.simulator.register(command)
	f.workers.register(command)
	command.MarkFlagsMutuallyExclusive("sim", "per-process")
	command.MarkFlagsMutuallyExclusive("sim", "profile")
	return command
}

func registerCertificates(command *cobra.Command, wanted *bool) {
	command.Flags().BoolVar(wanted, "certificates", false, "give each gateway a certificate, in place of a fleet key")
}

func registerRoofline(command *cobra.Command, wanted *bool) {
	command.Flags().BoolVar(wanted, "roofline", false, "set waits and bytes beside their floors; the simulator also shows where the excess goes")
}

func (f *runFlags) run(command *cobra.Command, dir string) error {
	s, err := load(dir)
	if err != nil {
		return err
	}
	var gauge *roofline.Gauge
	if f.roofline {
		gauge = roofline.New(s)
	}
	var result verdict.Result
	if f.simulated {
		result, err = f.simulate(command, s, gauge)
	} else {
		result, err = f.play(command, s, dir)
	}
	if gauge != nil && result.Report != nil {
		err = errors.Join(err, f.addRoofline(command, gauge, result.Report))
	}
	return announce(command, result, err)
}

func (f *runFlags) play(command *cobra.Command, s *scenario.Scenario, dir string) (verdict.Result, error) {
	settings := fleet.Settings{Attempt: f.attempt.longest, Certificates: f.certificates}
	if err := cmp.Or(f.simulator.refuse(), f.workers.apply(&settings, dir)); err != nil {
		return verdict.Result{}, err
	}
	return verdict.Play(command.Context(), s, settings, f.out, command.ErrOrStderr())
}

// simulate takes a nil gauge if there is to be no roofline.
func (f *runFlags) simulate(command *cobra.Command, s *scenario.Scenario, gauge *roofline.Gauge) (verdict.Result, error) {
	recordDir, err := verdict.Clear(f.out)
	if err != nil {
		return verdict.Result{}, err
	}
	options := sim.Options{Settings: sim.Settings{Seed: f.seed, Certificates: f.certificates}, Attempt: f.attempt.longest}
	if gauge != nil {
		options.Tap = gauge.Tap()
	}
	if err := f.simulator.play(command, s, options, recordDir); err != nil {
		return verdict.Result{}, err
	}
	return verdict.Judge(s, report.Simulator(f.seed), f.out, recordDir)
}

// addRoofline reads the record once more, so the verdict is reached and saved as it would be without it.
func (f *runFlags) addRoofline(command *cobra.Command, gauge *roofline.Gauge, r *report.Report) error {
	parts, err := record.Open(filepath.Join(f.out, "record"))
	if err != nil {
		return err
	}
	gauged, err := gauge.Check(parts...)
	if err != nil {
		return err
	}
	r.Roofline = gauged.Roofline
	fmt.Fprint(command.OutOrStdout(), "\n", r.Roofline, "\n")
	return r.Save(f.out)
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
