package detector

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// One observer's silence is no verdict. It has the suspect's other neighbors try it, and some gateways that are
// not its neighbors. Nobody reports a failure: a living suspect that any of them reaches answers to all its
// neighbors, through the one that reached it. So the dead cost only the tries.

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
		if !d.link.WorkedAfter(max(n.Challenge.FirstAt, lately)) || c.Flooded {
			controlAt = d.self.Now
		}
		controlAt = min(controlAt, n.ClosesAt()-2*d.controlGap())
		if at := d.callAt(n, c); at <= d.self.Now {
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
		d.call(uncalled, c)
	}
}

// callAt is when others are next to be asked about a suspect. Calls about all suspects go together.
func (d *Detector) callAt(n *overlay.Neighbor, c *peer.Conditions) base.Time {
	calls, lastAt := n.Calls()
	wanted := uint8(stormCalls)
	if c.Suspects < stormSuspects {
		wanted = loneCalls
	}
	if n.Reported {
		wanted /= 2
	}
	at := min(d.calledAt, d.self.Now) + max(callEvery, 2*d.controlGap())
	switch {
	case !d.link.WorkedAfter(n.Challenge.FirstAt):
		return base.Never // its echo may be as late as everyone's
	case n.ClosesAt() > d.self.Now+base.MinSilence:
		return n.ClosesAt() - base.MinSilence // it has said that its link is full
	case calls >= wanted:
		return max(at, lastAt+base.MinSilence+n.EchoTakes())
	case calls > 0:
		return max(at, lastAt+n.EchoTakes())
	}
	return at
}

// call asks others to try the suspects.
func (d *Detector) call(suspects []*overlay.Neighbor, c *peer.Conditions) {
	d.calledAt = d.self.Now
	d.self.RepairBy(d.self.Now + callEvery)
	var sought []wire.Pointer
	for _, n := range suspects {
		if calls, _ := n.Calls(); calls == 0 {
			d.tellWitnesses(n, c)
		}
		n.Called(d.self.Now)
		sought = append(sought, n.Pointer)
	}
	// One helper lies far off in id, since blocks tend to follow districts.
	far := d.anyNeighbor(func(n *overlay.Neighbor) bool { return d.helpful(n) && d.outermost(n) }, d.helpful, idle)
	other := d.anyNeighbor(func(n *overlay.Neighbor) bool { return n != far && d.helpful(n) }, func(n *overlay.Neighbor) bool { return n != far && idle(n) })
	for _, helper := range [...]*overlay.Neighbor{far, other} {
		if helper != nil {
			d.seek(helper.Address, sought, false)
		}
	}
}

func idle(n *overlay.Neighbor) bool { return n.Confirmed && !n.Doubted() && n.Challenge.Tries <= 1 }

// helpful neighbors have answered lately, and soon.
func (d *Detector) helpful(n *overlay.Neighbor) bool {
	return idle(n) && d.self.Now-n.HeardAt < 2*alarmEvery && n.EchoTakes() <= d.pacer.Timeout(0)
}

func (d *Detector) outermost(n *overlay.Neighbor) bool {
	i, _ := d.table.Neighbors.Search(n.ID)
	return min(i, len(d.table.Neighbors)-1-i) < outerNeighbors
}

// tellWitnesses names a suspect to its other neighbors, so that all their clocks start together.
// The first to notice a lone failure tells them all. Anyone else tells a few that its Syncs do not reach.
func (d *Detector) tellWitnesses(n *overlay.Neighbor, c *peer.Conditions) {
	all := !n.Reported && c.Suspects == 1 && !c.Storm && !c.Flooded && !d.pacer.Lossy()
	witnesses := slices.DeleteFunc(d.table.ViewOf(n), func(p wire.Pointer) bool {
		return p.ID == d.self.ID || !all && (d.table.Neighbors.Find(p.ID) != nil || d.table.IsShunned(p))
	})
	d.self.Random.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	if !all {
		witnesses = witnesses[:min(len(witnesses), fewWitnesses)]
	}
	for _, witness := range witnesses {
		d.pacer.Post(pacer.Chores, witness.Address, &wire.Suspect{IDs: []skipplus.ID{n.ID}})
	}
}

