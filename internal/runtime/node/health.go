package node

import (
	"context"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/health"
)

// maxCommissions is how many pages a node collects for others at once.
const maxCommissions = 4

// inTurn is a node whose answers wait for one goroutine to take them, since they come under the mutex.
type inTurn struct {
	*Node
	answers chan func()
	// tags are those of all its requests.
	tags []uint64
}

func (n *Node) inTurn() *inTurn {
	return &inTurn{Node: n, answers: make(chan func(), gateway.MaxInquiries)}
}

func (t *inTurn) Range(request search.RangeRequest, done func(search.Answer)) {
	t.tags = append(t.tags, t.Node.Range(request, t.later(done)))
}

func (t *inTurn) Inquire(request gateway.InquiryRequest, done func(search.Answer)) {
	t.tags = append(t.tags, t.Node.Inquire(request, t.later(done)))
}

func (t *inTurn) later(done func(search.Answer)) func(search.Answer) {
	return func(answer search.Answer) { t.answers <- func() { done(answer) } }
}

// Survey gathers the health of a range, and calls progress each round. If the context ends first, the rest is unlisted.
func (n *Node) Survey(ctx context.Context, ids skipplus.Range, progress func(answered int)) health.Tally {
	core := n.inTurn()
	survey, rounds := health.NewSurvey(core, ids), time.NewTicker(n.Status().Round)
	defer rounds.Stop()
	for survey.Round(); !survey.Done() && ctx.Err() == nil; {
		select {
		case take := <-core.answers:
			take()
		case <-rounds.C:
			survey.Round()
			progress(survey.Answered)
		case <-ctx.Done():
		}
	}
	n.Cancel(core.tags...)
	survey.End()
	return survey.Tally
}

// commissioned takes another gateway's request for a page, under the mutex. One that finds no room is asked again.
func (n *Node) commissioned(c gateway.Commission) {
	if n.commissions[c] || len(n.commissions) >= maxCommissions {
		return
	}
	if n.commissions == nil {
		n.commissions = map[gateway.Commission]bool{}
	}
	n.commissions[c] = true
	go n.collect(c)
}

func (n *Node) collect(c gateway.Commission) {
	core := n.inTurn()
	var findings *wire.Findings
	for health.Collect(core, c.Range, func(found wire.Findings) { findings = &found }); findings == nil; {
		(<-core.answers)()
	}
	n.call(func() {
		delete(n.commissions, c)
		n.core.Fulfill(n.now, c, *findings)
	})
}
