package gateway

import "fernmoor.example/fernmoor/internal/protocol/safety"

// audit derives again all that can be derived, and pulls every timer back into
// its range. It is what lets repair start from any state, not only from any pointers.
func (g *Gateway) audit() {
	g.self.AuditAt = g.self.Now + g.self.Jitter(auditEvery)
	g.answeredUntil = min(g.answeredUntil, g.self.Now+safety.LongestRoundTrip)
	g.departures.audit(g.self.Now)
	g.self.Audit()
	g.port.Audit()
	g.pacer.Audit()
	damaged := g.table.Audit()
	if g.detector.Audit(); damaged {
		g.detector.Alarm.Raise()
		g.pacer.Gauge().ForgetJams()
		for _, n := range g.table.Neighbors {
			n.ForgetWays()
		}
	}
	g.table.Reselect()
	g.census.Audit()
	g.inquiries.Audit()
	g.exchange.Audit()
	auditVersion(g)
	g.contacts.Audit()
	g.join.Audit()
	g.tenure.Audit()
	g.roster.Audit()
	g.merge.Audit()
	if g.roster.LongOnIsland() || g.roster.AwaitsTimeline() {
		g.retirements.NeedTimeline()
	}
	g.retirements.Audit()
	if g.roster.CaughtUp() && g.retirements.CaughtUp() {
		g.census.FollowRetirements(g.retirements.Table(), g.LeafList().Knows)
	}
	g.identity.audit()
	g.leaves.audit()
	g.seekHosts()
	g.publisher.Audit()
	g.detector.Watched = g.publisher.HasSubscribers()
	g.watcher.Audit()
	g.caller.Audit()
	g.tellTroubles()
	g.self.RepairSoon()
}
