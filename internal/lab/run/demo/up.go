package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"text/tabwriter"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// Up runs a fleet of agent processes, with no load and no faults, until the context ends.
func Up(ctx context.Context, gateways, leaves int, seed uint64, screen io.Writer) error {
	// A fleet too small to have districts is the beginning of a larger one.
	s, err := generate.New("idle", max(gateways, generate.MinGateways), seed)
	if err != nil {
		return invalid.Mark(err)
	}
	if gateways < 2 {
		return invalid.Errorf("a fleet needs at least 2 gateways, not %d", gateways)
	}
	s.Fleet = s.Fleet[:gateways]
	shown := s.Fleet[gateways-1]
	added, err := addLeaves(s, shown, leaves)
	if err != nil {
		return err
	} else if len(added) > 0 {
		shown = added[0]
	}
	s.Links = nil
	dir, err := os.MkdirTemp("", "fernlab-")
	if err != nil {
		return err
	}
	machine, err := fleet.NewMachine(s, fleet.Settings{RecordDir: dir, DataDir: dir, Certificates: true, Hasty: true}, screen)
	if err != nil {
		return err
	}
	if _, err = machine.WarmUp(ctx); err == nil {
		err = describe(s, shown, machine, filepath.Join(dir, "gateways.txt"), screen)
	}
	if err == nil {
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		err = nil // An interrupt is how this command ends.
	}
	return errors.Join(err, machine.Close())
}

func describe(s *scenario.Scenario, shown scenario.Gateway, machine *fleet.Machine, listPath string, screen io.Writer) error {
	// Its whole path, since a fresh checkout has not put it on PATH.
	program, err := instance.FindAgent()
	if err != nil {
		return err
	}
	list, err := os.Create(listPath)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(list, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "id\tfeeder\taddress\tapi\tleaf")
	for _, g := range s.Fleet {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", g.ID, feederOf(g), machine.Layout.Endpoint(g.Slot), machine.Layout.API(g.ID), g.Role)
	}
	first := s.Fleet[0]
	if s.HasLeaves() {
		fmt.Fprintln(screen, "\nFor about four minutes, the hosts mark the denial of a leaf as partitioned.")
	}
	fmt.Fprintf(screen, `
%[1]d gateways are up, and listed in %[2]s. Try:

  %[8]s lookup %[3]s --api %[4]s
  %[8]s range %[5]s --api %[4]s
  curl http://%[4]s/v1/gateways/%[3]s
  http://%[4]s/ in a browser

To add an agent of your own, enroll it with --authority %[6]s and give it --seed %[7]s
Press Ctrl-C to stop.
`, len(s.Fleet), listPath, shown.ID, machine.Layout.API(first.ID), feederOf(shown),
		shellWord(machine.Authority()), machine.Layout.Endpoint(first.Slot), shellWord(program))
	return errors.Join(table.Flush(), list.Close())
}

var plainWord = regexp.MustCompile(`^[\w./-]+$`)

// shellWord quotes a path if a shell would otherwise split or expand it.
func shellWord(path string) string {
	if plainWord.MatchString(path) {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}
