package gateway

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

// Repair may have many seconds of work for a shared core. If all of it began at once, turns would come so late
// that gateways gave one another up, which makes more work. So what can wait goes at the processor's pace.
const (
	// Beyond a lag of restFrom, a gateway sends so many datagrams that can wait in the time by which it is over.
	restFrom, restedDatagrams = 400 * time.Millisecond, 4
	// It rests for so many late turns at most.
	restedTurns = 4
)

// mend takes a step of mending, unless the gateway is resting from the last. Those who call it are answered all the same.
func (g *Gateway) mend(take step, share pacer.Share) {
	now, lag, before := g.self.Now, g.self.SteadyLag(), g.self.Counters.SentDatagrams
	latest := now + restedTurns*lag
	if g.restUntil = min(g.restUntil, latest); now < g.restUntil && now != g.mendedAt {
		g.self.RepairBy(g.restUntil)
		g.contacts.AnswerCallers(share)
		return
	}
	take(g, share)
	sent := base.Time(g.self.Counters.SentDatagrams - before)
	g.mendedAt, g.restUntil = now, min(max(g.restUntil, now)+sent*max(lag-restFrom, 0)/restedDatagrams, latest)
}

// echoShare lets a gateway that lags answer all who wait. Those that the pace held back would wait for another late turn.
func (g *Gateway) echoShare(share pacer.Share) pacer.Share {
	if g.self.Lag > 0 && !g.pacer.Slowed() {
		return pacer.Echoes
	}
	return share
}
