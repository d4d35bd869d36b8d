package tenure

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// fewHolders are more than may have forgotten a gateway by chance.
const fewHolders = 3

// Place is the way to a tenure's start. Being neighbors is mutual, so those who could deny a gateway are those in its
// own range, and it is placed once all of them that it knows of hold it.
type Place struct {
	Parts
	// since is when this gateway found its place, or never while it looks for it.
	since base.Time
	// obstacles are the gateways in range that did not hold this one at the last review.
	obstacles []obstacle
	// holders held this gateway when it was placed.
	holders []skipplus.ID
	// settled are those that a joiner has once found in order, or joining. Trouble with them is as if it had come after the place was found,
	// and only rules out a quick join. Beside a few that keep restarting, no moment might be free of it.
	settled  base.Notices
	reviewAt base.Time
	// clearIn is the edition of the table in which the rule last picked only neighbors.
	clearIn uint64
}

type obstacle struct {
	id    skipplus.ID
	since base.Time
}

// review reports whether it has just looked at the place.
func (p *Place) review() (looked bool) {
	now := p.Self.Now
	if p.Self.Joined && p.since != base.Never {
		return false
	}
	if every := p.Self.Round / 2; (p.reviewAt - every - now).Abs() >= every {
		p.reviewAt, looked = now+every, true
		p.followHolders()
		if p.held() && p.since > now {
			p.since, p.holders = now, p.presentHolders()
		}
		if p.Contacts.PutsOff() {
			p.since, p.holders = base.Never, nil
		}
	}
	if looked && !p.Self.Calm() && !p.Table.Anchored() {
		p.Self.RepairBy(now + base.LongPause) // a new fleet's idle turns alone would keep a shared core full
	} else {
		p.Self.RepairBy(p.reviewAt)
	}
	return looked
}

// presentHolders returns the neighbors that hold this gateway, if it is joining a fleet that runs.
func (p *Place) presentHolders() (ids []skipplus.ID) {
	if p.Self.Joined || !p.Table.Anchored() {
		return nil
	}
	for _, n := range p.Table.Neighbors {
		if n.InOrder() {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// lastHolder returns the one last heard of those that have held a joiner since it was placed, or nil.
func (p *Place) lastHolder() (last *overlay.Neighbor) {
	for _, id := range p.holders {
		if n := p.Table.Neighbors.Find(id); n != nil && n.StillHolds() && (last == nil || n.HeardAt() > last.HeardAt()) {
			last = n
		}
	}
	return last
}

// followHolders keeps one of them heard. If all are lost, no view may have listed the joiner during its wait, which so begins anew.
func (p *Place) followHolders() {
	switch last := p.lastHolder(); {
	case last == nil && len(p.holders) > 0:
		p.since, p.holders, p.settled = base.Never, nil, nil
	case last != nil && p.Self.Now-last.HeardAt() > p.Link().Consent()*2/3:
		p.Detector.ProbeNow(last)
	}
}

// Unheld reports whether all who held a joiner when it was placed may have given it up since.
func (p *Place) Unheld() bool {
	last := p.lastHolder()
	return last != nil && p.lapsed(last)
}

func (p *Place) lapsed(n *overlay.Neighbor) bool {
	return p.Self.Now-n.HeardAt() > p.Link().Consent()
}

// held reports whether no obstacle is left. One that has stood for long no longer counts: the
// neighbors that still list it have by then had their views, which list this gateway, confirmed by it.
func (p *Place) held() bool {
	now, before, blocked := p.Self.Now, p.obstacles, false
	p.obstacles = nil
	note := func(id skipplus.ID) {
		o := obstacle{id, now}
		if i := slices.IndexFunc(before, func(o obstacle) bool { return o.id == id }); i >= 0 {
			o.since = min(before[i].since, now)
		}
		p.obstacles, blocked = append(p.obstacles, o), blocked || !p.settled.Has(id) && now-o.since < 3*p.Link().Repair()
	}
	for _, n := range p.Table.Neighbors {
		if !n.InOrder() && !n.Joining { // one that is joining denies nobody, and has this gateway wait in any case
			note(n.ID)
		} else if !p.Self.Joined && p.Table.Anchored() {
			p.settled.Add(n.ID, now, maxFormer)
		}
	}
	p.eachUnheld(note)
	return !blocked && slices.ContainsFunc(p.Table.Neighbors, (*overlay.Neighbor).InOrder)
}

// eachUnheld shows note the gateways in range that are no neighbors. A joiner looks twenty times a second, mostly at the same table.
func (p *Place) eachUnheld(note func(skipplus.ID)) {
	table := p.Table
	if p.clearIn == table.Edition() && !slices.ContainsFunc(table.Neighbors, (*overlay.Neighbor).PresumedDead) {
		return
	}
	p.clearIn = table.Edition()
	for _, side := range base.BothSides {
		table.Rule().Picks(side, func(h *overlay.Hint) bool {
			if table.Neighbors.Find(h.ID) == nil {
				p.clearIn = 0
				note(h.ID)
			}
			return true
		})
	}
}

// Since is when this gateway found its place, or never while it looks for it.
func (p *Place) Since() base.Time { return p.since }

// GiveUp says that the place found so far does not count.
func (p *Place) GiveUp() { p.since, p.settled = base.Never, nil }

// Obstructed reports whether some gateway in range did not hold this one at the last review.
func (p *Place) Obstructed() bool { return len(p.obstacles) > 0 }

// Consented reports whether all in range hold this gateway, and have said so too lately to have reached a verdict on it since.
func (p *Place) Consented() bool {
	return !p.Obstructed() && !slices.ContainsFunc(p.Table.Neighbors, p.lapsed)
}

// Acknowledge ends the join. From now on, the gateway may not be denied.
func (p *Place) Acknowledge() {
	p.Self.Joined, *p = true, Place{Parts: p.Parts, since: p.since}
	p.Self.RepairBy(p.reviewAt)
}

// Disputed is Contested, until most in range hold this gateway. Those have had their verdict on the other address.
// So it may say where it runs, and the last trial of a slow or starved neighbor holds up only its join.
func (p *Place) Disputed() bool {
	if !p.Contested() {
		return false
	}
	holders := 0
	for _, n := range p.Table.Neighbors {
		if n.InOrder() && !n.Joining {
			holders++
		}
	}
	return holders < fewHolders || holders <= len(p.obstacles)
}

// Contested reports whether some in range may still hold this id at another address. No wait makes up for their consent.
func (p *Place) Contested() bool {
	withholds := func(n *overlay.Neighbor) bool { return !n.InOrder() }
	return p.Contacts.Twin.Contested() && (p.Obstructed() || p.Contacts.Wanting() || slices.ContainsFunc(p.Table.Neighbors, withholds))
}
