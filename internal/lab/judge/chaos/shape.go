package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Shape is what a run is about.
type Shape string

// The shapes.
const (
	// Faults strike one fleet, at random or by a plot.
	Faults Shape = "faults"
	// Merges join two fleets that were founded apart. One may have a far longer roster.
	Merges Shape = "merges"
	// Heals end a cut, mostly of a small side that scans the rest throughout.
	Heals Shape = "heals"
	// ColdStarts found a fleet from empty disks, often on machines that are short of CPU.
	ColdStarts Shape = "cold-starts"
	// Bridges are the one to three gateways of a district that a block leaves in reach of the rest.
	Bridges Shape = "bridges"
	// Ties leave a district one bridge or one pair of neighbors, for up to a minute and a half.
	Ties Shape = "ties"
	// Leaves have hosts, sites, carriers, NATs, disks and members fail together. They take long, so a search has them only if it names them.
	Leaves Shape = "leaves"
)

// Shapes returns all shapes but Leaves.
func Shapes() []Shape { return []Shape{Faults, Merges, Heals, ColdStarts, Bridges, Ties} }

// faultsWeight makes seven runs in ten of the shape Faults, if all are allowed.
const faultsWeight = 7

// rareShapes each have one seed in rareOneIn. Each has a draw of its own, so the other seeds keep their runs.
var rareShapes = []Shape{Bridges, Ties}

const rareOneIn = 25

// ShapeOf picks one of some shapes for a seed. That takes no draw from the run, which is thus the same in any search that picks its shape.
func ShapeOf(seed uint64, allowed []Shape) Shape {
	var lots []Shape
	for _, shape := range Shapes() {
		if slices.Contains(allowed, shape) && !slices.Contains(rareShapes, shape) {
			lots = append(lots, slices.Repeat([]Shape{shape}, max(1, map[Shape]int{Faults: faultsWeight}[shape]))...)
		}
	}
	if len(lots) == 0 {
		lots = allowed
	}
	if drawsRare(Bridges, seed, allowed) {
		return Bridges
	}
	return pick(rand.New(rand.NewPCG(seed, 0)), lots)
}

// AddsTie reports whether a search plays a seed a second time, with the shape Ties.
func AddsTie(seed uint64, allowed []Shape) bool {
	return drawsRare(Ties, seed, allowed) && ShapeOf(seed, allowed) != Ties
}

func drawsRare(shape Shape, seed uint64, allowed []Shape) bool {
	stream := uint64(slices.Index(rareShapes, shape)) + 1
	return slices.Contains(allowed, shape) && rand.New(rand.NewPCG(seed, stream)).IntN(rareOneIn) == 0
}

func idsOf(machines []*machine) (ids []skipplus.ID) {
	for _, m := range machines {
		ids = append(ids, m.id)
	}
	return ids
}

// anyOf returns so many gateways of a list, in no order.
func (t *troublemaker) anyOf(machines []*machine, count int) (chosen []*machine) {
	for _, place := range t.random.Perm(len(machines))[:min(count, len(machines))] {
		chosen = append(chosen, machines[place])
	}
	return chosen
}

// scan has some origins ask about each target in turn, from now on for a while: for its id, the ids beside it, or those up to another target.
func (t *troublemaker) scan(origins, targets []*machine, period time.Duration) {
	const beside = 50
	gap := t.between(30*time.Millisecond, 120*time.Millisecond) * time.Duration(len(targets))
	for _, target := range targets {
		a := ask{at: t.now + t.between(0, gap), gap: gap, period: period, origins: idsOf(t.anyOf(origins, len(origins))), ids: skipplus.Only(target.id)}
		switch other := pick(t.random, targets).id; t.random.IntN(4) {
		case 0:
		case 1:
			a.isRange, a.ids = true, skipplus.Range{From: min(target.id, other), To: max(target.id, other)}
		default:
			a.isRange, a.ids = true, skipplus.Range{From: max(target.id, beside) - beside, To: min(target.id, skipplus.MaxID-beside) + beside}
		}
		t.asks = append(t.asks, a)
	}
	t.busyUntil = max(t.busyUntil, t.now+period)
}
