package recorded

import (
	"cmp"
	"errors"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

var errNoWatch = errors.New("a simulated agent watches only from its start")

// Request is an operator's. If the process ends first, it is never done.
type Request struct {
	recorder.Request
	Done bool
	// Count is set once the change is made, which the operator learns only when it is done.
	Count int
	Err   error

	decision *recorder.Decision
}

// Decide hands a running agent a request, which goes on as the fleet runs.
func (a *Agent) Decide(request recorder.Request) *Request {
	q := &Request{Request: request, decision: a.run.recorder.Decide(request)}
	a.run.requests = append(a.run.requests, q)
	return q
}

// advance reports whether a request has ended.
func (r *run) advance(q *Request) bool {
	d := q.decision
	for !r.Disk.Failed() {
		ready := d.Ready(r.now())
		switch {
		case ready.Done:
			q.Done, q.Count, q.Err = true, ready.Count, ready.Err
			return true
		case ready.Watch && r.watch == nil:
			d.Step(r.now(), recorder.Failed{Err: errNoWatch})
		case ready.Look:
			r.feed(r.recorder.Feed(r.now()))
			d.Step(r.now(), recorder.Looked{Outdated: r.ledger.Outdated(q.IDs, r.steady())})
		case ready.Make != nil:
			var refusal error
			updated := r.saveRecord(r.recorder.RecordSave(), false, func() { q.Count, refusal = ready.Make.Apply(r.ledger, r.setClock()) })
			d.Step(r.now(), recorder.Made{Count: q.Count, Err: cmp.Or(refusal, updated.Err)})
		default:
			r.ask(d, ready)
			return false
		}
	}
	return false
}

func (r *run) ask(d *recorder.Decision, ready recorder.DecisionReady) {
	for _, witness := range ready.Ask {
		question := d.Subject().Question(witness)
		r.Node.Ask(0, &sim.Call{Inquiry: &question, Timeout: question.Timeout, Done: func(call *sim.Call) {
			d.Step(r.now(), recorder.Answered{Witness: witness, Condition: call.Answer.Condition})
		}})
	}
}
