package node

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// confirmRevocations returns nil once the gateway has reached its fleet, and others have stored all revocations that it holds now.
func (n *Node) confirmRevocations() error { return n.confirm(recorder.Subject{Revocations: true}) }

// confirm drives a [recorder.Confirmation] to its end.
func (n *Node) confirm(subject recorder.Subject) error {
	c, core := recorder.NewConfirmation(Clock(), subject), n.inTurn()
	defer func() { n.Cancel(core.tags...) }()
	for {
		running := false
		n.turn(func() {
			running = !n.closing
			c.Step(n.now, subject.Surroundings(n.now, n.core))
		})
		ready := c.Ready()
		switch {
		case !running:
			return ErrStopping
		case ready.Done:
			return ready.Err
		}
		for _, witness := range ready.Ask {
			core.Inquire(subject.Question(witness), func(a search.Answer) {
				c.Step(Clock(), recorder.Answered{Witness: witness, Condition: a.Condition})
			})
		}
		select {
		case take := <-core.answers:
			take()
		case <-time.After(ready.WakeAt - Clock()):
		}
	}
}
