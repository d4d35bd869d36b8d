// Package detector decides when to probe each neighbor, has other gateways try those that stay silent,
// and carries out what package peer concludes. It owns each neighbor's peer.Watch.
package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// parts are what the types of this package work with.
type parts struct {
	self  *base.Self
	port  *session.Port
	pacer *pacer.Pacer
	table *overlay.Table
}

// Detector is what failure detection knows beyond the single neighbor.
type Detector struct {
	parts
	Helpers  Helpers
	Firewall Firewall

	link peer.OwnLink
	// dark: several neighbors fell silent, and nobody has answered since.
	dark bool
	// unansweredAt is when the first try was sent since anything came from another gateway, or never.
	unansweredAt base.Time
	// toldDelay is the delay of that link which all neighbors were last probed with.
	toldDelay base.Time
	// controlledAt is when a neighbor was last probed to prove it.
	controlledAt base.Time

	// alarmAt is when all neighbors are next to be probed; lastAlarm, when they last were.
	alarmAt, lastAlarm base.Time
	// alarmingUntil: this gateway asks its neighbors to do the same, and those up to reach hops away.
	alarmingUntil base.Time
	reach         uint8
	// After a late wake-up, echoes may lie unread until catchUpUntil.
	catchUpUntil base.Time
	// excuseAt is when the neighbors may next be told of a flood.
	excuseAt base.Time
	// doubtingUntil: there may be suspects.
	doubtingUntil base.Time
	// disproved are hints that failed their challenge, named to their holders until disprovedUntil.
	disproved      []skipplus.ID
	disprovedUntil base.Time
}

// New returns a detector that suspects nobody.
func New(self *base.Self, port *session.Port, link *pacer.Pacer, table *overlay.Table) Detector {
	shared := parts{self, port, link, table}
	return Detector{
		parts: shared, link: peer.NewOwnLink(self.Now), controlledAt: base.LongAgo,
		Firewall:     Firewall{parts: shared, checkedAt: base.LongAgo},
		Helpers:      Helpers{parts: shared, calledAt: base.LongAgo, refutedAt: base.LongAgo, accusedAt: base.LongAgo, answeredAt: base.LongAgo},
		unansweredAt: base.Never, alarmAt: base.Never, lastAlarm: base.LongAgo, alarmingUntil: self.Now, catchUpUntil: self.Now,
	}
}

func (d *Detector) conditions() peer.Conditions {
	c := peer.Conditions{
		Now: d.self.Now, Link: &d.link, Loss: d.pacer.Loss(), Typical: d.pacer.RoundTrip(), Usual: d.pacer.Timeout(0),
		Flooded: d.pacer.Flooded(), Storm: d.self.Now < d.alarmingUntil && d.reach > 0,
		Narrow: d.pacer.Narrow(),
	}
	if d.Doubting() {
		c.Jams = d.jams()
		for _, n := range d.table.Neighbors {
			if n.Doubted() {
				c.Suspects++
			}
		}
	}
	return c
}

// jams counts the links that are jammed, of this gateway's and its neighbors'.
func (p parts) jams() (count int) {
	if p.pacer.Jammed() {
		count++
	}
	for _, n := range p.table.Neighbors {
		if n.Fragile && n.Flooded && p.self.Now-n.HeardAt < jamsLast {
			count++
		}
	}
	return count
}
