package search

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// line is how many ids a drawn proof is about. Words are dated 0 to 3.
const line = 12

func drawRange(random *rand.Rand, first skipplus.ID) skipplus.Range {
	a, b := first+skipplus.ID(random.IntN(line)), first+skipplus.ID(random.IntN(line))
	return skipplus.Range{From: min(a, b), To: max(a, b)}
}

func drawProof(random *rand.Rand, first skipplus.ID) (p proof) {
	when := func() base.Time { return [...]base.Time{base.LongAgo, base.LongAgo, 0, 1, 2, 3}[random.IntN(6)] }
	for range random.IntN(line) {
		e := p.enter(drawRange(random, first).To)
		e.aliveAt, e.absentAt, e.namedAt, e.spokeFrom = when(), when(), when(), coretest.Peer(e.ID).Address
	}
	for range random.IntN(8) {
		p.addCover(cover{Range: drawRange(random, first), at: base.Time(random.IntN(4)), by: skipplus.ID(random.IntN(4)), firm: random.IntN(2) == 0, own: random.IntN(2) == 0})
	}
	return p
}

// idByID is proof.result as its definition has it.
func idByID(p *proof, want skipplus.Range, limit int, since base.Time) (living []wire.Pointer, part skipplus.Range, whole bool) {
	for id := want.From; ; id++ {
		covered := func(firmly bool) bool {
			return slices.ContainsFunc(p.covers, func(c cover) bool { return c.Contains(id) && c.at >= since && (c.firm || !firmly) })
		}
		switch entered := p.within(skipplus.Only(id)); {
		case len(entered) == 0 && covered(false):
		case len(entered) == 0:
			return nil, want, false
		case entered[0].aliveAt >= since:
			living = append(living, coretest.Peer(id))
		case entered[0].absentAt < since && (entered[0].namedAt >= since || !covered(true)):
			return nil, want, false
		}
		if len(living) == limit || id == want.To {
			return living, skipplus.Range{From: want.From, To: id}, true
		}
	}
}

func TestAProofAccountsForARangeExactlyWhenItDoesForEachID(t *testing.T) {
	random, wholes := rand.New(rand.NewPCG(1, 3)), 0
	for i := range 100000 {
		first := [...]skipplus.ID{0, skipplus.MaxID - line + 1}[i%2]
		p, want, limit, since := drawProof(random, first), drawRange(random, first), 1+random.IntN(4), base.Time(random.IntN(4))
		living, part, whole := p.result(want, limit, since)
		wantLiving, wantPart, wantWhole := idByID(&p, want, limit, since)
		if whole != wantWhole || part != wantPart || !slices.Equal(living, wantLiving) {
			t.Fatalf("%+v\nhas of %v, since %d: %v in %v, %v; want %v in %v, %v", p, want, since, living, part, whole, wantLiving, wantPart, wantWhole)
		}
		if whole {
			wholes++
		}
	}
	if wholes < 10000 {
		t.Errorf("only %d proofs were whole", wholes)
	}
}
