package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// VerdictTries is how many tries a living peer all but never fails, at the loss that this gateway sees.
func (d *Detector) VerdictTries() uint8 { return peer.VerdictTries(d.pacer.Loss()) }

// VerdictAt returns when a neighbor will be found dead if it stays silent, or never if it is not being tried.
func (d *Detector) VerdictAt(n *overlay.Neighbor) base.Time {
	if !n.Challenge.Open() {
		return base.Never
	}
	c := d.conditions()
	return max(n.VerdictAt(&c), d.self.Now)
}

// Doubting reports whether there may be suspects.
func (d *Detector) Doubting() bool { return d.self.Now < d.doubtingUntil }

// Judge turns silence into suspicion, and long silence into a verdict.
func (d *Detector) Judge() {
	d.link.ForgetJunk(d.self.Now)
	d.soundAlarm()
	for _, side := range base.BothSides {
		if n := d.table.Adjacent(side); n != nil {
			n.ProbeAt = min(n.ProbeAt, d.self.Now+max(base.AdjacentEvery, n.Slack)+d.pacer.Timeout(n.EchoTakes()))
		}
	}
	c := d.conditions()
	var gone []*overlay.Neighbor
	for _, n := range d.table.Neighbors {
		if n.Challenge.Open() && d.judge(n, &c) {
			gone = append(gone, n)
		}
		// Others are called only once this link is proved, which so takes no round trip of its own.
		if n.Challenge.Open() && n.Challenge.Tries == n.DoubtTries(&c) && !d.link.WorkedAfter(n.Challenge.FirstAt) && d.controlledAt < n.Challenge.FirstAt {
			d.proveLink(d.self.Now - 2*alarmEvery)
		}
	}
	for _, n := range gone {
		d.remove(n)
	}
	if c.Suspects > 0 {
		d.gatherEvidence(&c)
	}
}

// judge moves one neighbor on, and reports whether it must leave the stable set.
func (d *Detector) judge(n *overlay.Neighbor, c *peer.Conditions) (gone bool) {
	for {
		event, next := n.Judge(c)
		switch {
		case event == peer.Nothing:
			d.self.RepairBy(next)
			return false
		case event == peer.Missed && n.Unproved():
			return true
		case event == peer.Missed:
			d.doubt(n, c)
		case event == peer.Lingered:
			d.table.PresumeDead(n)
		case d.self.Now < d.catchUpUntil:
			d.self.RepairBy(d.catchUpUntil)
			return false
		case event == peer.Condemned && (d.port.DropSilentPath(n.Address, base.MinSilence/2) || n.Helper().IsValid()) && n.Retry(d.self.Now):
			// That may only show that its relay or helper is gone, and it is known to be hard to reach.
		default:
			d.table.PresumeDead(n)
			n.Apply(event)
			return true
		}
	}
}

func (d *Detector) remove(n *overlay.Neighbor) {
	why := overlay.Silent
	switch n.State {
	case peer.Dead:
		for _, witness := range n.Witnesses(!d.pacer.Slowed()) {
			d.pacer.Post(pacer.Chores, witness.Address, &wire.Verdict{ID: n.ID, Boot: n.Boot})
		}
	case peer.Abandoned:
		why = overlay.Abandoned
	default:
		// One that has never been heard is junk, most likely. It is tried further, but displaces nobody meanwhile.
		d.table.Remove(n, overlay.Unproved)
		d.RaiseAlarm()
		return
	}
	d.self.Counters.Evictions++
	d.self.Notice(base.Event{Kind: base.EventPeerLost, Peer: n.Pointer})
	d.table.Remove(n, why)
}

// doubt makes a neighbor a suspect. Failures come in groups, so all the others are probed, and told.
func (d *Detector) doubt(n *overlay.Neighbor, c *peer.Conditions) {
	n.Apply(peer.Missed)
	n.HeardCounter, d.doubtingUntil = n.Counter, d.self.Now+base.MaxPatience
	worked := d.link.WorkedAfter(n.Challenge.FirstAt)
	if c.Suspects++; c.Suspects >= stormSuspects && worked && !c.Flooded {
		d.spreadAlarm(maxReach, 4*c.Usual)
	} else if c.Suspects > 1 {
		d.spreadAlarm(1, 4*c.Usual)
	}
	if !worked {
		d.port.UnpinAddress()
		d.dark = d.dark || c.Suspects >= stormSuspects && c.Suspects == len(d.table.Neighbors)
	}
	d.port.Retest(n.Address)
	d.table.Shun(n.ID)
	if n.Challenge.FirstAt > d.lastAlarm+alarmEvery/4 {
		d.RaiseAlarm()
	}
	for _, other := range d.table.Neighbors {
		if !other.Fragile && !d.pacer.Jammed() && !d.table.Spares(other.ID) {
			other.TellAt = min(other.TellAt, d.self.Now+base.DefaultRound)
		}
	}
}

