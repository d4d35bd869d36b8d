package gateway

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// unlikely leads wait for all other repair. After a storm there are hundreds, and nearly all are dead.
func (g *Gateway) unlikely(l *lead) bool {
	return g.now < g.liveness.doubtingUntil &&
		(l.standing == rumor || l.standing == hearsay && (l.challenge.open() || g.liveness.outage.Contains(l.ID)))
}

// promising leads may yet change the stable set.
func (g *Gateway) promising(l *lead) bool {
	return (l.wanted || l.direct) && (l.standing == held || l.standing == hearsay && l.challenge.tries <= briefTries && !g.forsaken(l))
}

// forsaken leads are unlikely, and in no neighbor's view.
func (g *Gateway) forsaken(l *lead) bool { return g.unlikely(l) && len(g.hints.withID(l.ID)) == 0 }

// findOutage marks the stretch around this gateway in which every neighbor has lately fallen silent.
// A fast link gains nothing by that, as it can try all the leads from there in a second.
func (g *Gateway) findOutage() {
	g.liveness.outage = skipplus.Range{From: g.id, To: g.id}
	if g.now < g.liveness.doubtingUntil && g.gate.link.slowed() {
		g.liveness.outage = skipplus.Range{From: g.outageEnd(left, 0), To: g.outageEnd(right, skipplus.MaxID)}
	}
}

// outageEnd returns the farthest suspect or newly lost peer on one side that has no answering neighbor before it.
func (g *Gateway) outageEnd(side side, bound skipplus.ID) skipplus.ID {
	end := g.id
	for n := range g.neighbors.outward(g.id, side) {
		if !n.doubted {
			bound = n.ID
			break
		}
		end = n.ID
	}
	for _, k := range g.lost {
		if g.now-k.lostAt < maxPatience && skipplus.Between(end, k.ID, bound) {
			end = k.ID
		}
	}
	return end
}
