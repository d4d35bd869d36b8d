package tenure

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// place is the way to a tenure's start. Being neighbors is mutual, so those who could deny a gateway are those in its
// own range, and it is placed once all of them that it knows of hold it.
type place struct {
	// obstacles are the gateways in range that did not hold this one at the last review.
	obstacles []obstacle
	// holders held this gateway when it was placed.
	holders  []skipplus.ID
	reviewAt base.Time
	// clearIn is the edition of the table in which the rule last picked only neighbors.
	clearIn uint64
}

type obstacle struct {
	id    skipplus.ID
	since base.Time
}

// Review takes a gateway toward its place, and keeps it hearing its neighbors.
// It reports whether it has just looked at the place, which is when a join may go on.
func (t *Tenure) Review() (looked bool) {
	now, p := t.Self.Now, &t.place
	if len(t.Table.Neighbors) == 0 {
		t.since, p.obstacles = base.Never, nil
		return false
	}
	t.reviewBlocks()
	t.Vetoes.SpreadReprieves()
	if quietAt := t.heardAt + base.AdjacentEvery + t.Pacer.Timeout(0); now < quietAt {
		t.Self.RepairBy(quietAt)
	} else if now < t.deafAt() {
		t.Detector.ProbeNow(t.Table.Quickest()) // the adjacent neighbors may just be slow
	}
	if t.Self.Joined && t.since != base.Never {
		return false
	}
	if every := t.Self.Round / 2; (p.reviewAt - every - now).Abs() >= every {
		p.reviewAt, looked = now+every, true
		t.followHolders()
		if t.held() && t.since > now {
			t.since, p.holders = now, t.holders()
		}
	}
	if looked && !t.Self.Calm() && !t.Table.Anchored() {
		t.Self.RepairBy(now + base.LongPause) // a new fleet's idle turns alone would keep a shared core full
	} else {
		t.Self.RepairBy(p.reviewAt)
	}
	return looked
}

// holders returns the neighbors that hold this gateway, if it is joining a fleet that runs.
func (t *Tenure) holders() (ids []skipplus.ID) {
	if t.Self.Joined || !t.Table.Anchored() {
		return nil
	}
	for _, n := range t.Table.Neighbors {
		if n.InOrder() {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// lastHolder returns the one last heard of those that have held a joiner since it was placed, or nil.
func (t *Tenure) lastHolder() (last *overlay.Neighbor) {
	for _, id := range t.place.holders {
		if n := t.Table.Neighbors.Find(id); n != nil && n.InOrder() && (last == nil || n.HeardAt() > last.HeardAt()) {
			last = n
		}
	}
	return last
}

// followHolders keeps one of them heard. If all are lost, no view may have listed the joiner during its wait, which so begins anew.
func (t *Tenure) followHolders() {
	switch last := t.lastHolder(); {
	case last == nil && len(t.place.holders) > 0:
		t.since, t.place.holders = base.Never, nil
	case last != nil && t.Self.Now-last.HeardAt() > t.Link().Consent()*2/3:
		t.Detector.ProbeNow(last)
	}
}

// Unheld reports whether all who held a joiner when it was placed may have given it up since.
func (t *Tenure) Unheld() bool {
	last := t.lastHolder()
	return last != nil && t.lapsed(last)
}

func (t *Tenure) lapsed(n *overlay.Neighbor) bool {
	return t.Self.Now-n.HeardAt() > t.Link().Consent()
}

// held reports whether no obstacle is left. One that has stood for long no longer counts: the
// neighbors that still list it have by then had their views, which list this gateway, confirmed by it.
func (t *Tenure) held() bool {
	now, before, blocked := t.Self.Now, t.place.obstacles, false
	t.place.obstacles = nil
	note := func(id skipplus.ID) {
		o := obstacle{id, now}
		if i := slices.IndexFunc(before, func(o obstacle) bool { return o.id == id }); i >= 0 {
			o.since = min(before[i].since, now)
		}
		t.place.obstacles, blocked = append(t.place.obstacles, o), blocked || now-o.since < 3*t.needs(Recent)
	}
	for _, n := range t.Table.Neighbors {
		if !n.InOrder() && !n.Joining { // one that is joining denies nobody, and has this gateway wait in any case
			note(n.ID)
		}
	}
	t.place.eachUnheld(t.Table, note)
	return !blocked && slices.ContainsFunc(t.Table.Neighbors, (*overlay.Neighbor).InOrder)
}

// eachUnheld shows note the gateways in range that are no neighbors. A joiner looks twenty times a second, mostly at the same table.
func (p *place) eachUnheld(table *overlay.Table, note func(skipplus.ID)) {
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

// PlacedAt is when this gateway found its place, or never while it looks for it.
func (t *Tenure) PlacedAt() base.Time { return t.since }

// Unplace says that the place found so far does not count.
func (t *Tenure) Unplace() { t.since = base.Never }

// Obstructed reports whether some gateway in range did not hold this one at the last review.
func (t *Tenure) Obstructed() bool { return len(t.place.obstacles) > 0 }

// Consented reports whether all in range hold this gateway, and have said so too lately to have reached a verdict on it since.
func (t *Tenure) Consented() bool {
	return !t.Obstructed() && !slices.ContainsFunc(t.Table.Neighbors, t.lapsed)
}

// Acknowledge ends the join. From now on, the gateway may not be denied.
func (t *Tenure) Acknowledge() {
	t.Self.Joined, t.place = true, place{}
	t.Self.RepairBy(t.place.reviewAt)
}

// Contested reports whether some in range may still hold this id at another address. No wait makes up for their consent.
func (t *Tenure) Contested() bool {
	withholds := func(n *overlay.Neighbor) bool { return !n.InOrder() }
	return t.Contacts.Twin.Contested() && (t.Obstructed() || t.Contacts.Wanting() || slices.ContainsFunc(t.Table.Neighbors, withholds))
}

// UnsureFor is how much longer the loss of some gateway, one apart, may keep others out of this gateway's view.
func (t *Tenure) UnsureFor(apart skipplus.ID) (left base.Time) {
	for _, f := range t.former {
		takes := t.needs(Recent)
		if f.left {
			takes /= 3 // it cannot be back from a fade, and no verdict holds the repair up
		}
		if f.id != apart {
			left = max(left, f.at-t.Self.Now+takes)
		}
	}
	return left
}
