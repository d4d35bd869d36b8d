package pacer

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

func TestTriesThatAreLostInABlinkShowNoJam(t *testing.T) {
	const roundTrip, lostTries, neighbors = 400 * time.Millisecond, 4, 20
	for name, apart := range map[string]base.Time{"a blink": 0, "a full queue": 200 * time.Millisecond} {
		p := newPacer(1, func(netip.AddrPort, []byte) {})
		p.self.Joined, p.self.Now = true, time.Hour
		p.Observe(roundTrip)
		for range neighbors {
			p.self.Now += apart
			now := p.self.Now
			p.sent.Add(now, quietLoad)
			tried := base.Challenge{FirstAt: now - roundTrip - time.Second, LastAt: now - roundTrip, Tries: lostTries + 1}
			p.ObserveEcho(&tried, lostTries, roundTrip, roundTrip)
		}
		if p.Narrow() != (apart > 0) {
			t.Errorf("after %s, narrow is %v", name, p.Narrow())
		}
	}
}
