// Package proof decides, from the reports that a search has had, which ids are accounted for.
//
// An id is accounted for if it has reported, if a witness has given a verdict on it, or if
// both a rightward and a leftward claim pass over it. One claim would do if all state were sound.
package proof

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxProved caps the parts that are taken on the word of others.
const maxProved = 256

// Statement is one gateway's word, or a witness's word about it.
type Statement struct {
	wire.Pointer
	Fate        wire.Fate
	Left, Right wire.Bound
	// closed: the ids between the statement before and this one are accounted for.
	closed bool
	// spanned: the claims of two living gateways pass over this one.
	spanned bool
}

// Accounted reports whether nothing more need be heard about the gateway itself.
func (s *Statement) Accounted() bool { return s.Fate == wire.Alive || s.Fate.Gone() || s.spanned }

// Proof is the statements heard so far. Its zero value is empty.
type Proof struct {
	// statements is sorted by id.
	statements []Statement
	// endClosed: the ids past the last statement are accounted for.
	endClosed bool
	// proved are the parts that other gateways have had a proof of, sorted by their starts.
	proved []skipplus.Range
	// twins holds the other address of each living gateway that has told of one. That is too rare for a field in each statement.
	twins map[skipplus.ID]netip.AddrPort
}

// Len returns the number of statements.
func (p *Proof) Len() int { return len(p.statements) }

// Statements returns them all, in id order, to be read only.
func (p *Proof) Statements() []Statement { return p.statements }

// Search returns the place of the first statement whose id is not below this one.
func (p *Proof) Search(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(p.statements, id, func(s Statement, id skipplus.ID) int { return cmp.Compare(s.ID, id) })
}

// Heard reports whether there is word of a gateway, living or not.
func (p *Proof) Heard(id skipplus.ID) bool {
	_, found := p.Search(id)
	return found
}

// Lives reports whether a gateway has been heard to be alive.
func (p *Proof) Lives(id skipplus.ID) bool {
	i, found := p.Search(id)
	return found && p.statements[i].Fate == wire.Alive
}

// Settled reports whether a gateway has given its own word, or a witness its verdict.
func (p *Proof) Settled(id skipplus.ID) bool {
	i, found := p.Search(id)
	return found && p.statements[i].Fate != wire.Suspected
}

// Add takes in a report, and says whether it told anything new.
func (p *Proof) Add(m *wire.Report) (news bool) {
	if m.Proved && len(p.proved) < maxProved && !slices.Contains(p.proved, m.Span) {
		i, _ := slices.BinarySearchFunc(p.proved, m.Span.From, func(r skipplus.Range, id skipplus.ID) int { return cmp.Compare(r.From, id) })
		p.proved, news = slices.Insert(p.proved, i, m.Span), true
	}
	if m.Fate == wire.Unknown {
		return news
	}
	for i, pointer := range m.Run {
		s := Statement{Pointer: pointer, Fate: m.Fate, Left: m.Left, Right: m.Right}
		if i > 0 && !m.Proved {
			s.Left = wire.BoundAt(m.Run[i-1].ID)
		}
		if i < len(m.Run)-1 && !m.Proved {
			s.Right = wire.BoundAt(m.Run[i+1].ID)
		}
		if !m.Proved || !p.Lives(s.ID) {
			news = p.put(s) || news
		}
	}
	if m.Twin.IsValid() {
		if p.twins == nil {
			p.twins = map[skipplus.ID]netip.AddrPort{}
		}
		p.twins[m.Run[len(m.Run)-1].ID] = m.Twin
	}
	if news {
		p.derive()
	}
	return news
}

// TwinOf returns where another gateway runs with this one's id, if it has said so.
func (p *Proof) TwinOf(id skipplus.ID) netip.AddrPort { return p.twins[id] }

// weight orders the fates: a gateway's own word outranks a verdict, and that a suspicion.
var weight = [...]int{wire.Suspected: 1, wire.Dead: 2, wire.Departed: 2, wire.Alive: 3}

