package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

const (
	// runsInATurn keep the core from other work for well under a millisecond.
	runsInATurn = 256
	// A retirement waits up to lookTakes for a watch, which leaves a client half of its usual time.
	lookTakes, lookEvery = 5 * time.Second, 20 * time.Millisecond
)

// ErrUnwatched says that it is not yet known which gateways of a range are dark now.
var ErrUnwatched = errors.New("nothing is changed: the agent cannot yet tell which of those gateways are dark now. Try again once 'fernmoor outage' has a live list of them")

// ErrUnfetched says that it is not yet known which gateways are retired.
var ErrUnfetched = errors.New("nothing is changed: the agent has yet to fetch the fleet's retirements")

// ErrAbandoned says that nobody waits for a change any longer. Made now, it would overrule later ones, and take in later deaths.
var ErrAbandoned = errors.New("nothing is changed: the caller has given up")

// UnconfirmedError says that this gateway has taken a decision, and that no other machine is known to have stored it.
type UnconfirmedError struct{ cause error }

func (e *UnconfirmedError) Error() string {
	return fmt.Sprintf("this agent has taken the decision, but no other machine has confirmed it: %v. "+
		"It spreads by itself, unless this agent's disk is lost first. Repeat this to have it confirmed", e.cause)
}

var errFolderInDoubt = errors.New("it does not yet know whether its data folder is this fleet's")

// Retire is [ledger.Ledger.Retire], logged, spread, and saved here and on another machine.
// An [*UnconfirmedError] says that only the last is in doubt. After any other error, the count says whether it was taken.
func (n *Node) Retire(r skipplus.Range) (int, error) { return n.RetireUnless(r, nil) }

// RetireUnless is Retire, but for [ErrAbandoned] if abandoned is true after all waits. That may be nil.
func (n *Node) RetireUnless(r skipplus.Range, abandoned func() bool) (int, error) {
	if !n.mayDecide() {
		return 0, ErrUnfetched
	}
	done, err := n.lookAgain(r)
	defer done()
	if err != nil {
		return 0, err
	}
	return n.decide("retired dark gateways", r, abandoned, func() (int, error) { return n.memory.ledger.Retire(r, n.setClock()) })
}

// Unretire is like Retire, for [ledger.Ledger.Unretire]. If it finds none, and the fleet may have some, it fails with [ErrUnfetched].
func (n *Node) Unretire(r skipplus.Range) (int, error) { return n.UnretireUnless(r, nil) }

// UnretireUnless is like RetireUnless.
func (n *Node) UnretireUnless(r skipplus.Range, abandoned func() bool) (int, error) {
	if !n.mayDecide() {
		return 0, ErrUnfetched
	}
	heard := n.AwaitRetirements()
	return n.decide("undid the retirement of gateways", r, abandoned, func() (count int, err error) {
		if count = n.memory.ledger.Unretire(r, n.setClock()); count == 0 && !heard {
			err = ErrUnfetched
		}
		return count, err
	})
}

// decide makes a change, and has another machine store the range's retirements. It does so even if it has changed none, which confirms an earlier try.
func (n *Node) decide(what string, r skipplus.Range, abandoned func() bool, apply func() (int, error)) (int, error) {
	count, err := n.change(what, r, abandoned, apply)
	if err != nil {
		return count, err
	}
	held, inDoubt := n.heritage.holdBack()
	if !inDoubt {
		err = n.confirm(recorder.Subject{Retirements: r})
	} else if held.CopyOf(r) != (wire.Copy{}) {
		err = errFolderInDoubt
	}
	if err != nil {
		return count, &UnconfirmedError{err}
	}
	return count, nil
}

