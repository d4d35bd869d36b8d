package route

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// parkedFor outlasts a usual verdict. An origin that has to wait longer asks again.
	parkedFor = 2 * base.MinSilence
	// parkedPerDatagram times the budget caps the origins that wait here.
	parkedPerDatagram = 16
	// A gap with fewer than narrowGap ids known inside it is taken over within estateTakes of the verdict.
	narrowGap   = 64
	estateTakes = base.MinSilence / 2
)

// parked is an origin that waits for the verdict on a neighbor, or for this gateway to claim a gap again.
type parked struct {
	// subject is that neighbor, or this gateway at the address where the query found it.
	subject wire.Pointer
	// side is where the gap lies, and bound where the claim ended that the origin was told.
	side  base.Side
	bound wire.Bound
	asker reply.Asker
	until base.Time
}

// park keeps an origin. A deputy's latest poll stands for its earlier ones.
func (r *Router) park(q *wire.Query, p parked) {
	r.parked = slices.DeleteFunc(r.parked, func(old parked) bool {
		return old.subject == p.subject && old.side == p.side && old.asker.Origin == q.Origin && (old.asker.Nonce == q.Nonce || q.Direct)
	})
	if len(r.parked) < parkedPerDatagram*r.Self.Budget {
		p.asker, p.until = reply.AskerOf(q, r.lastHop), r.Self.Now+parkedFor
		p.asker.Path = nil
		r.parked = append(r.parked, p)
	}
}

// Gone answers those who wait for the verdict on a neighbor.
func (r *Router) Gone(id skipplus.ID) {
	m, ok := r.Witness.Verdict(id)
	r.parked = slices.DeleteFunc(r.parked, func(p parked) bool {
		if p.subject.ID == id && ok {
			r.Replier.Reply(&m, p.asker)
		}
		return p.subject.ID == id
	})
}

// faces reports whether some of a range lies on one side of a gateway.
func faces(asked skipplus.Range, id skipplus.ID, side base.Side) bool {
	return [...]bool{asked.From < id, id < asked.To}[side]
}

// forecast says in a report how the gap on one side stands. If it is narrow and about to be
// taken over, the origin is kept and told again then, which spares it a canvass of its own.
func (r *Router) forecast(q *wire.Query, side base.Side, word *wire.Report) {
	now, n, due := r.Self.Now, r.Table.Adjacent(side), r.Witness.LastVerdict()+estateTakes-r.Self.Now
	silent := n != nil && q.Doubt && q.Way == wire.Beside && r.silent(n)
	if silent {
		r.Detector.Probe(n)
	}
	switch {
	case r.Claims.Vouches(side) && !(silent && n.Challenge.Tries > 1):
		if silent {
			r.park(q, parked{subject: q.To, side: side, bound: r.Claims.Bound(side)})
		}
		return
	case n != nil && (n.Doubted() || silent):
		due = max(r.verdictIn(n), 0) + estateTakes/2
	}
	gap := skipplus.Range{To: skipplus.MaxID}
	*[...]*skipplus.ID{&gap.To, &gap.From}[side] = r.Self.ID
	for far := range r.Table.Neighbors.Outward(r.Self.ID, side) {
		if !far.Suspect(now) {
			*[...]*skipplus.ID{&gap.From, &gap.To}[side] = far.ID
			break
		}
	}
	if due <= 0 || len(r.Witness.Near(gap)) >= narrowGap {
		word.Dark = true
		return
	}
	word.Due = max(word.Due, wire.InPaceUnits(due))
	r.park(q, parked{subject: q.To, side: side, bound: r.Claims.Bound(side)})
}

// reviewParked tells the origins whose gap has been claimed, and drops those that have waited too long.
func (r *Router) reviewParked() {
	if len(r.parked) == 0 {
		return
	}
	now, vouches := r.Self.Now, [...]bool{r.Claims.Vouches(base.Left), r.Claims.Vouches(base.Right)}
	r.parked = slices.DeleteFunc(r.parked, func(p parked) bool {
		mended := p.subject.ID == r.Self.ID && vouches[p.side] && r.Claims.Bound(p.side) != p.bound
		if mended {
			m := wire.Report{Run: []wire.Pointer{p.subject}, Left: r.Claims.Bound(base.Left), Right: r.Claims.Bound(base.Right), Twin: r.Self.TwinAt()}
			m.Silent = r.Witness.Silent(r.claimedPart(skipplus.Range{To: skipplus.MaxID}))
			r.Replier.Reply(&m, p.asker)
		}
		return mended || p.until <= now || p.until > now+parkedFor
	})
	if len(r.parked) == 0 {
		r.parked = nil
	}
}
