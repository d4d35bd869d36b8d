package fernmoor

import (
	"time"

	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// Find returns the gateways whose name, address or one of whose tags holds a text, the dark ones too. It searches the ranges
// that this gateway watches, such as its standing picture, and sends nothing. It fails only with [ErrInvalid].
func (g *Gateway) Find(request FindRequest) (matches Matches, err error) {
	g.node().ReadLedger(func(known *ledger.Ledger, now time.Time) { matches, err = known.Find(request, now) })
	return matches, err
}