// change succeeds only once the next start would find what it has done.
func (n *Node) change(what string, r skipplus.Range, abandoned func() bool, apply func() (int, error)) (int, error) {
	running := false
	n.turn(func() {
		running = !n.closing
		n.planTending()
	})
	if !running {
		return 0, ErrStopping
	}
	if n.disk != nil && n.disk.hung() {
		return 0, fmt.Errorf("nothing is changed: %w", errHung)
	}
	// Either the change is made or it is given up. Made later, it would take in gateways that have died since.
	var decide sync.Once
	var refusal error
	count, made := 0, false
	logged := func() {
		decide.Do(func() {
			if abandoned != nil && abandoned() {
				refusal = ErrAbandoned
			} else if count, refusal = apply(); refusal == nil {
				made = true
				n.log.Warn(what, "from", r.From, "to", r.To, "count", count)
			}
		})
	}
	if n.disk == nil {
		n.shareUnsaved()
		logged()
		n.shareUnsaved()
		return count, refusal
	}
	err := awaitDisk(hungAfter, func() error { return n.saveOutage(false, logged) })
	decide.Do(func() {})
	switch {
	case refusal != nil:
		err = refusal
	case err == nil || errors.Is(err, ErrStopping):
	case made:
		err = fmt.Errorf("this agent has taken the decision, but cannot save it, so a restart may undo it: %w", err)
	default:
		err = fmt.Errorf("nothing is changed: %w", err)
	}
	return count, err
}

// writeRetirements is a [store.Fleet]. It works after the stop too, for the last save.
func (n *Node) writeRetirements(entries []register.Entry) (table register.Table) {
	if _, held := n.heritage.holdBack(entries...); !held && len(entries) > 0 {
		aged := n.memory.ledger.Aged(entries, steadyNow())
		n.call(func() { n.core.WriteAgedRetirements(n.now, aged...) })
	}
	n.mu.Lock()
	table = n.retirements()
	n.mu.Unlock()
	table, _ = table.With(slices.Values(entries))
	n.memory.scribe.flush() // The ledger must have all that was seen before that copy was.
	return table
}

// shareUnsaved does a [store.Record]'s sharing, for a node that has no data folder.
func (n *Node) shareUnsaved() {
	m := &n.memory
	m.ledger.Follow(n.writeRetirements(m.ledger.Decisions()), n.setClock())
}

// noticeRegister puts a change in order with what the watches see, so that the ledger knows whether a gateway has returned since its retirement.
func (n *Node) noticeRegister() {
	if m := &n.memory; len(n.feeds.open) > 0 {
		table, now := n.retirements(), steadyNow()
		m.scribe.post(func() { m.ledger.Follow(table, now) })
	}
	if n.core != nil && n.core.TakeRetirementsWanted() && n.disk != nil && !n.memory.hurrying {
		n.memory.hurrying = true
		go func() { _ = n.saveOutage(false, nil) }() // It is logged.
	}
	n.memory.runsDue = true
	n.planTending()
	n.noticeSighting()
}

func (n *Node) dateRegister() { n.core.SetDate(Clock(), n.memory.timeOfDay().UnixMilli()) }

// testifyToRuns has the core end each retirement that is older than a run which a watch has seen. The gateway's neighbors may all have died with it.
func (n *Node) testifyToRuns() {
	for runs := range slices.Chunk(n.memory.ledger.RunsOfRetired(), runsInATurn) {
		n.call(func() {
			for _, run := range runs {
				n.core.SawRun(n.now, run.ID, run.At.Sub(steadyAt(0)))
			}
		})
	}
}

func (n *Node) logSetAside() {
	for _, r := range n.memory.ledger.TakeSetAside() {
		n.log.Warn("a retirement is set aside, since an undoing or a return may be later: retire the gateway again if it is gone for good",
			"gateway", r.ID, "retired", r.RetiredAt)
	}
}

// lookAgain has a watch vouch for a range, if the ledger has only what was last seen there. The caller must call done.
// It fails with [ErrUnwatched] if that takes too long, unless this gateway reaches no other: then all are dark to it.
func (n *Node) lookAgain(r skipplus.Range) (done func(), err error) {
	outdated := func() (is bool) {
		n.ReadLedger(func(known *ledger.Ledger, now time.Time) { is = known.Outdated(r, now) })
		return is
	}
	if !outdated() {
		return func() {}, nil
	}
	feed, err := n.Watch([]skipplus.Range{r})
	if err != nil {
		return func() {}, err
	}
	for deadline := Clock() + lookTakes; outdated(); time.Sleep(lookEvery) {
		late := Clock() > deadline
		n.mu.Lock()
		alone := !n.seen.joined && late || n.seen.joined && n.seen.stable == 0
		err = feed.err
		n.mu.Unlock()
		if alone || err != nil {
			break
		}
		if late {
			return feed.Close, ErrUnwatched
		}
	}
	return feed.Close, err
}
