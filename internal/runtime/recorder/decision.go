package recorder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

const (
	// lookTakes is how long a retirement waits for a watch, which leaves a client half of its usual time.
	lookTakes = 5 * time.Second
	// spreadTakes is how long an undoing waits for a retirement that was just made elsewhere. Slow links add spreadTrips round trips, up to lookTakes.
	spreadTakes, spreadTrips = 2 * time.Second, 6
	// LookEvery is how often a request that waits looks again.
	LookEvery = 20 * time.Millisecond
)

var (
	// ErrUnwatched says that it is not yet known which gateways of a range are dark now.
	ErrUnwatched = errors.New("nothing is changed: the agent cannot yet tell which of those gateways are dark now. " +
		"Try again once 'fernmoor outage' has a live list of them")
	// ErrUnfetched says that it is not yet known which gateways are retired.
	ErrUnfetched = errors.New("nothing is changed: the agent has yet to fetch the fleet's retirements")

	errFolderInDoubt = errors.New("it does not yet know whether its data folder is this fleet's")
)

// UnconfirmedError says that a gateway has taken a decision, and that no other machine is known to have stored it.
type UnconfirmedError struct{ cause error }

func (e *UnconfirmedError) Error() string {
	return fmt.Sprintf("this agent has taken the decision, but no other machine has confirmed it: %v. "+
		"It spreads by itself, unless this agent's disk is lost first. Repeat this to have it confirmed", e.cause)
}

// Request is an operator's, to retire the dark gateways of a range, or to undo the retirements there.
type Request struct {
	IDs  skipplus.Range
	Undo bool
}

// Change is a request that may now be made.
type Change struct {
	Request
	// unfetched: the fleet may have retirements that this gateway has not heard of.
	unfetched bool
	// inFleet: it is about one id, which the roster or the list of leaves has.
	inFleet bool
}

// Apply makes it, and returns how many gateways it has changed. With an error that is none.
func (c Change) Apply(l *ledger.Ledger, now time.Time) (int, error) {
	if !c.Undo {
		return l.Retire(c.IDs, now)
	}
	count := l.Unretire(c.IDs, now)
	if count == 0 && c.unfetched {
		return 0, ErrUnfetched
	}
	if count == 0 && c.IDs.From == c.IDs.To {
		l.UnretireUnheard(c.IDs.From, c.inFleet, now)
	}
	return count, nil
}

// DecisionReady is what a driver must do for a [Decision]. At most one of Look and Make is set.
type DecisionReady struct {
	// Look asks whether the list is [ledger.Ledger.Outdated] for the range, and is answered with [Looked].
	Look bool
	// Watch asks that the range be watched until the decision is done. It comes once at most.
	Watch bool
	// Make, unless nil, is to be applied within a save of the record. [Made] answers it once that save has returned.
	Make *Change
	// ConfirmReady has the rest. Its witnesses are asked about [Decision.Subject], and its Err is that of the whole decision.
	ConfirmReady
	// Count is how many gateways it has changed, even with an error.
	Count int
}

// DecisionInput is [Looked], [Made], [Answered] or [Failed].
type DecisionInput interface{ stepDecision(*Decision) }

// Looked answers [DecisionReady.Look].
type Looked struct{ Outdated bool }

// Made answers [DecisionReady.Make].
type Made struct {
	Count int
	Err   error
}

// Failed ends a decision that the driver cannot go on with, as when the gateway stops.
type Failed struct{ Err error }

type stage int

const (
	// It waits for the fleet's retirements, and then for a list that is up to date. Then it is made and saved, and another machine stores it.
	fetching stage = iota
	looking
	making
	confirming
	done
)

// Decision carries one request from its arrival to its answer.
type Decision struct {
	recorder *Recorder
	change   Change
	stage    stage
	now      base.Time
	// asked: Ready has asked for the stage's work, and has had no answer.
	asked bool
	// lookAt is when to look at the list next. LookUntil is zero until it has been found outdated.
	lookAt, lookUntil base.Time
	watching          bool
	// began is when an undoing first waited for news, or zero.
	began base.Time

	confirmation *Confirmation
	count        int
	err          error
}

// Decide begins one. Its Ready reads the recorder, so it needs the same turn as that.
func (r *Recorder) Decide(request Request) *Decision {
	return &Decision{recorder: r, change: Change{Request: request}}
}

// Subject returns what its witnesses are asked about. That is the whole range, so a request that changes nothing still confirms an earlier try.
func (d *Decision) Subject() Subject { return Subject{Retirements: d.change.IDs} }

// Step takes in an input.
func (d *Decision) Step(now base.Time, in DecisionInput) {
	d.now = now
	if d.stage != done {
		in.stepDecision(d)
	}
}

