package gateway

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
)

func TestAGatewayThatSkimsTakesInOnlyTheStrangerThatItHasChallenged(t *testing.T) {
	const newcomer = wiredID + 1
	w, address := newWired(t), coretest.Peer(newcomer).Address
	w.start(newcomer, address, w.own.config.Address)
	skimUntil := func(done func() bool) {
		for range 50 {
			if done() {
				return
			}
			others := w.inFlight[:0]
			for _, f := range w.inFlight {
				if f.from == address && f.to == w.own.config.Address {
					w.own.Skim(w.now, f.from, f.datagram)
				} else {
					others = append(others, f)
				}
			}
			w.inFlight = others
			w.run(wireTakes)
		}
	}
	held := func() bool { return w.own.table.Neighbors.Find(newcomer) != nil }
	if skimUntil(held); held() || w.own.contacts.Len() > 0 {
		t.Fatal("it has read the call of a stranger")
	}
	for !w.own.contacts.Awaits(address) {
		w.run(wireTakes)
	}
	challenged := w.now
	if skimUntil(held); w.now-challenged > 2*wireTakes {
		t.Errorf("it has dropped the echo of its challenge, and took %v", w.now-challenged)
	}
}

func TestAGatewayThatSkimsGivesUpARelayThatItDoesNotNeed(t *testing.T) {
	const other = wiredID + 1
	w, peer := newWired(t), coretest.Peer(other)
	w.start(other, peer.Address, w.own.config.Address)
	w.run(time.Minute)
	w.own.port.LearnPath(peer, coretest.Peer(other+1).Address)
	for range 20 {
		flying := w.inFlight
		w.inFlight = nil
		for _, f := range flying {
			if f.to == w.own.config.Address {
				w.own.Skim(w.now, f.from, f.datagram)
			} else {
				w.inFlight = append(w.inFlight, f)
			}
		}
		if w.run(wireTakes); !w.own.port.Relays(peer.Address) {
			return
		}
	}
	t.Error("it has dropped the answers to its tests of the direct way")
}
