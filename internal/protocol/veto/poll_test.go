package veto_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestGatewaysThatManyReachDirectlyProveNoTie(t *testing.T) {
	for name, c := range map[string]struct {
		helpers      int
		direct, tied bool
	}{
		"many reach them":            {helpers: 4, direct: true},
		"only as many as hubs do":    {helpers: 3, direct: true, tied: true},
		"many do so through a relay": {helpers: 4, tied: true},
	} {
		lost := right[:2]
		r := bereft(lost...)
		r.forgetInViews(lost...)
		for range 3 * safety.LongestVeto / step {
			r.Self.Now += step
			r.testimony(wire.Testimony{Walled: true}, 0, lost...)
			r.review()
			for _, asked := range repairtest.Only[*wire.Seek](r.Take()) {
				if asked.To <= left[c.helpers-1] {
					r.OnSought(repairtest.From(asked.To), &wire.Sought{By: coretest.Peer(asked.Message.Pointers[0].ID), Answering: true, Direct: c.direct})
				}
			}
		}
		if r.Tied() != c.tied {
			t.Errorf("%s: a tie: %v", name, r.Tied())
		}
	}
}

func TestAPollAsksBeyondTheNeighbors(t *testing.T) {
	lost, strangers := right[:2], repairtest.Span(500, 590, 10)
	r := bereft(lost...)
	for _, n := range r.Table.Neighbors {
		r.Show(n.ID, strangers...)
	}
	for range 3 * safety.LongestVeto / step {
		r.Self.Now += step
		r.testimony(wire.Testimony{Walled: true}, 0, lost...)
		r.review()
		for _, asked := range repairtest.Only[*wire.Seek](r.Take()) {
			if asked.Message.Poll && asked.To >= strangers[0] {
				r.OnPoll(repairtest.From(asked.To), &wire.Sought{By: asked.Message.Pointers[0], Answering: true, Poll: true})
			}
		}
	}
	if r.Tied() {
		t.Error("gateways that only the neighbors miss prove a tie")
	}
}
