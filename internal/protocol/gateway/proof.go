package gateway

import (
	"cmp"
	"iter"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// witness is a gateway's Report, given after the request began.
type witness struct {
	wire.Pointer
	left, right wire.Bound
}

// proof is the witnesses heard so far, sorted by id. An id is accounted for if
// it is a witness, or lies between two whose claims end at each other, or lies
// past one whose claim runs to the end of the line.
type proof []witness

func (p proof) search(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(p, id, func(w witness, id skipplus.ID) int { return cmp.Compare(w.ID, id) })
}

func (p *proof) add(w witness) {
	if i, found := p.search(w.ID); found {
		(*p)[i] = w
	} else {
		*p = slices.Insert(*p, i, w)
	}
}

// within returns the witnesses inside a range.
func (p proof) within(r skipplus.Range) proof {
	from, _ := p.search(r.From)
	to, found := p.search(r.To)
	if found {
		to++
	}
	return p[from:max(from, to)]
}

// gap returns the ids between witness i-1 and witness i, and whether they are vouched for or none.
func (p proof) gap(i int) (ids skipplus.Range, closed bool) {
	switch {
	case len(p) == 0:
		return skipplus.Range{To: skipplus.MaxID}, false
	case i == 0:
		return skipplus.Range{To: p[0].ID - 1}, p[0].ID == 0 || p[0].left.Kind == wire.BoundEnd
	case i == len(p):
		last := p[i-1]
		return skipplus.Range{From: last.ID + 1, To: skipplus.MaxID}, last.ID == skipplus.MaxID || last.right.Kind == wire.BoundEnd
	}
	a, b := p[i-1], p[i]
	return skipplus.Range{From: a.ID + 1, To: b.ID - 1}, a.ID+1 == b.ID || p.vouchedAcross(i)
}

// vouchedAcross looks past witnesses that have left since they reported.
func (p proof) vouchedAcross(i int) bool {
	for _, a := range p[max(0, i-2):i] {
		if j, found := p.search(a.right.ID); found && j >= i && a.right.Kind == wire.BoundGateway && p[j].left == wire.BoundAt(a.ID) {
			return true
		}
	}
	return false
}

// holes yields, from left to right, the parts of a range that are not accounted for.
func (p proof) holes(r skipplus.Range) iter.Seq[skipplus.Range] {
	return func(yield func(skipplus.Range) bool) {
		for i, _ := p.search(r.From); i <= len(p) && (i == 0 || p[i-1].ID < r.To); i++ {
			ids, closed := p.gap(i)
			hole := skipplus.Range{From: max(ids.From, r.From), To: min(ids.To, r.To)}
			if !closed && hole.From <= hole.To && !yield(hole) {
				return
			}
		}
	}
}

// provedPart returns the start of a range that has no hole, and whether that is all of it.
// If the range starts with a hole, the part holds no id: it ends before it starts.
func (p proof) provedPart(r skipplus.Range) (part skipplus.Range, whole bool) {
	for hole := range p.holes(r) {
		if hole.From == r.From {
			return skipplus.Range{From: skipplus.MaxID}, false
		}
		return skipplus.Range{From: r.From, To: hole.From - 1}, false
	}
	return r, true
}

// around returns the witnesses that account for a range without holes: its members and its flanks.
func (p proof) around(r skipplus.Range) proof {
	from, atStart := p.search(r.From)
	if !atStart {
		from = max(from-1, 0)
	}
	to, _ := p.search(r.To)
	return p[from:min(to+1, len(p))]
}

// addRun takes in a report.
func (p *proof) addRun(m *wire.Report) {
	for i, pointer := range m.Run {
		w := witness{Pointer: pointer, left: m.Left, right: m.Right}
		if i > 0 {
			w.left = wire.BoundAt(m.Run[i-1].ID)
		}
		if i < len(m.Run)-1 {
			w.right = wire.BoundAt(m.Run[i+1].ID)
		}
		p.add(w)
	}
}
