package gateway

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// recorder is a driver that keeps all that was sent.
type recorder struct{ sent string }

func (r *recorder) Send(_ netip.AddrPort, datagram []byte) { r.sent += string(datagram) }
func (*recorder) Answer(search.Answer)                     {}
func (*recorder) Notice(base.Event)                        {}

func TestReadingStatusInAStallChangesNothing(t *testing.T) {
	run := func(read bool) string {
		var r recorder
		seeds := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7470")}
		g := New(0, Config{ID: 1, Keys: []wire.Key{{1}}, Seeds: seeds, Round: DefaultRound, Budget: DefaultBudget}, &r)
		if wakeAt := g.Advance(0); read {
			g.Status(wakeAt + DefaultRound)
		}
		g.Advance(time.Minute)
		return r.sent
	}
	if run(true) != run(false) {
		t.Error("the gateway acts otherwise after its status was read")
	}
}