// gatherEvidence sees to what the suspects' verdicts need.
func (d *Detector) gatherEvidence(c *peer.Conditions) {
	var uncalled []*overlay.Neighbor
	controlAt, since := base.Never, base.LongAgo
	for _, n := range d.table.Neighbors {
		if !n.Doubted() || !n.Challenge.Open() {
			continue
		}
		d.doubtingUntil, since = max(d.doubtingUntil, d.self.Now+base.MinSilence), max(since, n.Challenge.FirstAt)
		lately := d.self.Now - base.MinSilence - n.EchoTakes()
		if n.Challenge.FirstAt < lately && !d.link.WorkedAfter(lately) && d.port.StatesAddress(n.Address) {
			d.port.ForgetAddress() // the echoes may be going elsewhere
		}
		if !d.link.WorkedAfter(max(n.Challenge.FirstAt, lately)) || c.Flooded || d.Helpers.accusedAt > d.Helpers.refutedAt {
			controlAt = d.self.Now
		}
		controlAt = min(controlAt, n.ClosesAt()-2*d.controlGap())
		if at := d.Helpers.callAt(n, c); at <= d.self.Now {
			uncalled = append(uncalled, n)
		} else {
			d.self.RepairBy(at)
		}
	}
	if controlAt <= d.self.Now {
		d.proveLink(since - alarmEvery)
	} else {
		d.self.RepairBy(controlAt)
	}
	if len(uncalled) > 0 {
		d.Helpers.call(uncalled, c)
	}
}

// OnVerdict lets another witness's verdict end the wait here too, once the neighbor has missed a few tries.
func (d *Detector) OnVerdict(m *wire.Verdict) {
	if n := d.table.Neighbors.Find(m.ID); n != nil && n.Boot == m.Boot {
		n.Seconded(d.self.Now)
		d.Shun(n)
	}
}

// Deaf reports whether nothing at all has come in answer to this gateway's tries, for longer than a fade.
func (d *Detector) Deaf() bool {
	return d.Doubting() && d.unansweredAt < d.self.Now-deafAfter-d.link.Delay()
}

// HeardFrom notes any datagram. A fresh one from a suspect puts off its verdict, unless no try can reach it.
func (d *Detector) HeardFrom(from *session.Sender) {
	if from.ID != d.self.ID {
		d.unansweredAt = base.Never
	}
	if !d.Doubting() {
		return
	}
	if n := d.table.Neighbors.At(from.Pointer); n != nil && n.Doubted() && !n.Deaf && from.Boot == n.Boot && from.Counter > n.HeardCounter {
		n.HeardCounter = from.Counter
		n.Heard(d.self.Now, patienceWith(n))
	}
}

// patienceWith is how long being heard can put a verdict off. A full link may pass a gateway's answers to queries and none of its Syncs.
func patienceWith(n *overlay.Neighbor) base.Time {
	if n.Flooded {
		return floodedPatience
	}
	return base.MaxPatience
}

// OnSync takes in what a neighbor's newest Sync says about its silences.
func (d *Detector) OnSync(n *overlay.Neighbor, m *wire.Sync) {
	// One that was silent too may have been in a fade, which has ended now.
	n.Deaf = m.Deaf && d.self.Now-n.HeardAt < base.MinSilence/2+n.Slack
	n.HeardAt, n.Slack, n.Laggard = d.self.Now, base.Time(m.Slack)*wire.SlackUnit, m.Laggard
	n.Fragile, n.Flooded = m.Fragile, m.Flooded
	if m.Flooded || m.Tally.Strain > 0 {
		d.noteSwamped(n)
	}
	switch {
	case m.Flooded && !m.Neighbor && !m.Wanted:
		// A hub goes on saying that its link is full only to those that it holds, or is about to.
		n.Heard(d.self.Now+base.MaxPatience-base.MinSilence, floodedPatience)
	case m.Flooded:
		n.Heard(d.self.Now+base.MinSilence, floodedPatience)
	case !n.Challenge.Open():
		n.Unexcuse(d.self.Now)
	}
}
