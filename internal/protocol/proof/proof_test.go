package proof_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var word = coretest.Word

func proofOf(reports ...*wire.Report) *proof.Proof {
	p := new(proof.Proof)
	for _, m := range reports {
		p.Add(m)
	}
	return p
}

func span(from, to skipplus.ID) skipplus.Range { return skipplus.Range{From: from, To: to} }

func toEnd(m *wire.Report) *wire.Report {
	m.Right = wire.Bound{Kind: wire.BoundEnd}
	return m
}

func TestWhatLeavesAHole(t *testing.T) {
	const alive, dead, suspect = wire.Alive, wire.Dead, wire.Suspected
	for name, c := range map[string]struct {
		reports []*wire.Report
		holes   []skipplus.Range
	}{
		"nothing":                          {nil, []skipplus.Range{span(10, 30)}},
		"a run":                            {[]*wire.Report{word(alive, 0, 0, 10, 20, 30)}, nil},
		"a claim from one side":            {[]*wire.Report{word(alive, 0, 30, 10), word(alive, 0, 0, 30)}, []skipplus.Range{span(11, 29)}},
		"claims that end at one unheard":   {[]*wire.Report{word(alive, 0, 20, 10), word(alive, 20, 0, 30)}, []skipplus.Range{span(11, 29)}},
		"a verdict between them":           {[]*wire.Report{word(alive, 0, 20, 10), word(dead, 10, 30, 20), word(alive, 20, 0, 30)}, nil},
		"a suspect between them":           {[]*wire.Report{word(alive, 0, 20, 10), word(suspect, 10, 30, 20), word(alive, 20, 0, 30)}, []skipplus.Range{span(20, 20)}},
		"a suspect that the living span":   {[]*wire.Report{word(alive, 0, 30, 10), word(suspect, 0, 0, 20), word(alive, 10, 0, 30)}, nil},
		"the dead alone":                   {[]*wire.Report{word(dead, 0, 40, 5), word(dead, 5, 0, 40)}, nil},
		"the dead, over one that is named": {[]*wire.Report{word(alive, 0, 20, 4), word(dead, 4, 40, 5), word(dead, 5, 0, 40)}, []skipplus.Range{span(10, 30)}},
		"the dead, past one that lives":    {[]*wire.Report{word(dead, 0, 40, 5), word(alive, 5, 0, 20), word(dead, 5, 0, 40)}, []skipplus.Range{span(21, 30)}},
		"the last gateway":                 {[]*wire.Report{toEnd(word(alive, 0, 0, 10))}, nil},
		"no witness":                       {[]*wire.Report{word(wire.Unknown, 5, 40, 20)}, []skipplus.Range{span(10, 30)}},
		"two witnesses, a claim each":      {[]*wire.Report{word(alive, 0, 20, 10), word(dead, 10, 0, 20), word(suspect, 0, 30, 20), word(alive, 20, 0, 30)}, nil},
	} {
		if got := slices.Collect(proofOf(c.reports...).Holes(span(10, 30))); !slices.Equal(got, c.holes) {
			t.Errorf("%s: the holes are %d, want %d", name, got, c.holes)
		}
	}
}

func TestAGatewaysOwnWordOutranksAVerdictInEitherOrder(t *testing.T) {
	own, verdict := word(wire.Alive, 10, 30, 20), word(wire.Dead, 5, 40, 20)
	for _, p := range []*proof.Proof{proofOf(own, verdict), proofOf(verdict, own)} {
		if s := p.Statements()[0]; s.Fate != wire.Alive || s.Right != wire.BoundAt(30) || p.Add(own) || p.Add(verdict) {
			t.Errorf("it holds %+v, or took a repeat for news", s)
		}
	}
}

func TestAnotherGatewaysProofClosesItsSpanAndMakesNoClaims(t *testing.T) {
	m := word(wire.Alive, 0, 0, 10, 20, 40)
	m.Proved, m.Span, m.Twin = true, span(10, 25), coretest.Peer(99).Address
	p := proofOf(m)
	if got := slices.Collect(p.Holes(span(10, 40))); !slices.Equal(got, []skipplus.Range{span(26, 39)}) {
		t.Errorf("the holes are %d", got)
	}
	if p.TwinOf(40) != m.Twin || p.TwinOf(20).IsValid() {
		t.Error("the twin is not that of the run's last alone")
	}
	if p.Reset(); p.Len() != 0 || len(slices.Collect(p.Holes(span(10, 25)))) != 1 {
		t.Error("something outlived a reset")
	}
}

func TestOthersProofsAreCapped(t *testing.T) {
	var p proof.Proof
	for id := range skipplus.ID(10000) {
		p.Add(&wire.Report{Fate: wire.Unknown, Proved: true, Span: span(id, id)})
	}
	if part, _ := p.Proved(span(0, 9999)); part.To > 1000 {
		t.Errorf("it keeps %d", part.To+1)
	}
}

func TestAroundAddsOnlyTheFlanksThatARangeNeeds(t *testing.T) {
	p := proofOf(word(wire.Alive, 0, 0, 10, 20, 30, 40, 50))
	for r, want := range map[skipplus.Range]int{span(20, 40): 3, span(21, 39): 3, span(15, 45): 5, span(22, 23): 2, span(60, 70): 1} {
		if got := len(p.Around(r)); got != want {
			t.Errorf("around %d are %d, want %d", r, got, want)
		}
	}
}

