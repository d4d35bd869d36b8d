// Package demo shows a small fleet at work: once through a storm with a
// commentary, or left running for a person to try.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/judge/verdict"
	"fernmoor.example/fernmoor/internal/lab/run/child"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// Run plays a storm and a planting of garbage on agent processes, tells the
// screen, which must bear writers side by side, what happens, and checks the run like any other.
func Run(ctx context.Context, gateways, leaves int, seed uint64, out string, screen io.Writer) (verdict.Result, error) {
	s, err := newScenario(gateways, seed)
	if err != nil {
		return verdict.Result{}, invalid.Mark(err)
	}
	roles := castOf(s)
	if roles.leaves, err = addLeaves(s, roles.victim, leaves); err != nil {
		return verdict.Result{}, err
	}
	strikeLeaves(s, roles.leaves)
	settings := fleet.Settings{Certificates: true}
	if settings.Agent, err = instance.FindAgent(); err != nil {
		return verdict.Result{}, err
	}
	if err := verdict.Prepare(&settings, out); err != nil {
		return verdict.Result{}, err
	}
	machine, err := fleet.NewMachine(s, settings, io.Discard)
	if err != nil {
		return verdict.Result{}, err
	}
	n := &narrator{scenario: s, machine: machine, agent: settings.Agent, cast: roles, screen: screen}
	if err := errors.Join(n.perform(ctx), machine.Close()); err != nil {
		return verdict.Result{}, err
	}
	n.heading("Checking every answer that clients got meanwhile against each promise")
	return verdict.Judge(s, verdict.Agents, out, settings.RecordDir)
}

type narrator struct {
	cast

	scenario *scenario.Scenario
	machine  *fleet.Machine
	agent    string
	screen   io.Writer
	start    time.Time
}

func (n *narrator) perform(ctx context.Context) (err error) {
	n.heading("Starting %d gateways, one process each, on links with 40 ms of delay and 1%% loss", len(n.scenario.Fleet))
	if len(n.leaves) > 0 {
		fmt.Fprintf(n.screen, "(%d are leaves, whose hosts need over four minutes to be sure of them)\n", len(n.leaves))
	}
	if n.start, err = n.machine.WarmUp(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.machine.Play(ctx, n.start) })
	group.Go(func() error { return n.narrate(ctx) })
	return group.Wait()
}

func (n *narrator) narrate(ctx context.Context) error {
	n.heading("Finding a gateway, and the gateways of its feeder")
	n.ask(ctx, "lookup", n.victim.ID.String())
	n.ask(ctx, "range", feederOf(n.survivor))

	if len(n.leaves) > 0 {
		n.heading("Finding a leaf behind NAT, and asking how it is doing")
		n.ask(ctx, "lookup", n.leaves[0].ID.String())
		n.ask(ctx, "status", n.leaves[0].ID.String())
	}

	n.heading("Watching a feeder of district %s", n.victim.District)
	watcher, err := child.Start(n.command(ctx, "watch", feederOf(n.victim)))
	if err != nil {
		return err
	}
	endWatch := func() { _, _ = watcher.Signal(os.Interrupt), watcher.Wait() } // It has said all that matters.
	defer endWatch()
	if err := fleet.Sleep(ctx, listingTakes); err != nil {
		return err
	}
	if err := n.await(ctx, stormAt); err != nil {
		return err
	}
	n.heading("A storm cuts the power of district %s: %d processes are killed", n.victim.District, len(n.scenario.Members(stormGroup)))
	if err := n.followRepair(ctx, stormAt, garbageAt); err != nil {
		return err
	}
	if err := fleet.Sleep(ctx, time.Until(n.start)+watchEndsAt); err != nil {
		return err
	}
	endWatch()
	n.ask(ctx, "lookup", n.victim.ID.String())

	if err := n.await(ctx, garbageAt); err != nil {
		return err
	}
	n.heading("Planting garbage pointers in every gateway's table")
	if err := n.followRepair(ctx, garbageAt, length); err != nil {
		return err
	}
	n.ask(ctx, "lookup", n.survivor.ID.String())
	return nil
}

func feederOf(gateway scenario.Gateway) string {
	return fmt.Sprintf("%s/%d", gateway.Feeder, gateway.PrefixBits)
}

func (n *narrator) heading(format string, args ...any) {
	fmt.Fprintf(n.screen, "\n== "+format+"\n", args...)
}

// await says what it is waiting for, so that the pause does not look like a hang.
func (n *narrator) await(ctx context.Context, at time.Duration) error {
	left := time.Until(n.start) + at
	fmt.Fprintf(n.screen, "(clients keep asking; the next fault comes in %.0f s)\n", max(left, 0).Seconds())
	return fleet.Sleep(ctx, left)
}

// command shows a fernmoor command as a field crew would type it, and readies it to write to the screen.
func (n *narrator) command(ctx context.Context, args ...string) *exec.Cmd {
	args = append(args, "--api", n.machine.Layout.API(n.asker.ID).String())
	fmt.Fprintln(n.screen, "$ fernmoor", strings.Join(args, " "))
	command := exec.CommandContext(ctx, n.agent, args...)
	command.Env, command.Stdout, command.Stderr = instance.AgentEnvironment(), n.screen, n.screen
	return command
}

func (n *narrator) ask(ctx context.Context, args ...string) {
	if err := n.command(ctx, args...).Run(); err != nil {
		fmt.Fprintf(n.screen, "(%v)\n", err)
	}
}

// followRepair draws a line whenever the share of right tables has changed, until all are right.
func (n *narrator) followRepair(ctx context.Context, from, to time.Duration) error {
	const period, width = 250 * time.Millisecond, 40
	for shown := -1; time.Since(n.start) < to-period; {
		if err := fleet.Sleep(ctx, period); err != nil {
			return err
		}
		survey, err := n.machine.Survey(ctx)
		if err != nil {
			return err
		}
		if done := width * survey.Exact / survey.Running; survey.Exact != shown {
			fmt.Fprintf(n.screen, "%5.1f s [%s%s] %d of %d tables are exact SKIP+\n", (time.Since(n.start) - from).Seconds(),
				strings.Repeat("#", done), strings.Repeat(".", width-done), survey.Exact, survey.Running)
		}
		if shown = survey.Exact; survey.Settled() {
			break
		}
	}
	return nil
}
