package proof

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A place is an id as seen by a sweep: itself going right, and its complement going left. So one sweep serves both ways.
type place = uint64

// cover is how far the claims met so far reach.
type cover struct {
	// reach is the place that they end at. With toEnd they take in the end of the line too.
	reach place
	toEnd bool
}

func (c *cover) extend(bound wire.Bound, flip place) {
	switch bound.Kind {
	case wire.BoundEnd:
		c.reach, c.toEnd = math.MaxUint64, true
	case wire.BoundGateway:
		c.reach = max(c.reach, place(bound.ID)^flip)
	case wire.BoundNone:
	}
}

// sweep follows the claims that point one way.
//
// The claims of the dead are older than those of the living, and yield to them: they
// reach no further than the next living gateway, nor past an id that one names.
// They yield to the claim of a dead one inside them too, since that may have joined later.
type sweep struct {
	flip         place
	living, dead cover
	// passed is the place of the last statement.
	passed place
}

// reaches reports whether the ids from the last statement up to this one are covered, and whether the living cover this one too.
func (w *sweep) reaches(s *Statement) (gap, over bool) {
	at := place(s.ID) ^ w.flip
	named := w.passed < w.living.reach && w.living.reach < at
	return w.living.reach >= at || w.dead.reach >= at && !named, w.living.reach > at || w.living.toEnd
}

func (w *sweep) pass(s *Statement, bound wire.Bound) {
	if w.passed = place(s.ID) ^ w.flip; s.Fate == wire.Alive {
		w.dead = cover{}
		w.living.extend(bound, w.flip)
	} else if bound.Kind != wire.BoundNone {
		w.dead = cover{}
		w.dead.extend(bound, w.flip)
	}
}

// derive works out which gaps are closed. Past the outermost statement there is nobody to give a second claim, so one does.
// It must be a living gateway's: one lost notice would otherwise deny a joiner there.
func (p *Proof) derive() {
	rightward := sweep{}
	for i := range p.statements {
		s := &p.statements[i]
		s.closed, s.spanned = rightward.reaches(s)
		rightward.pass(s, s.Right)
	}
	p.endClosed = rightward.living.toEnd

	leftward := sweep{flip: math.MaxUint64}
	for i := len(p.statements) - 1; i >= 0; i-- {
		s := &p.statements[i]
		gap, over := leftward.reaches(s)
		if s.spanned = s.spanned && over; i+1 < len(p.statements) {
			p.statements[i+1].closed = p.statements[i+1].closed && gap
		}
		leftward.pass(s, s.Left)
	}
	p.statements[0].closed = leftward.living.toEnd
	p.closeEnds()
}

// closeEnds keeps word of the dead past the outermost living gateway from opening what its one claim has closed.
func (p *Proof) closeEnds() {
	for i := len(p.statements) - 1; p.endClosed && p.statements[i].Fate != wire.Alive; i-- {
		p.statements[i].closed = true
	}
	for i := 0; p.statements[0].closed && p.statements[i].Fate != wire.Alive; i++ {
		p.statements[i+1].closed = true
	}
}