// naive decides about one id at a time, straight from the rule.
type naive []proof.Statement

func passes(s proof.Statement, id skipplus.ID) bool {
	bound := [...]wire.Bound{s.Left, s.Right}[base.SideOf(s.ID, id)]
	return bound.Kind == wire.BoundEnd && s.ID != id || bound.Kind == wire.BoundGateway && skipplus.Between(s.ID, id, bound.ID)
}

// covered reports whether a claim from one side passes over an id, and on to the next statement or the end of the line.
func (n naive) covered(id skipplus.ID, from base.Side) bool {
	behind, ahead := n.beside(id, from), n.beside(id, 1-from)
	facing := func(s proof.Statement) wire.Bound { return [...]wire.Bound{s.Right, s.Left}[from] }
	reaches := func(s proof.Statement) bool {
		return facing(s).Kind == wire.BoundEnd || len(ahead) > 0 && (facing(s) == wire.BoundAt(ahead[0].ID) || passes(s, ahead[0].ID))
	}
	named, hidden := false, false
	for _, s := range behind {
		if s.Fate == wire.Alive && reaches(s) {
			return true
		}
		last, bound := behind[0].ID, facing(s)
		named = named || s.Fate == wire.Alive && bound.Kind == wire.BoundGateway && bound.ID != last && base.SideOf(last, bound.ID) != from
	}
	for _, s := range behind {
		if hidden = hidden || s.Fate == wire.Alive; !hidden && !named && len(ahead) > 0 && reaches(s) {
			return true
		}
		hidden = hidden || facing(s).Kind != wire.BoundNone
	}
	return false
}

// beside returns the statements on one side of an id, nearest first.
func (n naive) beside(id skipplus.ID, side base.Side) naive {
	some := slices.DeleteFunc(slices.Clone(n), func(s proof.Statement) bool { return s.ID == id || base.SideOf(id, s.ID) != side })
	if side == base.Left {
		slices.Reverse(some)
	}
	return some
}

func (n naive) accounts(id skipplus.ID) bool {
	spans := func(side base.Side) bool {
		return slices.ContainsFunc(n.beside(id, side), func(s proof.Statement) bool { return s.Fate == wire.Alive && passes(s, id) })
	}
	if i := slices.IndexFunc(n, func(s proof.Statement) bool { return s.ID == id }); i >= 0 {
		return n[i].Fate != wire.Suspected || spans(base.Left) && spans(base.Right)
	}
	for _, side := range base.BothSides {
		lives := func(s proof.Statement) bool { return s.Fate == wire.Alive }
		toEnd := func(s proof.Statement) bool {
			return lives(s) && [...]wire.Bound{s.Left, s.Right}[side].Kind == wire.BoundEnd
		}
		if !slices.ContainsFunc(n.beside(id, side), lives) && slices.ContainsFunc(n.beside(id, 1-side), toEnd) {
			return true
		}
	}
	return len(n) > 0 && (id < n[0].ID || n.covered(id, base.Left)) && (id > n[len(n)-1].ID || n.covered(id, base.Right))
}

const lineLength = 24

func randomReport(random *rand.Rand) *wire.Report {
	id := 5 + skipplus.ID(random.IntN(lineLength-10))
	m := word([]wire.Fate{wire.Alive, wire.Alive, wire.Dead, wire.Departed, wire.Suspected}[random.IntN(5)], 0, 0, id)
	for side, bound := range [...]*wire.Bound{&m.Left, &m.Right} {
		*bound = [...]wire.Bound{{}, {Kind: wire.BoundEnd}, wire.BoundAt(id + skipplus.ID(base.Side(side).Step()*(1+random.IntN(4))))}[min(random.IntN(8), 2)]
	}
	return m
}

func TestItAgreesWithANaiveVersionOnRandomReports(t *testing.T) {
	random, whole := rand.New(rand.NewPCG(1, 2)), 0
	for range 5000 {
		var p proof.Proof
		for range random.IntN(14) {
			p.Add(randomReport(random))
		}
		from := skipplus.ID(random.IntN(lineLength))
		r := span(from, from+skipplus.ID(random.IntN(8)))
		var holes []skipplus.Range
		for id := r.From; id <= r.To; id++ {
			if last := len(holes) - 1; !naive(p.Statements()).accounts(id) && last >= 0 && holes[last].To == id-1 {
				holes[last].To = id
			} else if !naive(p.Statements()).accounts(id) {
				holes = append(holes, span(id, id))
			}
		}
		if got := slices.Collect(p.Holes(r)); !slices.Equal(got, holes) {
			t.Fatalf("the holes of %d are %d, want %d, from %+v", r, got, holes, p.Statements())
		}
		part, some := p.Proved(r)
		if len(holes) == 0 {
			whole, holes = whole+1, []skipplus.Range{{From: r.To + 1}}
		}
		if some != (holes[0].From > r.From) || some && part != span(r.From, holes[0].From-1) || p.Living(r) != len(p.Members(r, lineLength)) {
			t.Fatalf("of %d it has proved %d, %t, with a hole from %d", r, part, some, holes[0].From)
		}
	}
	if whole < 500 || whole > 4500 {
		t.Errorf("%d ranges were whole, which tests one outcome only", whole)
	}
}
