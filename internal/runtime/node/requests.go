package node

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// Lookup starts a lookup. It calls done once, perhaps before it returns. The request's Tag is ignored:
// the answer has the one that is returned, which is also for Cancel.
func (n *Node) Lookup(request search.LookupRequest, done func(search.Answer)) uint64 {
	return n.request(n.lookupArrival(request, done))
}

// Lookups starts many in one turn, and returns their tags. Done is told which has ended.
func (n *Node) Lookups(requests []search.LookupRequest, done func(int, search.Answer)) (tags []uint64) {
	arrivals := make([]arrival, len(requests))
	for i, request := range requests {
		arrivals[i] = n.lookupArrival(request, func(answer search.Answer) { done(i, answer) })
		tags = append(tags, arrivals[i].tag)
	}
	for some := range slices.Chunk(arrivals, mostGathered) {
		n.enter(func() []arrival { return some })
	}
	return tags
}

// Range is like Lookup, for one page of a range. If that is streamed, done first gets each partial answer.
func (n *Node) Range(request search.RangeRequest, done func(search.Answer)) uint64 {
	return n.request(n.rangeArrival(request, done))
}

// Inquire is like Lookup, for the condition of a gateway that has been found.
func (n *Node) Inquire(request gateway.InquiryRequest, done func(search.Answer)) uint64 {
	return n.request(n.inquiryArrival(request, done))
}

func (n *Node) lookupArrival(request search.LookupRequest, done func(search.Answer)) arrival {
	return n.newArrival(request.Timeout, done, func(tag uint64, timeout time.Duration) {
		if own, found := n.findAlone(request.ID); found {
			own.Tag = tag
			n.waiting.answer(own)
			return
		}
		request.Tag, request.Timeout = tag, timeout
		n.role.Lookup(n.now, request)
	})
}

func (n *Node) rangeArrival(request search.RangeRequest, done func(search.Answer)) arrival {
	return n.newArrival(request.Timeout, done, func(tag uint64, timeout time.Duration) {
		request.Tag, request.Timeout = tag, timeout
		n.role.Range(n.now, request)
	})
}

func (n *Node) inquiryArrival(request gateway.InquiryRequest, done func(search.Answer)) arrival {
	return n.newArrival(request.Timeout, done, func(tag uint64, timeout time.Duration) {
		request.Tag, request.Timeout = tag, timeout
		n.role.Inquire(n.now, request)
	})
}
