package gateway

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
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
	var shown error
	if w.replayTheDead(); w.own.tenure.Judge(replayedID, tenure.Recent) != tenure.Absent {
		shown = errors.New("it is not denied 30 s after its death")
	}
	knownbug.Sometimes(t, "k26-nonces-of-a-resumed-snapshot", shown)
	w.run(time.Minute)
	w.mustJudge("a minute after the last replay", replayedID, tenure.Absent)
}

func (w *wired) replayTheDead() {
	dead := w.running[replayedID/10-1]
	dead.Renew(w.now, [32]byte{1}) // So that it sends with full headers.
	var recorded []flight
	for range time.Minute / wireTakes {
		w.run(wireTakes)
		for _, f := range w.inFlight {
			if f.from == dead.config.Address && f.to == w.own.config.Address {
				recorded = append(recorded, f)
			}
		}
	}
	w.running = slices.DeleteFunc(w.running, func(g *Gateway) bool { return g == dead })
	for range 30 {
		w.inFlight = append(w.inFlight, recorded...)
		w.run(time.Second)
	}
}
