package gateway

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Each layer's own test looks inside it.
func TestNoLayerIsLeftOutOfScramble(t *testing.T) {
	g := New(0, Config{ID: 1, Address: coretest.Peer(1).Address, Keys: []wire.Key{{1}}, Round: DefaultRound, Budget: DefaultBudget}, new(recorder))
	g.Plant(0, []Planted{{Pointer: coretest.Peer(2)}}, false)
	g.Inquire(0, InquiryRequest{Gateway: coretest.Peer(2), Timeout: MaxTimeout})
	coretest.MustScrambleAll(t, g, func(s base.Scrambler) { g.Scramble(0, s.Rand, s.Junk) }, map[string]string{
		"Gateway.config":   "the settings",
		"Gateway.wakeAt":   "replaced by the next Advance",
		"Gateway.exchange": "its state lies with the neighbors",
		"Gateway.farewell": "the process is about to end",
		"Gateway.entropy":  "any state is as good as another",
	})
}
