package node

import (
	"sync"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// doubtedAtOnce lookups leave most of the budget to clients. A pass is short, since all count as dark in the end, asked for or not.
const doubtedAtOnce, doubtedInAPass = 16, 256

// askAfterDoubted tells the ledger which ids of a new roster are dark, and not still joining.
func (n *Node) askAfterDoubted() {
	m := &n.memory
	ids := m.ledger.Doubted(clock.Steady())
	if len(ids) == 0 || !m.asking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer m.asking.Store(false)
		var askers sync.WaitGroup
		for first := range doubtedAtOnce {
			askers.Go(func() {
				answers := make(chan search.Answer, 1)
				for i := first; i < min(len(ids), doubtedInAPass); i += doubtedAtOnce {
					n.Lookup(search.LookupRequest{ID: ids[i], Timeout: refereeTimeout}, func(a search.Answer) { answers <- a })
					if (<-answers).Outcome != search.NotFound {
						return
					}
					m.ledger.NoteDenial(ids[i])
				}
			})
		}
		askers.Wait()
		n.turn(func() {
			n.record(recorder.ExpectedChanged{})
			n.updateLedger()
		})
	}()
}
