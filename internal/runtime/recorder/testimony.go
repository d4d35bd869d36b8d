package recorder

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// idsInATurn keep the core from other work for well under a millisecond.
const idsInATurn = 256

// Testimony returns the calls, each for one turn of the core, that tell it what watches have seen of retired gateways.
// Their neighbors may all have died with them. Zero is the steady time at which the core's clock read that.
func Testimony(l *ledger.Ledger, zero time.Time) (turns []func(base.Time, *gateway.Gateway)) {
	for runs := range slices.Chunk(l.RunsOfRetired(), idsInATurn) {
		turns = append(turns, func(now base.Time, core *gateway.Gateway) {
			for _, run := range runs {
				if core.LeafList().Knows(run.ID) {
					run.At = run.HeardAt
				}
				core.SawRun(now, run.ID, run.At.Sub(zero))
			}
		})
	}
	return append(turns, LostSight(l, zero)...)
}

// LostSight returns those of them that say since when an agent that is cut off has not seen the gateways which it has retired.
func LostSight(l *ledger.Ledger, zero time.Time) (turns []func(base.Time, *gateway.Gateway)) {
	for losses := range slices.Chunk(l.RetiredBeyondCut(), idsInATurn) {
		turns = append(turns, func(now base.Time, core *gateway.Gateway) {
			for _, lost := range losses {
				core.LostSight(now, lost.ID, lost.At.Sub(zero))
			}
		})
	}
	return turns
}
