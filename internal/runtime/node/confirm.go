package node

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// confirmRevocations returns nil once the gateway has reached its fleet, and others have stored all revocations that it holds now.
func (n *Node) confirmRevocations() error {
	subject := recorder.Subject{Revocations: true}
	c, core := recorder.NewConfirmation(clock.Now(), subject), n.inTurn()
	defer func() { n.Cancel(core.tags...) }()
	for n.whileRunning(func() { c.Step(n.now, subject.Surroundings(n.now, n.core)) }) {
		ready := c.Ready()
		if ready.Done {
			return ready.Err
		}
		core.askWitnesses(subject, ready, func(a recorder.Answered) { c.Step(clock.Now(), a) })
	}
	return ErrStopping
}

// whileRunning is a turn that does nothing once the node has begun to stop, and reports whether it has run.
func (n *Node) whileRunning(work func()) (running bool) {
	n.turn(func() {
		running = !n.closing
		if running {
			work()
		}
	})
	return running
}

// askWitnesses returns after the next answer to any question, or when the recorder wants to wake.
func (t *inTurn) askWitnesses(subject recorder.Subject, ready recorder.ConfirmReady, answered func(recorder.Answered)) {
	for _, witness := range ready.Ask {
		t.Inquire(subject.Question(witness), func(a search.Answer) { answered(recorder.Answered{Witness: witness, Condition: a.Condition}) })
	}
	select {
	case take := <-t.answers:
		take()
	case <-time.After(ready.WakeAt - clock.Now()):
	}
}
