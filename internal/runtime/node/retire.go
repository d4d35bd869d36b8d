package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// ErrAbandoned says that nobody waits for a change any longer. Made now, it would overrule later ones, and take in later deaths.
var ErrAbandoned = errors.New("nothing is changed: the caller has given up")

// Retire is [ledger.Ledger.Retire], logged, spread, and saved here and on another machine.
// A [*recorder.UnconfirmedError] says that only the last is in doubt. After any other error, the count says whether it was taken.
func (n *Node) Retire(r skipplus.Range) (int, error) { return n.RetireUnless(r, nil) }

// RetireUnless is Retire, but for [ErrAbandoned] if abandoned is true after all waits. That may be nil.
func (n *Node) RetireUnless(r skipplus.Range, abandoned func() bool) (int, error) {
	return n.decide(recorder.Request{IDs: r}, abandoned)
}

// Unretire is like Retire, for [ledger.Ledger.Unretire].
func (n *Node) Unretire(r skipplus.Range) (int, error) { return n.UnretireUnless(r, nil) }

// UnretireUnless is like RetireUnless.
func (n *Node) UnretireUnless(r skipplus.Range, abandoned func() bool) (int, error) {
	return n.decide(recorder.Request{IDs: r, Undo: true}, abandoned)
}

// decide drives a [recorder.Decision] to its end.
func (n *Node) decide(request recorder.Request, abandoned func() bool) (int, error) {
	d, core := n.recording.Decide(request), n.inTurn()
	var feed *Feed
	defer func() {
		n.Cancel(core.tags...)
		if feed != nil {
			feed.Close()
		}
	}()
	for {
		var ready recorder.DecisionReady
		if !n.whileRunning(func() { ready = d.Ready(n.now) }) {
			d.Step(clock.Now(), recorder.Failed{Err: ErrStopping})
			ready = d.Ready(clock.Now())
		}
		switch {
		case ready.Done:
			return ready.Count, ready.Err
		case ready.Watch:
			var err error
			if feed, err = n.Watch([]skipplus.Range{request.IDs}); err != nil {
				d.Step(clock.Now(), recorder.Failed{Err: err})
			}
		case ready.Look:
			var looked recorder.Looked
			n.ReadLedger(func(known *ledger.Ledger, now time.Time) { looked.Outdated = known.Outdated(request.IDs, now) })
			d.Step(clock.Now(), looked)
		case ready.Make != nil:
			count, err := n.change(*ready.Make, abandoned)
			d.Step(clock.Now(), recorder.Made{Count: count, Err: err})
		default:
			core.askWitnesses(d.Subject(), ready.ConfirmReady, func(a recorder.Answered) { d.Step(clock.Now(), a) })
		}
	}
}

// change succeeds only once the next start would find what it has done.
func (n *Node) change(change recorder.Change, abandoned func() bool) (int, error) {
	n.report(recorder.ListChanged{})
	if n.disk != nil && n.disk.hung() {
		return 0, fmt.Errorf("nothing is changed: %w", errHung)
	}
	// Either the change is made or it is given up. Made later, it would take in gateways that have died since.
	var once sync.Once
	var refusal error
	count, made := 0, false
	apply := func() {
		if abandoned != nil && abandoned() {
			refusal = ErrAbandoned
			return
		}
		count, refusal = change.Apply(n.memory.ledger, n.setClock())
		made = refusal == nil
		if made {
			n.logChange(change.Request, count)
		}
	}
	err := awaitDisk(hungAfter, func() error { return n.saveOutage(false, func() { once.Do(apply) }) })
	once.Do(func() {})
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

func (n *Node) logChange(request recorder.Request, count int) {
	what := "retired dark gateways"
	if request.Undo {
		what = "undid the retirement of gateways"
	}
	n.log.Warn(what, "from", request.IDs.From, "to", request.IDs.To, "count", count)
}

// AwaitRetirements reports whether this run has heard the fleet's retirements. Just after the start it waits for them.
func (n *Node) AwaitRetirements() bool {
	for {
		n.mu.Lock()
		fetched, stopped := n.recording.Fetched(clock.Now()), n.stopped
		n.mu.Unlock()
		if fetched.ThisRun || !fetched.Starting || stopped {
			return fetched.ThisRun
		}
		time.Sleep(recorder.LookEvery)
	}
}

// writeRetirements is a [store.Fleet]. It works after the stop too, for the last save.
func (n *Node) writeRetirements(entries []register.Entry) (table register.Table) {
	if _, held := n.heritage.holdBack(entries...); !held && len(entries) > 0 {
		aged := n.memory.ledger.Aged(entries, clock.Steady())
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
		table, now := n.retirements(), clock.Steady()
		m.scribe.post(func() { m.ledger.Follow(table, now) })
	}
	n.record(recorder.Event{Kind: base.EventRegisterChanged})
}

func (n *Node) dateRegister() { n.core.SetDate(clock.Now(), n.memory.timeOfDay().UnixMilli()) }

func (n *Node) logSetAside() {
	for _, r := range n.memory.ledger.TakeSetAside() {
		n.log.Warn("a retirement is set aside, since an undoing or a return may be later: retire the gateway again if it is gone for good",
			"gateway", r.ID, "retired", r.RetiredAt)
	}
}
