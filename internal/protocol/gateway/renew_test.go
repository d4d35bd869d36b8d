package gateway

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestCopiesThatAreRenewedShareNoNonceOrChallenge(t *testing.T) {
	a, b := newWired(t), newWired(t) // Both have the same entropy and history.
	a.own.Renew(a.now, [32]byte{1})
	b.own.Renew(b.now, [32]byte{2})
	if a.own.port.Boot() == b.own.port.Boot() || a.own.self.Random.Uint64() == b.own.self.Random.Uint64() {
		t.Error("the copies are still alike")
	}
}

func TestARenewedGatewayKeepsItsPlace(t *testing.T) {
	w := newWired(t)
	w.own.Renew(w.now, [32]byte{1})
	w.run(time.Second)
	for _, g := range w.running {
		if n := g.table.Neighbors.Find(wiredID); n != nil && (n.Boot != w.own.port.Boot() || n.Doubted()) {
			t.Errorf("a second later, %d has not taken up the new boot number", g.self.ID)
		}
	}
	w.run(time.Minute)
	w.mustJudge("after a renewal", absentID, tenure.Absent)
	for _, g := range w.running {
		if g.self.Counters.Evictions > 0 {
			t.Errorf("%d has evicted a neighbor", g.self.ID)
		}
	}
}

const replayedID = wiredID + 10

func TestReplaysDoNotKeepADeadGatewayFromBeingDenied(t *testing.T) {
	w, seen := newWired(t), map[string]bool{}
	w.own.config.Repeated = func(_ netip.AddrPort, datagram []byte) bool {
		known := seen[string(datagram)]
		seen[string(datagram)] = true
		return known
	}
	w.replayTheDead()
	w.mustJudge("30 s after its death", replayedID, tenure.Absent)
}

// The driver forgets a datagram after 8,192 others.
func TestForgottenReplaysDoNotKeepADeadGatewayFromBeingDenied(t *testing.T) {
	w := newWired(t)
	w.replayTheDead()
	w.mustJudge("30 s after its death", replayedID, tenure.Absent)
}

// Nothing tells these from the calls of a gateway that has restarted and is slow to hear.
func TestReplaysOfRunsThatWereNeverHeardHoldUpADenialOnlyForAWhile(t *testing.T) {
	earlier := newWired(t)
	recorded := slices.Concat(earlier.recordTheDoomed(1), earlier.recordTheDoomed(2))
	w := newWired(t)
	w.replay(recorded, safety.FloodedPatience+safety.Patience)
	w.mustJudge("75 s after its death", replayedID, tenure.Absent)
}

func (w *wired) replayTheDead() { w.replay(w.recordTheDoomed(1), 30*time.Second) }

// recordTheDoomed returns a minute of a new run's datagrams.
func (w *wired) recordTheDoomed(entropy byte) (recorded []flight) {
	doomed := w.running[replayedID/10-1]
	doomed.Renew(w.now, [32]byte{entropy}) // So that it sends with full headers.
	for range time.Minute / wireTakes {
		w.run(wireTakes)
		for _, f := range w.inFlight {
			if f.from == doomed.config.Address && f.to == w.own.config.Address {
				recorded = append(recorded, f)
			}
		}
	}
	return recorded
}

// replay kills that gateway, and sends a recording of it every second.
func (w *wired) replay(recorded []flight, lasts time.Duration) {
	w.running = slices.DeleteFunc(w.running, func(g *Gateway) bool { return g.self.ID == replayedID })
	for range lasts / time.Second {
		w.inFlight = append(w.inFlight, recorded...)
		w.run(time.Second)
	}
}

func TestReplaysOfAnothersWordDoNotKeepADeadGatewayFromBeingDenied(t *testing.T) {
	w := newWired(t)
	doomed, helper := w.running[replayedID/10-1], w.running[0]
	w.inFlight = nil
	helper.port.Begin()
	helper.port.Put(&wire.Sought{By: wire.Pointer{ID: replayedID, Address: doomed.config.Address}})
	helper.pacer.Send(w.own.config.Address, pacer.Echoes)
	w.replay(slices.Clone(w.inFlight), 2*time.Minute)
	w.mustJudge("two minutes after its death", replayedID, tenure.Absent)
	w.run(time.Minute)
	w.mustJudge("a minute after the last replay", replayedID, tenure.Absent)
}