func (d *Detector) seek(helper netip.AddrPort, pointers []wire.Pointer, answering bool) {
	for len(pointers) > 0 {
		part := wire.Fitting(pointers, session.MaxMessageBytes-d.port.SizeOf(&wire.Seek{}))
		pointers = pointers[len(part):]
		d.pacer.Post(pacer.Chores, helper, &wire.Seek{Answering: answering, Pointers: part})
	}
}

// OnSeek tries gateways for another, and keeps nothing of it.
func (d *Detector) OnSeek(from *session.Sender, m *wire.Seek) {
	for _, pointer := range m.Pointers {
		if n := d.table.Neighbors.At(pointer); pointer.ID != d.self.ID && (n == nil || !n.Doubted()) {
			d.pacer.Post(pacer.Chores, pointer.Address, &wire.Sought{By: from.Pointer, Answering: m.Answering})
		}
	}
}

// OnSought takes in a third gateway's word that it hears both this one and another.
func (d *Detector) OnSought(from *session.Sender, m *wire.Sought) {
	if n := d.table.Neighbors.At(m.By); n != nil && n.Challenge.Open() {
		n.Heard(d.self.Now, base.MaxPatience)
		if n.Doubted() && !n.Helper().IsValid() {
			n.ProbeAt = d.self.Now
		}
		n.FoundBy(from.Address)
	}
	if !m.Answering {
		d.seek(from.Address, []wire.Pointer{m.By}, true)
	}
}

// OnAccused takes in a Sync from a neighbor that suspects this gateway, or has heard that another does.
// Its tries may be arriving and the echoes not, so it is probed in turn.
func (d *Detector) OnAccused(n *overlay.Neighbor, from *session.Sender, m *wire.Sync) {
	if m.Nonce&base.TryMask < base.BriefTries || from.Via.IsValid() {
		d.accusedAt = d.self.Now // others may not get through at all
	}
	d.Probe(n)
	d.port.Retest(n.Address)
}

// refute has a neighbor that has just echoed tell all the others that this gateway lives, if that is in doubt.
func (d *Detector) refute(helper *overlay.Neighbor) {
	gap := max(callEvery, 2*d.controlGap()) + d.statedDelay()
	if d.accusedAt <= d.refutedAt || d.self.Now-d.accusedAt > base.MinSilence+gap || (d.self.Now-d.refutedAt).Abs() < gap {
		return
	}
	d.refutedAt = d.self.Now
	var told []wire.Pointer
	for _, n := range d.table.Neighbors {
		if n != helper && d.self.Now-n.HeardAt > gap || n.Challenge.Open() {
			told = append(told, n.Pointer)
		}
	}
	d.seek(helper.Address, told, true)
}

// RelayFor returns a neighbor through which to try a stranger that does not answer, or an address that is not valid.
// One that holds the stranger is the likeliest to reach it.
func (d *Detector) RelayFor(stranger wire.Pointer, onlyHolders bool) netip.AddrPort {
	holds := func(n *overlay.Neighbor) bool { return idle(n) && d.table.Hints.Holds(n.Slot, stranger.ID) }
	if n := d.anyNeighbor(holds, func(n *overlay.Neighbor) bool { return !onlyHolders && idle(n) }); n != nil {
		return n.Address
	}
	return netip.AddrPort{}
}

// TestPaths tries the direct way to the peers that are reached through a relay.
func (d *Detector) TestPaths(share pacer.Share) {
	for {
		to, due := d.port.BeginTest(func(at base.Time) bool { return d.pacer.MaySend(at, share) })
		if !due {
			return
		}
		d.pacer.Send(to, share)
	}
}
