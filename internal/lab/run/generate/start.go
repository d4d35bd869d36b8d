package generate

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// coldStart builds a scenario in which graph's pointers are all that anyone knows.
func coldStart(graph func(*builder)) func(*builder) {
	return func(b *builder) {
		b.Cold = true
		graph(b)
		degrees, highest := make([]int, len(b.fleet)), 0
		for _, p := range b.Pointers {
			holder, _ := slices.BinarySearchFunc(b.fleet, p.Holder, func(g scenario.Gateway, id skipplus.ID) int { return cmp.Compare(g.ID, id) })
			degrees[holder]++
			degrees[p.Slot]++
			highest = max(highest, degrees[holder], degrees[p.Slot])
		}
		b.repair("build", hubLength(longRepairLength, highest), func(time.Duration) {})
	}
}

func (b *builder) point(holder, gateway int) {
	b.Pointers = append(b.Pointers, scenario.Holding{Holder: b.fleet[holder].ID, Pointer: b.pointerTo(gateway)})
}

// chain makes each gateway know the one before it.
func (b *builder) chain(order []int) {
	for i := 1; i < len(order); i++ {
		b.point(order[i], order[i-1])
	}
}

func randomTree(b *builder) {
	order := b.shuffled()
	for i := 1; i < len(order); i++ {
		edge := b.sample([]int{order[i], order[b.random.IntN(i)]}, 2)
		b.point(edge[0], edge[1])
	}
}

func shuffledLine(b *builder) { b.chain(b.shuffled()) }
func sortedLine(b *builder)   { b.chain(b.everyone()) }

// zigzag makes every edge cross the middle, so no pointer leads anywhere near its holder.
func zigzag(b *builder) {
	order := b.everyone()
	for i := range order {
		if order[i] = i / 2; i%2 == 1 {
			order[i] = len(order) - 1 - i/2
		}
	}
	b.chain(order)
}

// misnamedLine names in each pointer a dead id, another gateway's, or the holder's own.
func misnamedLine(b *builder) {
	shuffledLine(b)
	for i := range b.Pointers {
		p := &b.Pointers[i]
		another := b.fleet[(int(p.Slot)+1+b.random.IntN(len(b.fleet)-1))%len(b.fleet)].ID
		p.ID = [...]skipplus.ID{b.ghostNear(b.anyone(), b.random), another, p.Holder}[i%3]
	}
}

func inStar(b *builder) {
	for _, gateway := range b.others(b.hubs[:1]) {
		b.point(gateway, b.hubs[0])
	}
}

func outStar(b *builder) {
	for _, gateway := range b.others(b.hubs[:1]) {
		b.point(b.hubs[0], gateway)
	}
}

// alternate splits the fleet into every other gateway, and the rest.
func (b *builder) alternate() (halves [2][]int) {
	for gateway := range b.fleet {
		halves[gateway%2] = append(halves[gateway%2], gateway)
	}
	return halves
}

// doubleRing looks sorted from nearly everywhere: each has one neighbor on either side.
func doubleRing(b *builder) {
	halves := b.alternate()
	ring := slices.Concat(halves[0], halves[1], halves[0][:1])
	b.chain(ring)
	slices.Reverse(ring)
	b.chain(ring)
}

func clumps(b *builder) {
	const clumpCount, known = 8, 16
	var bridges []int
	for clump := range slices.Chunk(b.shuffled(), (len(b.fleet)+clumpCount-1)/clumpCount) {
		for i, holder := range clump {
			for step := 1; step <= min(known, len(clump)-1); step++ {
				// The first step connects the clump, and the longer ones make it compact.
				b.point(holder, clump[(i+1+(step-1)*max(1, (len(clump)-1)/known))%len(clump)])
			}
		}
		bridges = append(bridges, clump[0])
	}
	b.chain(bridges)
}

// twoOverlays is locally stable everywhere but at one gateway.
func twoOverlays(b *builder) {
	halves := b.alternate()
	for _, half := range halves {
		ids := make([]skipplus.ID, len(half))
		for i, gateway := range half {
			ids[i] = b.fleet[gateway].ID
		}
		for i, neighbors := range oracle.Fleet(skipplus.DefaultNetwork, ids) {
			for _, neighbor := range neighbors {
				b.point(half[i], half[neighbor])
			}
		}
	}
	b.point(halves[0][0], halves[1][len(halves[1])-1])
}
