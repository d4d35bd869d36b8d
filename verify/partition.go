//go:build linux

package main

import (
	"maps"
	"slices"
	"syscall"
	"time"
)

const partitionTime = 20 * time.Second

// The sides of the partition.
const (
	mainSide = iota
	farSide
	district
)

// partition cuts a third of the fleet off, one block and some scattered, and kills every seed meanwhile.
// A district is cut off from both, and restarts.
func (s *schedule) partition() {
	d, sides := s.draft(s.random), map[id]int{}
	restarting, block := d.adjacent(s.percent(7)), d.adjacent(s.percent(25))
	for _, i := range slices.Concat(block, d.scattered(s.percent(8))) {
		sides[i] = farSide
	}
	for _, i := range restarting {
		sides[i] = district
	}
	connected := parts(s.line, sides, s.founders)
	endWatch := s.watchThroughBoth(s.agent(block[len(block)/2]), s.agent(d.scattered(1)[0]), connected)

	heal := s.cut(sides, connected)
	began := s.now()
	s.count("partition and heal", block[0])
	for _, i := range s.founders {
		s.takeDown(i, syscall.SIGKILL)
	}
	s.restartCutOff(restarting)
	s.sleepUntil(began + partitionTime - 6*time.Second)
	cutOff, outside := s.agent(restarting[0]).api, s.hot.String()
	s.later(0, func() { s.expectExit(cutOff, "lookup --timeout 5s "+outside, 3, "") })
	s.later(0, func() { s.expectExit(cutOff, "range --timeout 5s "+outside+" "+outside, 3, "") })
	s.sleepUntil(began + partitionTime)

	endWatch()
	heal()
}

// cut puts gateways on other sides than the main one, until heal is called.
func (s *schedule) cut(sides, parts map[id]int) (heal func()) {
	for i, side := range sides {
		s.router.radios[s.agent(i).slot].side.Store(int64(side))
	}
	began := s.now()
	return func() {
		s.locked(func() {
			s.rec.Splits = append(s.rec.Splits, split{Stands: span{began, s.now()}, Sides: sides, Parts: parts})
		})
		for i := range sides {
			s.router.radios[s.agent(i).slot].side.Store(mainSide)
		}
	}
}

// parts numbers the sets that stay connected by neighbors once the sides are apart and some gateways have died.
func parts(line []id, sides map[id]int, dead []id) map[id]int {
	neighbors, parts := skipPlus(line, bitsOf), map[id]int{}
	for _, i := range dead {
		delete(neighbors, i)
	}
	var spread func(i id, part int)
	spread = func(i id, part int) {
		if parts[i] != 0 || neighbors[i] == nil {
			return
		}
		parts[i] = part
		for _, next := range neighbors[i] {
			if sides[next] == sides[i] {
				spread(next, part)
			}
		}
	}
	for n, i := range slices.Sorted(maps.Keys(neighbors)) {
		spread(i, n+1)
	}
	return parts
}

// restartCutOff brings a district back before its backhaul. Those who remember the fleet's size have only a seed that
// answers, so the size alone tells them that they are cut off. The others have two dead seeds as well.
func (s *schedule) restartCutOff(members []id) {
	slots := make([]int, len(members))
	for n, i := range members {
		slots[n] = s.agent(i).slot
	}
	each(members, func(_ int, i id) { s.takeDown(i, syscall.SIGKILL) })
	time.Sleep(2 * time.Second)
	each(members, func(n int, i id) {
		disk, seeds := keptDisk, []int{slots[0]}
		if n == 0 {
			seeds[0] = slots[1]
		}
		if n%4 == 3 {
			disk = emptyDisk
		}
		if disk == emptyDisk || !s.knowsFleetSize(i) {
			seeds = append(seeds, s.homeSlot(s.founders[0]), s.homeSlot(s.founders[1]))
		}
		s.bringBack(i, slots[n], disk, seeds...)
		s.count("restart while cut off", i)
		s.locked(func() { s.running[i].CutOff = true })
	})
}

// knowsFleetSize tells whether a gateway's folder has seen a run so long that a size must have lasted 30 s in it.
func (s *schedule) knowsFleetSize(i id) (knows bool) {
	s.locked(func() {
		for _, l := range s.rec.Lives {
			if l.ID == i {
				knows = knows && l.Disk != emptyDisk || l.Serves.To-l.Serves.From > 2*quietTime
			}
		}
	})
	return knows
}
