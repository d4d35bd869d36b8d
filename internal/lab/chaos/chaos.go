// Package chaos searches for small fleets that break a promise. Each seed makes
// one run: random faults under load, then quiet, after which the fleet must
// have repaired itself and gone idle. The same seed always gives the same run.
package chaos

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime/debug"

	"fernmoor.example/fernmoor/internal/lab/check"
	"fernmoor.example/fernmoor/internal/lab/record"
	"fernmoor.example/fernmoor/internal/lab/report"
	"fernmoor.example/fernmoor/internal/lab/sim"
)

// Mode is a kind of run.
type Mode string

// The modes.
const (
	// Garbage has every fault, bad links and scrambled state. While faults
	// last, it demands P1, P5 and no false denial.
	Garbage Mode = "garbage"
	// Clean has joins, restarts, crashes and pauses, and demands every promise.
	Clean Mode = "clean"
)

// Run plays one seed, with some of the given varieties, and describes what broke.
// It tells the run's story on log, unless that is nil.
func Run(mode Mode, seed uint64, log io.Writer, varieties ...Variety) (err error) {
	defer recoverInto(&err)
	plan := newPlan(mode, varieties, seed)
	options := sim.Options{Settings: plan.settings, Mischief: plan.mischief}
	story := storyteller{plan: plan, out: log}
	watched := lists{}
	if options.Log = watched.follow; log != nil {
		story.introduce()
		options.Log = func(event record.Event) {
			watched.follow(event)
			story.tell(event)
		}
	}
	var recorded bytes.Buffer
	player, err := sim.NewPlayer(plan.scenario, options, record.NewWriter(&recorded, sim.Header))
	if err != nil {
		return err
	}
	repairErr := play(player, plan, watched)
	if log != nil {
		story.conclude(player)
	}
	if err := player.Close(); err != nil {
		return err
	}
	return gravestFirst(append(judge(plan, recorded.Bytes()), repairErr)...)
}

// recoverInto makes a panic in the core a finding like any other.
func recoverInto(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
	}
}

func play(player *sim.Player, plan *plan, watched lists) error {
	for _, s := range plan.scrambles {
		if err := player.PlayTo(s.at); err != nil {
			return err
		}
		player.Node(s.id).Scramble(plan.junkIn(player.World()))
	}
	if err := player.PlayTo(plan.mendedAt); err != nil {
		return err
	}
	player.World().Mischief = sim.Mischief{}
	quiet := beginQuiet(player.World(), plan.stretch)
	if err := player.Play(context.Background()); err != nil {
		return err
	}
	if err := quiet.demandRepair(); err != nil {
		return err
	}
	return watched.demandTruth(player.World(), plan.scenario.Watches, quiet.components())
}

func judge(plan *plan, recorded []byte) (findings []error) {
	part, err := record.FromBytes(recorded)
	if err != nil {
		return []error{err}
	}
	verdict, err := check.Run(plan.scenario, part)
	if err != nil {
		return []error{err}
	}
	gravities := map[report.Kind]Gravity{report.Wrong: WrongAnswer, report.Denial: FalseDenial, report.Refusal: Refusal}
	for _, v := range verdict.Violations {
		gravity, isAnswer := gravities[v.Kind]
		if !isAnswer {
			gravity = Breakage
		}
		if plan.demands(v.Promise, gravity) {
			findings = append(findings, finding{fmt.Errorf("%s at %v ms: %s", v.Promise, v.TimeMS, v.Detail), gravity})
		}
	}
	return findings
}
