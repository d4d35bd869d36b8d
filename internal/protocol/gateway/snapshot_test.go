package gateway

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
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

func TestAFleetThatNoWatchCouldFollowIsWarnedOf(t *testing.T) {
	for _, size := range [...]int{100_000, watch.MaxMembers, watch.MaxMembers + 1} {
		ids := make([]skipplus.ID, size)
		for i := range ids {
			ids[i] = skipplus.ID(1 + i)
		}
		config := Config{ID: 1, Keys: []wire.Key{{1}}, Round: DefaultRound, Budget: DefaultBudget}
		config.Roster.Known, _ = config.Roster.Known.With(ids...)
		warnings := New(0, config, new(recorder)).Status(0).Warnings
		if warns := slices.Contains(warnings, base.Warning{Code: base.WarnFleetTooLarge}); warns != (size > watch.MaxMembers) {
			t.Errorf("with %d, it warns of %v", size, warnings)
		}
	}
}
