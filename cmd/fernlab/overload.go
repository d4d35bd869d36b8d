package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/judge/jam"
)

const curvesFile, plotFile = "overload.json", "overload.svg"

// overloadFlags are the options of overload.
type overloadFlags struct {
	gateways         int
	seed             uint64
	capacity, absent float64
	dir, baseDir     string
}

func newOverloadCommand() *cobra.Command {
	var f overloadFlags
	command := &cobra.Command{
		Use:   "overload --out DIR",
		Short: "Plot a simulated fleet's answers against the load that it is offered, calm and in a storm",
		Long: "Measure what a simulated fleet carries, and offer it from a tenth of that to ten times it, for 20 s each.\n" +
			"Prints the answers a second and the time to recover, and writes DIR/" + curvesFile + " and DIR/" + plotFile + ".",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			switch {
			case f.dir == "":
				return badInput(errors.New("--out is needed"))
			case f.gateways < jam.MinGateways || f.gateways > jam.MaxGateways:
				return badInput(fmt.Errorf("--gateways must be from %d to %d, not %d", jam.MinGateways, jam.MaxGateways, f.gateways))
			case !(f.absent >= 0 && f.absent <= 1):
				return badInput(fmt.Errorf("--absent must be from 0 to 1, not %g", f.absent))
			}
			return f.measure(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.IntVar(&f.gateways, "gateways", 60, "the fleet's size")
	flags.Uint64Var(&f.seed, "seed", 1, "decides the ids and the requests")
	flags.Float64Var(&f.absent, "absent", 0.05, "the `share` of lookups for ids that nobody has; those all differ, so none can share another's search")
	registerCapacity(command, &f.capacity)
	flags.StringVar(&f.dir, "out", "", "the `folder` to write")
	flags.StringVar(&f.baseDir, "base", "", "also plot what another build wrote into this `folder`")
	return command
}

func (f *overloadFlags) measure(ctx context.Context, out io.Writer) error {
	builds := map[string]jam.Curves{}
	if f.baseDir != "" {
		var base jam.Curves
		text, err := os.ReadFile(filepath.Join(f.baseDir, curvesFile))
		if err == nil {
			err = json.Unmarshal(text, &base)
		}
		if err != nil {
			return badInput(fmt.Errorf("--base: %w", err))
		}
		builds[filepath.Base(f.baseDir)] = base
	}
	if err := os.MkdirAll(f.dir, 0o755); err != nil {
		return badInput(err)
	}
	c := jam.FieldCase(f.gateways, f.seed)
	c.Absent = f.absent
	capacity, err := capacityOf(ctx, c, f.capacity)
	if err != nil {
		return err
	}
	curves, err := jam.Measure(ctx, c, capacity)
	if err != nil {
		return err
	}
	builds["this build"] = curves
	var svg bytes.Buffer
	text, err := json.MarshalIndent(curves, "", " ")
	if err = errors.Join(err, curves.Write(out), jam.WritePlot(&svg, builds)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(f.dir, curvesFile), text, 0o644), os.WriteFile(filepath.Join(f.dir, plotFile), svg.Bytes(), 0o644))
}
