package node

import (
	"iter"
	"sync"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Inbox holds answers for a reader that the node cannot wait for. A range's answers name each gateway of one page a few times at most.
type Inbox struct {
	mu      sync.Mutex
	answers []search.Answer
	filled  chan struct{}
}

// NewInbox returns one that is empty.
func NewInbox() *Inbox { return &Inbox{filled: make(chan struct{}, 1)} }

// Put is a request's callback.
func (b *Inbox) Put(answer search.Answer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.answers = append(b.answers, answer); len(b.answers) == 1 {
		b.filled <- struct{}{}
	}
}

// Take waits for answers, and returns none if it is canceled first.
func (b *Inbox) Take(canceled <-chan struct{}) (answers []search.Answer) {
	select {
	case <-b.filled:
	case <-canceled:
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	answers, b.answers = b.answers, nil
	return answers
}

// Expected returns how many ids of a range the roster and the list of leaves have, up to most.
func (n *Node) Expected(r skipplus.Range, most int) (count int) {
	n.mu.Lock()
	known, leaves := n.core.Roster().Known, n.core.LeafList()
	n.mu.Unlock()
	for _, ids := range []iter.Seq[skipplus.ID]{known.Within(r), leaves.Within(r)} {
		for range ids {
			count++
			if count == most {
				return count
			}
		}
	}
	return count
}

// PageSize returns the limit with which a range is listed soonest. Profiles are many times the size of addresses, so their pages stay short.
func (n *Node) PageSize(r skipplus.Range, profiles bool) int {
	if profiles || n.Expected(r, gateway.DefaultLimit) < gateway.DefaultLimit {
		return gateway.DefaultLimit
	}
	return gateway.MaxLimit
}