func (p *Proof) put(s Statement) (news bool) {
	i, found := p.Search(s.ID)
	if !found {
		p.statements = slices.Insert(p.statements, i, s)
		return true
	}
	old := &p.statements[i]
	if s.Fate != wire.Alive && old.Fate != wire.Alive {
		// One witness may have missed a claim that another heard.
		s.Left, s.Right = cmp.Or(s.Left, old.Left), cmp.Or(s.Right, old.Right)
		s.Fate = max(s.Fate, old.Fate)
	}
	if s.closed, s.spanned = old.closed, old.spanned; weight[s.Fate] < weight[old.Fate] || s == *old {
		return false
	}
	*old = s
	return true
}

// Within returns the statements inside a range.
func (p *Proof) Within(r skipplus.Range) []Statement {
	from, _ := p.Search(r.From)
	to, found := p.Search(r.To)
	if found {
		to++
	}
	return p.statements[from:max(from, to)]
}

// Members returns the first living gateways of a range.
func (p *Proof) Members(r skipplus.Range, most int) []wire.Pointer {
	within := p.Within(r)
	members := make([]wire.Pointer, 0, min(len(within), most))
	for i := 0; i < len(within) && len(members) < most; i++ {
		if within[i].Fate == wire.Alive {
			members = append(members, within[i].Pointer)
		}
	}
	return members
}

// Living counts the living gateways of a range.
func (p *Proof) Living(r skipplus.Range) (count int) {
	for _, s := range p.Within(r) {
		if s.Fate == wire.Alive {
			count++
		}
	}
	return count
}

// Holes yields, from left to right, the longest parts of a range that are not accounted for.
func (p *Proof) Holes(r skipplus.Range) iter.Seq[skipplus.Range] {
	return func(yield func(skipplus.Range) bool) {
		var hole skipplus.Range
		open := false
		for part := range p.unaccounted(r) {
			if open && part.From == hole.To+1 {
				hole.To = part.To
				continue
			}
			if open && !yield(hole) {
				return
			}
			hole, open = part, true
		}
		if open {
			yield(hole)
		}
	}
}

// unaccounted yields what is left of the open parts after those that others have proved.
func (p *Proof) unaccounted(r skipplus.Range) iter.Seq[skipplus.Range] {
	return func(yield func(skipplus.Range) bool) {
	parts:
		for part := range p.open(r) {
			for _, proved := range p.proved {
				if proved.To < part.From || proved.From > part.To {
					continue
				}
				if proved.From > part.From && !yield(skipplus.Range{From: part.From, To: proved.From - 1}) {
					return
				}
				if proved.To >= part.To {
					continue parts
				}
				part.From = proved.To + 1
			}
			if !yield(part) {
				return
			}
		}
	}
}

// open yields each open gap and each suspect on its own.
func (p *Proof) open(r skipplus.Range) iter.Seq[skipplus.Range] {
	return func(yield func(skipplus.Range) bool) {
		from := r.From
		for i, _ := p.Search(r.From); i < len(p.statements); i++ {
			s := &p.statements[i]
			if !s.closed && from < s.ID && !yield(skipplus.Range{From: from, To: min(s.ID-1, r.To)}) {
				return
			}
			if s.ID <= r.To && !s.Accounted() && !yield(skipplus.Range{From: s.ID, To: s.ID}) || s.ID >= r.To {
				return
			}
			from = s.ID + 1
		}
		if !p.endClosed {
			yield(skipplus.Range{From: from, To: r.To})
		}
	}
}

// Proved returns the start of a range that has no hole, and false if the range starts with one.
func (p *Proof) Proved(r skipplus.Range) (skipplus.Range, bool) {
	for hole := range p.unaccounted(r) {
		return skipplus.Range{From: r.From, To: hole.From - 1}, hole.From > r.From
	}
	return r, true
}

// Around returns a range's statements along with the nearest on either side that it needs.
func (p *Proof) Around(r skipplus.Range) []Statement { return Around(p.statements, r, p.Search) }

// Around returns the part of a sorted list that spans a range. search finds the place of an id in it.
func Around[T any](sorted []T, r skipplus.Range, search func(skipplus.ID) (int, bool)) []T {
	from, atStart := search(r.From)
	if !atStart {
		from = max(from-1, 0)
	}
	to, _ := search(r.To)
	return sorted[from:min(to+1, len(sorted))]
}

// Reset drops all statements.
func (p *Proof) Reset() { *p = Proof{} }
