package host

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// overflow follows what a host's socket drops for lack of room. That is loss on every leaf's link, on top of its own.
type overflow struct {
	// dropped counts the datagrams since the last sweep, at which the gateway had received so many.
	dropped  int
	received uint64
	// missed is how much of about the last Grace they add up to.
	missed base.Time
}

// review follows each sweep, and reports whether a running leaf's lease may lapse.
func (o *overflow) review(received uint64) bool {
	missed := min(max(o.missed, 0), safety.Grace)
	missed -= missed / (safety.Grace / sweepEvery)
	if o.dropped > 0 {
		share := float64(o.dropped) / (float64(o.dropped) + float64(received-o.received))
		missed += base.Time(share * float64(sweepEvery))
	}
	*o = overflow{received: received, missed: missed}
	return missed >= safety.HostMisses
}
