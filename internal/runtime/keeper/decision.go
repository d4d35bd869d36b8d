package keeper

import (
	"errors"
	"fmt"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/watches"
)

// ErrAbandoned says that nobody waits for a change any longer. Made now, it would overrule later ones, and take in later deaths.
var ErrAbandoned = errors.New("nothing is changed: the caller has given up")

// decision does what a [recorder.Decision] asks.
type decision struct {
	*recorder.Decision
	asker
	ids       skipplus.Range
	abandoned func() bool
	done      func(int, error)

	timer timer
	// feed is nil unless the range is watched for it, and change unless that is on its way to the disk.
	feed   *watches.Feed
	change *change
}

// Decide is [ledger.Ledger.Retire] or its undoing, logged, spread, and saved here and on another machine.
// It ends with [ErrAbandoned] if abandoned, which may be nil, is true after all waits.
//
// Done is called once, under the driver's mutex, with how many gateways have changed.
// A [*recorder.UnconfirmedError] says that only the other machine is in doubt. After any other error, the count says whether it was taken.
func (k *Keeper) Decide(request recorder.Request, abandoned func() bool, done func(count int, err error)) {
	d := &decision{Decision: k.recorder.Decide(request), asker: asker{k: k}, ids: request.IDs, abandoned: abandoned, done: done}
	d.timer.ring = d.advance
	k.requests = append(k.requests, d)
	d.advance()
}

// Fetched says how much the gateway knows of the fleet's retirements.
func (k *Keeper) Fetched() recorder.Fetched { return k.recorder.Fetched(k.driver.Clock()) }

func (d *decision) step(in recorder.DecisionInput) {
	d.Step(d.k.driver.Clock(), in)
	d.advance()
}

func (d *decision) advance() {
	k := d.k
	if d.ended || d.change != nil {
		return
	}
	if k.closing {
		d.Step(k.driver.Clock(), recorder.Failed{Err: ErrStopping})
	}
	ready := d.Ready(k.driver.Clock())
	k.setTimer(&d.timer, ready.WakeAt)
	switch {
	case ready.Done:
		d.finish(ready.Count, ready.Err)
	case ready.Watch:
		var err error
		if d.feed, err = k.Watch([]skipplus.Range{d.ids}, false); err != nil {
			d.step(recorder.Failed{Err: err})
		}
	case ready.Look:
		k.driver.Go(d.look)
	case ready.Make != nil:
		d.beginChange(*ready.Make)
	default:
		d.askWitnesses(d.Subject(), ready.Ask, func(a recorder.Answered) { d.step(a) })
	}
}

func (d *decision) look() {
	looked := recorder.Looked{Outdated: d.k.Ledger.Outdated(d.ids, d.k.CatchUp())}
	d.k.driver.Turn(func() { d.step(looked) })
}

func (d *decision) stop() {
	if d.change == nil {
		d.advance()
	} else if d.k.stopped {
		d.change.giveUp(ErrStopping)
	}
}

func (d *decision) finish(count int, err error) {
	d.end()
	d.k.stopTimer(&d.timer)
	d.k.dropRequest(d)
	if d.feed != nil && !d.k.stopped {
		d.feed.CloseInTurn()
	}
	d.done(count, err)
}

// change is made within a save, and succeeds only once the next start would find what it has done.
// Either it is made or it is given up. Made later, it would take in gateways that have died since.
type change struct {
	recorder.Change
	decision *decision
	timeout  *timer
	// givenUp is why it is waited for no longer.
	givenUp error
	// applying: the disk's job is changing the ledger. After that it is made, or has a refusal.
	applying, made bool
	refusal        error
	count          int
}

func (d *decision) beginChange(wanted recorder.Change) {
	k, c := d.k, &change{Change: wanted, decision: d}
	d.change = c
	k.record(recorder.ListChanged{})
	c.timeout = k.after(k.config.HungAfter, func() { c.giveUp(ErrHung) })
	if k.Hung() {
		c.giveUp(ErrHung)
		return
	}
	k.write(func() error { return k.Folder.saveRecordNow(false, c.apply) }, c.end)
}

// apply has the disk's turn.
func (c *change) apply() {
	k := c.decision.k
	var wanted bool
	k.driver.Hold(func() {
		wanted = c.givenUp == nil
		c.applying = wanted
	})
	if !wanted {
		return
	}
	count, refusal := 0, ErrAbandoned
	if abandoned := c.decision.abandoned; abandoned == nil || !abandoned() {
		count, refusal = c.Apply(k.Ledger, k.SetClock())
	}
	if refusal == nil {
		c.log(count)
	}
	applied := func() {
		c.applying, c.made, c.count, c.refusal = false, refusal == nil, count, refusal
		if c.givenUp != nil {
			c.end(c.givenUp)
		}
	}
	k.always(applied)
}

func (c *change) log(count int) {
	what := "retired dark gateways"
	if c.Undo {
		what = "undid the retirement of gateways"
	}
	c.decision.k.log.Warn(what, "from", c.IDs.From, "to", c.IDs.To, "count", count)
}

func (c *change) giveUp(cause error) {
	c.givenUp = cause
	if !c.applying {
		c.end(cause)
	}
}

// end takes how the save has gone. Only its first call counts.
func (c *change) end(err error) {
	d := c.decision
	if d.change != c {
		return
	}
	d.change = nil
	d.k.stopTimer(c.timeout)
	switch {
	case c.refusal != nil:
		err = c.refusal
	case err == nil:
	case c.made:
		err = fmt.Errorf("this agent has taken the decision, but cannot save it, so a restart may undo it: %w", err)
	case !errors.Is(err, ErrStopping):
		err = fmt.Errorf("nothing is changed: %w", err)
	}
	d.step(recorder.Made{Count: c.count, Err: err})
}
