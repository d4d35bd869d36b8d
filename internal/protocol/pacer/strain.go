package pacer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// Reports count for strainMemories times a rate's memory, and beside calmReports that were not busy, so that a lone one says little.
	strainMemories, calmReports = 2, 8
	// Below slightStrain, the fleet has room for copies.
	slightStrain = 0.05
	// A gateway is busy once a report would wait for one part in busyParts of a round.
	busyParts = 4
	// So it is beyond busyLag, or the retries of those with CPU to spare would keep its core full.
	busyLag = 400 * time.Millisecond
)

// strain counts the reports that this gateway has lately heard, and those of them whose senders were busy.
type strain struct {
	all, busy base.Rate
	// lastBusy is the gateway that the last of those was about.
	lastBusy skipplus.ID
}

// Busy reports whether what is posted now would have to wait for the budget, or has waited for the processor.
func (p *Pacer) Busy() bool {
	return p.Waiting(Notices)+p.Waiting(Queries) > p.Room()+p.Budget()/busyParts || p.self.SteadyLag() > busyLag
}

// HearReport counts a report or a relayed datagram, which says whether its sender was Busy.
// A run of them about one gateway counts once, since a popular id's crowd says nothing of the fleet.
func (p *Pacer) HearReport(about skipplus.ID, busy bool) {
	s, now := &p.strain, p.self.Now/strainMemories
	if s.all.Add(now, 1); busy && about != s.lastBusy {
		s.busy.Add(now, 1)
		s.lastBusy = about
	}
}

// Strain is the share of those who answer this gateway that are short of budget or CPU, from 0 to 1.
func (p *Pacer) Strain() float64 {
	now := p.self.Now / strainMemories
	busy := p.strain.busy.LevelAt(now)
	if busy == 0 {
		return 0
	}
	return min(busy/(p.strain.all.LevelAt(now)+calmReports), 1)
}

// Queueing is how long a query and its report may wait in the lanes of a fleet under that strain.
func (p *Pacer) Queueing() base.Time { return base.Time(p.Strain() * float64(2*longestWait)) }
