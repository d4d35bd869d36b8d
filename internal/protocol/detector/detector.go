// Package detector decides when to probe each neighbor, and turns silence into
// suspicion, alarms and verdicts. It owns each neighbor's overlay.Watch.
package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Detector is what failure detection knows beyond the single neighbor.
type Detector struct {
	self  *base.Self
	port  *session.Port
	pacer *pacer.Pacer
	table *overlay.Table

	// alarmAt is when all neighbors are next to be probed; lastAlarm, when they last were.
	alarmAt, lastAlarm base.Time
	// alarmingUntil: this gateway asks its neighbors to do the same, and those up to reach hops away.
	alarmingUntil base.Time
	reach         uint8
	// echoAt is when the latest challenge that was answered began: a time at which this gateway's own link worked.
	echoAt base.Time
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
	return Detector{
		self: self, port: port, pacer: link, table: table,
		alarmAt: base.Never, lastAlarm: base.LongAgo, echoAt: self.Now, alarmingUntil: self.Now, catchUpUntil: self.Now,
	}
}