func (l Looked) stepDecision(d *Decision) {
	d.asked, d.lookAt = false, d.now+LookEvery
	if !l.Outdated {
		d.stage = making
	} else if d.lookUntil == 0 {
		d.lookUntil = d.now + lookTakes
	}
}

func (m Made) stepDecision(d *Decision) {
	d.asked, d.count = false, m.Count
	if m.Err != nil {
		d.end(m.Err)
		return
	}
	d.stage, d.confirmation = confirming, NewConfirmation(d.now, d.Subject())
}

func (a Answered) stepDecision(d *Decision) { d.confirmation.Step(d.now, a) }

func (f Failed) stepDecision(d *Decision) { d.end(f.Err) }

func (d *Decision) end(err error) {
	if err != nil && d.stage == confirming {
		err = &UnconfirmedError{err}
	}
	d.stage, d.err = done, err
}

// Ready returns what is due, and takes it that the driver does that. It must be called again after each Step, and at WakeAt.
func (d *Decision) Ready(now base.Time) (ready DecisionReady) {
	d.now, ready.WakeAt = now, base.Never
	if d.stage == fetching {
		d.fetch(&ready)
	}
	if d.stage == looking && !d.asked {
		d.look(&ready)
	}
	if d.stage == making && !d.asked {
		d.asked, ready.Make = true, &d.change
	}
	if d.stage == confirming {
		d.confirm(&ready)
	}
	ready.Done, ready.Count, ready.Err = d.stage == done, d.count, d.err
	return ready
}

func (d *Decision) fetch(ready *DecisionReady) {
	fetched := d.recorder.Fetched(d.now)
	enough := fetched.Ever
	if d.change.Undo {
		enough = enough && fetched.ThisRun
	}
	switch {
	case !enough && fetched.Starting:
		ready.WakeAt = d.now + LookEvery
	case !fetched.Ever:
		d.end(ErrUnfetched)
	case d.change.Undo && d.awaitsNews():
		ready.WakeAt = d.now + LookEvery
	case d.change.Undo:
		d.stage, d.change.unfetched = making, !fetched.ThisRun || d.recorder.Host.Core().RetirementsFetching()
		d.change.inFleet = d.namesOneOfFleet()
	default:
		d.stage = looking
	}
}

func (d *Decision) namesOneOfFleet() bool {
	core, ids := d.recorder.Host.Core(), d.change.IDs
	fleet := Feed{roster: core.Roster(), leaves: core.LeafList()}
	return ids.From == ids.To && len(slices.Collect(fleet.expected(ids))) > 0
}

// awaitsNews reports whether a retirement that another agent has confirmed may still be on its way. An undoing would pass over that, and exit 0.
func (d *Decision) awaitsNews() bool {
	core, ids := d.recorder.Host.Core(), d.change.IDs
	around := d.Subject().Surroundings(d.now, core)
	held := ids.From == ids.To && register.IsRetired(core.Retirements().Get(ids.From).Version)
	if held || len(around.Witnesses) == 0 {
		return false
	}
	d.began = cmp.Or(d.began, d.now)
	waited := d.now - d.began
	return waited < lookTakes && (waited < spreadTakes+spreadTrips*around.roundTrip() || core.RetirementsFetching())
}

// look has a watch vouch for the range, if the list has only what was last seen there. To a gateway that reaches no other, all are dark.
func (d *Decision) look(ready *DecisionReady) {
	core := d.recorder.Host.Core()
	neighbors, _ := core.TableSize()
	outdated := d.lookUntil != 0
	late, joined := outdated && d.now > d.lookUntil, core.Joined()
	switch {
	case outdated && !d.watching:
		d.watching, ready.Watch, ready.WakeAt = true, true, d.now
	case outdated && joined && neighbors == 0, late && !joined:
		d.stage = making
	case late:
		d.end(ErrUnwatched)
	case d.lookAt > d.now:
		ready.WakeAt = d.lookAt
	default:
		d.asked, ready.Look = true, true
	}
}

func (d *Decision) confirm(ready *DecisionReady) {
	host := d.recorder.Host
	doubted := host.Situation().Doubted
	switch {
	case doubted == nil:
		d.confirmation.Step(d.now, d.Subject().Surroundings(d.now, host.Core()))
		ready.ConfirmReady = d.confirmation.Ready()
		if ready.Done {
			d.end(ready.Err)
		}
	case doubted.Retirements.CopyOf(d.change.IDs) == wire.Copy{}:
		d.end(nil)
	default:
		d.end(errFolderInDoubt)
	}
}
