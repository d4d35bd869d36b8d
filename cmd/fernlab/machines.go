package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/lab/judge/verdict"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// defaultClockError is what NTP on a local network keeps well within.
const defaultClockError = 50 * time.Millisecond

// playFlags are the options of play.
type playFlags struct {
	hosts              []string
	hostsFile, host    string
	start, out, data   string
	keyFile, authority string
	site               layout.Site
	realLinks          bool
	warmUp             time.Duration
	workers            workerFlags
	attempt            attemptFlag
}

func newPlayCommand() *cobra.Command {
	var f playFlags
	command := &cobra.Command{
		Use:   "play DIR --hosts A,B,... --host A --start TIME --key-file FILE --out OUT",
		Short: "Play this machine's share of a scenario that many machines run together",
		Long: "Play this machine's share of a scenario, and write its record. Give every machine the same\n" +
			"scenario, hosts, start and key. After a machine restarts, the same command rejoins the run.\n" +
			"Then gather the OUT folders and check them with 'fernlab merge'.\n" +
			"In place of DIR, NAME:GATEWAYS:SEED or NAME:GATEWAYS:SEED:WATCHERS generates the scenario in memory.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			s, err := generate.Open(args[0])
			if err != nil {
				return badInput(err)
			}
			settings, err := f.settings(command, s)
			if err != nil {
				return badInput(err)
			}
			if err := f.workers.apply(&settings, args[0]); err != nil {
				return err
			}
			err = fleet.Run(command.Context(), s, settings, command.ErrOrStderr())
			return errors.Join(err, verdict.PackRecords(s, f.out, settings.Machine))
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&f.hosts, "hosts", nil, "all machines' `names` or addresses, in the same order everywhere")
	flags.StringVar(&f.hostsFile, "hosts-file", "", "a `file` with those, one a line")
	flags.StringVar(&f.host, "host", "", "the `name` of this machine among them")
	flags.StringVar(&f.start, "start", "", "the `time` of t=0: RFC 3339, or seconds since 1970")
	flags.DurationVar(&f.warmUp, "warm-up", fleet.DefaultWarmUp, "how long before t=0 the gateways meet; all machines must be up by then")
	flags.StringVar(&f.keyFile, "key-file", "", "the fleet key, from 'fernmoor keygen'")
	flags.StringVar(&f.authority, "authority", "", "in place of a key: this machine's copy of the `folder` from 'fernmoor authority init'")
	flags.Uint16Var(&f.site.BasePort, "base-port", layout.DefaultBasePort, "the first UDP `port`; a machine uses one for each of its address slots")
	flags.BoolVar(&f.site.Scatter, "scatter", false, "deal gateways to the machines in turn (default: each takes a stretch of ids)")
	flags.IntVar(&f.site.Zones, "zones", 0, "give each of `N` groups of hosts a stretch of ids, which its machines take in turn")
	flags.BoolVar(&f.realLinks, "real-links", false, "the network has the scenario's delay and loss, so do not imitate them, which doubles an agent's CPU")
	flags.StringVar(&f.data, "data", "", "a `folder` in which to keep the gateways' disks during the run (default OUT)")
	registerOut(command, &f.out, "for this machine's record")
	f.workers.register(command)
	f.attempt.register(command)
	command.MarkFlagsOneRequired("hosts", "hosts-file")
	command.MarkFlagsMutuallyExclusive("hosts", "hosts-file")
	command.MarkFlagsMutuallyExclusive("scatter", "zones")
	command.MarkFlagsOneRequired("key-file", "authority")
	command.MarkFlagsMutuallyExclusive("key-file", "authority")
	for _, name := range []string{"host", "start"} {
		_ = command.MarkFlagRequired(name) // The flags exist.
	}
	return command
}

// settings checks the flags, and leaves the run's plan in the output folder.
func (f *playFlags) settings(command *cobra.Command, s *scenario.Scenario) (settings fleet.Settings, err error) {
	if f.hostsFile != "" {
		text, err := textfile.Read(f.hostsFile)
		if err != nil {
			return settings, err
		}
		f.hosts = strings.Fields(text)
	}
	key, keyErr := f.key()
	start, startErr := verdict.ParseTime(f.start)
	f.site.Hosts, err = layout.Resolve(command.Context(), f.hosts)
	if err := errors.Join(keyErr, startErr, err); err != nil {
		return settings, err
	}
	if time.Since(start) > s.Length {
		return settings, fmt.Errorf("a run that started at %s is over", start.UTC().Format(time.RFC3339))
	}
	plan := verdict.NewPlan(s, start, f.hosts, f.site)
	machine, err := plan.Machine(f.host)
	if err != nil {
		return settings, err
	}
	if f.data == "" {
		f.data = f.out
	}
	return fleet.Settings{
		Site: f.site, Machine: machine, Start: start, WarmUp: f.warmUp, RecordDir: f.out, Attempt: f.attempt.longest, RealLinks: f.realLinks,
		Key: key, Certificates: f.authority != "", Authority: f.authority,
		DataDir: filepath.Join(f.data, fmt.Sprintf("data-%d-machine%d", start.UnixMilli(), machine)),
	}, plan.Save(f.out, machine)
}

// key returns the fleet key, or none if the gateways get certificates.
func (f *playFlags) key() (key fernmoor.Key, err error) {
	if f.authority != "" {
		return key, nil
	}
	keys, err := fernmoor.ReadKeyFile(f.keyFile)
	if err != nil {
		return key, err
	}
	return keys[0], nil
}

func newMergeCommand() *cobra.Command {
	var (
		merge verdict.Merge
		out   string
	)
	command := &cobra.Command{
		Use:   "merge DIR RECORDS... --out OUT",
		Short: "Check the records of many machines as one run",
		Long: "Check what 'fernlab play' wrote on each machine, found at any depth in the RECORDS folders,\n" +
			"against the scenario in DIR. If records are missing or cut short, the rest is judged.",
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			s, err := load(args[0])
			if err != nil {
				return err
			}
			if merge.ClockError < 0 {
				return badInput(fmt.Errorf("--clock-error %v is negative", merge.ClockError))
			}
			merge.Dirs = args[1:]
			result, err := merge.Judge(s, out)
			return announce(command, result, err)
		},
	}
	registerOut(command, &out, "for the report")
	command.Flags().DurationVar(&merge.ClockError, "clock-error", defaultClockError, "how far any machine's clock may have been from the true time")
	command.Flags().StringVar(&merge.Outside, "outside", "", "a `file` of the faults applied to machines from outside the lab, one JSON object a line")
	return command
}
