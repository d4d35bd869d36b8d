package check

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// step is an event that bears on a gateway's table. There are millions, so it is flat.
type step struct {
	at       time.Duration
	peer     scenario.Pointer
	gateway  int32
	sequence uint32
	// number is the place of a fault or of a recorded table, or a table's size.
	number  int32
	kind    stepKind
	change  record.Change
	holding bool
}

type stepKind uint8

const (
	stepTable stepKind = iota
	stepFaultBegins
	stepNeighbor
	stepSize
	stepFaultEnds
)

// rank orders steps that share one time. A recorded table is the state before
// anything happens then, and what a fault causes lies between its beginning and end.
func (s step) rank() stepKind {
	if s.kind == stepSize {
		return stepNeighbor
	}
	return s.kind
}

// order adds the faults on single gateways, and sorts the steps.
func (c *checker) order(seen *sightings) {
	for i, f := range c.faults {
		if !f.Op.OnGroup() {
			seen.add(step{at: f.seen.from, gateway: c.places[f.ID], kind: stepFaultBegins, number: int32(i)})
			seen.add(step{at: f.seen.to, gateway: c.places[f.ID], kind: stepFaultEnds, number: int32(i)})
		}
	}
	slices.SortFunc(seen.steps, func(a, b step) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.sequence, b.sequence))
	})
	for _, set := range seen.tables {
		slices.SortFunc(set, func(a, b scenario.Pointer) int { return compareID(a, b.ID) })
	}
}

func compareID(p scenario.Pointer, id skipplus.ID) int { return cmp.Compare(p.ID, id) }

// table is a stable set, in id order.
type table []scenario.Pointer

// follow applies a step to its gateway's table. It reports each pointer that
// leaves, and returns the number of entries and exits.
func (c *checker) follow(t *table, s step, seen *sightings, left func(scenario.Pointer)) (changes int) {
	switch {
	case s.kind == stepFaultBegins && c.faults[s.number].Op == scenario.OpStart:
		*t = nil
	case s.kind == stepTable:
		changes = differences(*t, seen.tables[s.number], func(a, b scenario.Pointer) int {
			return cmp.Or(compareID(a, b.ID), cmp.Compare(a.Slot, b.Slot))
		}, left)
		*t = append((*t)[:0], seen.tables[s.number]...)
	case s.kind == stepNeighbor:
		return t.change(s.change, s.peer, left)
	}
	return changes
}

func (t *table) change(change record.Change, peer scenario.Pointer, left func(scenario.Pointer)) (changes int) {
	switch at, held := slices.BinarySearchFunc(*t, peer.ID, compareID); {
	case change == record.Added && !held:
		*t = slices.Insert(*t, at, peer)
		return 1
	case change == record.Added && (*t)[at] != peer:
		(*t)[at] = peer
		return 2
	case change == record.Removed && held && (*t)[at] == peer:
		*t = slices.Delete(*t, at, at+1)
		left(peer)
		return 1
	default:
		return 0
	}
}

// differences counts the items that only one of two sorted lists has, and
// reports those of the first.
func differences[T any](before, after []T, compare func(a, b T) int, left func(T)) (count int) {
	for _, item := range before {
		for len(after) > 0 && compare(after[0], item) < 0 {
			after, count = after[1:], count+1
		}
		if len(after) > 0 && compare(after[0], item) == 0 {
			after = after[1:]
			continue
		}
		count++
		left(item)
	}
	return count + len(after)
}

// presumeAlive decides, for each epoch, which gateways out of sight are taken to
// run: those that an observed gateway holds at its end. Either way the observed
// ones must agree, so a lost machine does not lose the verdict on them.
func (c *checker) presumeAlive(seen *sightings) []map[int32]bool {
	alive, lost := make([]map[int32]bool, len(c.epochs)), map[skipplus.ID]int32{}
	for place, id := range c.ids {
		if c.lives[place].watchedOutFrom != longAgo {
			lost[id] = int32(place)
		}
	}
	tables, steps := make([]table, len(c.ids)), seen.steps
	for i := 0; i < len(c.epochs) && len(lost) > 0; i++ {
		quiet := c.epochs[i].quiet
		for ; len(steps) > 0 && steps[0].at < quiet.to; steps = steps[1:] {
			c.follow(&tables[steps[0].gateway], steps[0], seen, func(scenario.Pointer) {})
		}
		alive[i] = map[int32]bool{}
		for holder, held := range tables {
			for _, p := range held {
				if place, ok := lost[p.ID]; ok && c.lives[place].outOfSight(quiet.from) && c.lives[holder].awake.cover(instant(quiet.from)) {
					alive[i][place] = true
				}
			}
		}
	}
	return alive
}
