package pacer

import "fernmoor.example/fernmoor/internal/protocol/base"

// State is the one reading of a gateway's link and processor. Each state is worse than the one before.
// Loss and long round trips do not count, since sending less would not lessen them.
type State uint8

const (
	// Clear means that what is posted now leaves at once.
	Clear State = iota
	// Queued means that it waits: for the budget, a busy slow link or the processor.
	Queued
	// Full means that the link or a lane is dropping datagrams.
	Full
	// Jammed means that the link stays full however little this gateway sends, so all who share it must hold back.
	Jammed
)

const (
	// feederSize is about how many gateways a feeder has.
	feederSize = 32
	// Field links lose less than weatherLoss even for a while, and no link loses overflowLoss unless its queue overflows.
	weatherLoss, overflowLoss = 0.12, 0.25
)

// State returns the reading of link and processor.
func (p *Pacer) State() State {
	switch {
	case p.jam.full(p.self.Now):
		return Jammed
	case p.Flooded() || p.Waiting(Queries) > 0 && p.Waiting(Queries) >= p.depth(Queries) || p.self.SteadyLag() > base.SlowRoundTrip:
		return Full
	case p.Slowed() && p.pressure() > 0.5 || p.Backlog() > p.self.Round || p.self.Lagging():
		return Queued
	}
	return Clear
}

// Flooded reports whether the link itself was full within the last second. Only that excuses silence.
func (p *Pacer) Flooded() bool { return p.self.Now < p.floodedUntil }

// Slowed reports whether the uplink carries less than the budget, and so sets the pace.
func (p *Pacer) Slowed() bool { return p.capacity.slow() || p.Narrow() }

// Narrow reports whether a jam has left a ceiling on what is sent.
func (p *Pacer) Narrow() bool { return p.jam.ceiling > 0 }

// Fragile reports whether the link is narrow, or may be about to prove so.
func (p *Pacer) Fragile() bool {
	return p.Narrow() || p.jam.points > jamPoints/2 && p.RoundTrip() > base.SlowRoundTrip
}

// Lossy reports so much loss that a second copy does better than any retry.
func (p *Pacer) Lossy() bool { return p.loss >= weatherLoss }

// Overflowing reports more loss than weather explains.
func (p *Pacer) Overflowing() bool { return p.loss > overflowLoss }

// Afford reports whether so many small datagrams that are not needed, such as second copies, would hold up nothing that is.
func (p *Pacer) Afford(datagrams int) bool {
	if p.Lossy() && !p.capacity.known() && p.traffic() > quietLoad {
		return false // with too few neighbors for a train, the loss may be its own queue's, and copies would keep that full
	}
	if p.Gauge().AmongJams() && p.self.Listed > 2*feederSize {
		return false // the loss is their full channel's. In a small fleet, one jammed neighbor passes for many
	}
	if p.Lossy() && !p.Slowed() {
		return p.State() < Full && p.Backlog() < p.RoundTrip()/3 // a retry would hold things up for longer
	}
	return p.State() == Clear && p.Strain() < slightStrain && !p.Narrow() && p.Waiting(Notices)+p.Waiting(Queries)+datagrams <= p.Room()
}

// Cost is how long this gateway would take to ask each member of a feeder for its word. That one figure
// covers a long path, a narrow link, a small budget and a busy processor, and decides who does a range's work.
func (p *Pacer) Cost() base.Time {
	if p.Shared() {
		return p.jam.quickest + p.self.Lag // its neighbors wait in the same queue, so nothing is gained by going through them
	}
	sending := p.Takes(feederSize) + p.Backlog()
	if p.Flooded() {
		sending *= 2
	}
	return p.RoundTrip() + sending + p.self.Lag
}

// Takes is how long the budget and the link need for so many queries or reports.
func (p *Pacer) Takes(datagrams int) base.Time {
	if datagrams == 0 {
		return 0 // the usual backlog, which so costs no divisions
	}
	return p.self.Round * base.Time(datagrams) / base.Time(p.Budget())
}

// Backlog is how long a query that is posted now would wait.
func (p *Pacer) Backlog() base.Time { return p.Takes(p.Waiting(Notices) + p.Waiting(Queries)) }
