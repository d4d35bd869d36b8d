package roster

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A bulletin reaches each gateway once, down a tree that nobody stores. It comes with a stretch of the line, which its receiver
// shares out among a few delegates there. The stretch of one that does not confirm is shared out again, among its own neighbors.
const (
	// delegates is how many there are on each side.
	delegates = 4
	// slowCopies is about how many neighbors send a gateway on a slow link a copy, since a tree among such gateways takes too long.
	slowCopies = 4
	maxErrands = 128
)

// errand is a bulletin that has yet to be confirmed.
type errand struct {
	to wire.Pointer
	wire.Bulletin
	tries uint8
	// It is sent again at dueAt. The ids set out from here at beganAt.
	dueAt, beganAt base.Time
}

// OnBulletin takes in ids on their way up or down.
func (r *Roster) OnBulletin(from *session.Sender, m *wire.Bulletin) {
	if m.Number != 0 {
		r.pacer.Post(pacer.Notices, from.Address, &wire.Noted{Number: m.Number})
	}
	switch {
	case m.Rising:
		r.raise(m.IDs...)
	case m.Onward:
		r.publish(m.IDs, m.Range)
	default:
		r.publish(m.IDs, skipplus.Only(r.self.ID))
	}
}

// OnNoted ends an errand.
func (r *Roster) OnNoted(m *wire.Noted) {
	r.errands = slices.DeleteFunc(r.errands, func(e errand) bool { return e.Number == m.Number })
}

// publish adds the ids of a bulletin, and passes them on to a stretch.
func (r *Roster) publish(ids []skipplus.ID, to skipplus.Range) {
	if r.history.passed(ids, to) {
		return
	}
	ids = slices.Clone(ids)
	r.history.bulletins = appendCapped(r.history.bulletins, bulletin{r.self.Now, ids, to})
	r.shareOut(ids, to, r.self.ID, r.self.Now)
	_, renewed := r.add(true, ids...)
	if len(renewed) == 0 {
		return
	}
	for _, n := range r.table.Neighbors {
		if r.slow(n) && r.self.Random.IntN(len(r.table.Neighbors)) < slowCopies {
			r.pacer.Post(pacer.Notices, n.Address, &wire.Bulletin{IDs: ids})
		}
	}
}

func (r *Roster) slow(n *overlay.Neighbor) bool {
	return n.EchoTakes() > 2*max(base.SlowRoundTrip, r.pacer.RoundTrip())
}

// heeds reports whether a neighbor can be expected to pass a bulletin on.
func (r *Roster) heeds(n *overlay.Neighbor) bool {
	return n.Confirmed() && !n.Missing(r.self.Now) && !r.since(n.UnheededAt, base.ShunFor)
}

// quick reports whether it would do so at once.
func (r *Roster) quick(n *overlay.Neighbor) bool {
	return r.heeds(n) && !r.slow(n) && !n.Slowed && !n.Lagging()
}

// shareOut has ids passed on to all of a stretch but one gateway.
func (r *Roster) shareOut(ids []skipplus.ID, stretch skipplus.Range, but skipplus.ID, beganAt base.Time) {
	for _, side := range base.BothSides {
		end := endOf(&stretch, side)
		if *end == but || !stretch.Contains(but) {
			continue
		}
		near := step(but, side)
		chosen := r.delegatesWithin(between(near, *end), but, side)
		for i, to := range chosen {
			// Each has all that lies between it and the next, and the first also what lies before it.
			far := *end
			if i+1 < len(chosen) {
				far = chosen[i+1].ID - skipplus.ID(side.Step())
			}
			r.send(errand{to: to, Bulletin: wire.Bulletin{IDs: ids, Onward: true, Range: between(near, far)}, beganAt: beganAt})
			near = step(far, side)
		}
	}
}

// delegatesWithin returns the last few gateways of a stretch, going outward from an id beside it, which makes the tree shallow.
// They are quick neighbors if there are any, and at worst gateways that only views name.
func (r *Roster) delegatesWithin(stretch skipplus.Range, from skipplus.ID, side base.Side) (found []wire.Pointer) {
	for _, serves := range [...]func(*Roster, *overlay.Neighbor) bool{(*Roster).quick, (*Roster).heeds} {
		for n := range r.table.Neighbors.Outward(from, side) {
			if stretch.Contains(n.ID) && serves(r, n) {
				found = append(found, n.Pointer)
			}
		}
		if len(found) > 0 {
			return found[max(len(found)-delegates, 0):]
		}
	}
	hints, last := &r.table.Hints, from
	for i := hints.Beside(from, side); hints.Has(i) && stretch.Contains(hints.Entries[i].ID); i += side.Step() {
		if h := hints.Entries[i]; h.ID != last && !h.Shunned(overlay.TickOf(r.self.Now)) {
			found, last = append(found, hints.Pointer(h)), h.ID
		}
	}
	return found[max(len(found)-delegates, 0):]
}

// send begins an errand.
func (r *Roster) send(e errand) {
	if len(r.errands) < maxErrands {
		r.numbered = max(r.numbered+1, 1)
		e.Number = r.numbered
	}
	if r.try(&e); e.Number != 0 {
		r.errands = append(r.errands, e)
	}
}

func (r *Roster) try(e *errand) {
	e.tries, e.dueAt = e.tries+1, r.self.Now+r.answerTakes(e.to.Address)
	slices.Sort(e.IDs)
	e.IDs = slices.Compact(e.IDs) // in case they are junk
	r.pacer.Post(pacer.Notices, e.to.Address, &e.Bulletin)
}

// answerTakes is how long to wait for a gateway that answers at once. Where processors are late, another try would only add to their work.
func (r *Roster) answerTakes(address netip.AddrPort) base.Time {
	takes := r.pacer.Timeout(0)
	if n := r.neighborAt(address); n != nil {
		if takes = r.pacer.Timeout(n.EchoTakes()); n.Lagging() {
			takes += base.LongPause
		}
	}
	return takes + r.pacer.Backlog() + 2*r.self.Lag
}

// retryErrands tries those that are due again, or elsewhere.
func (r *Roster) retryErrands() {
	now := r.self.Now
	var failed []errand
	for i := range r.errands {
		switch e := &r.errands[i]; {
		case e.dueAt > now:
		case e.tries < base.BriefTries:
			r.try(e)
		default:
			failed = append(failed, *e)
		}
	}
	for _, e := range failed {
		r.OnNoted(&wire.Noted{Number: e.Number})
		if n := r.table.Neighbors.At(e.to); n != nil {
			n.UnheededAt = now
		}
		switch {
		case e.Rising:
			r.raise(e.IDs...)
		case r.lately(e.beganAt, r.SpreadTakes()):
			r.shareOut(e.IDs, e.Range, e.to.ID, e.beganAt)
		}
	}
}

func step(id skipplus.ID, side base.Side) skipplus.ID { return id + skipplus.ID(side.Step()) }

func between(a, b skipplus.ID) skipplus.Range { return skipplus.Range{From: min(a, b), To: max(a, b)} }

func endOf(r *skipplus.Range, side base.Side) *skipplus.ID {
	return [...]*skipplus.ID{base.Left: &r.From, base.Right: &r.To}[side]
}
