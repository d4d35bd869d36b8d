//go:build linux

package main

import (
	"slices"
	"time"
)

const (
	centerCutTime = 15 * time.Second
	// scanAfterHeal outlasts the repair.
	scanAfterHeal = 10 * time.Second
)

// cutCenterOff cuts off a control center's two agents, one of which watches, and apart from them a district.
// Both scan the fleet's feeders through the cut and its heal.
func (s *schedule) cutCenterOff() {
	d, sides := s.draft(s.random), map[id]int{}
	watchers := slices.DeleteFunc(slices.Clone(d.left), func(i id) bool { return s.fleet.watched[i] == nil })
	center := d.among(s.oneOf(watchers))
	center = append(center, d.beside(center[0]))
	town := d.adjacent(s.percent(10))
	for side, members := range map[int][]id{farSide: center, district: town} {
		for _, i := range members {
			sides[i] = side
		}
	}
	first, second := s.agent(center[0]), s.agent(center[1])
	anyQuestion := func() question { return []question{lookup, listFeeder, listFeeder}[s.random.IntN(3)] }
	for _, origins := range [][]id{center, town} {
		s.scan(40*time.Millisecond, centerCutTime+scanAfterHeal, func() func() { return s.asking("center", origins, anyQuestion(), s.oneOf(s.line)) })
	}
	s.scan(250*time.Millisecond, centerCutTime+scanAfterHeal, func() func() {
		q, about := anyQuestion(), s.oneOf(s.line)
		return func() { s.askBoth(first, second, q, about) }
	})
	s.scan(200*time.Millisecond, centerCutTime+scanAfterHeal, func() func() {
		return s.asking("stream", slices.Concat(center, town), streamed(listFeeder), s.oneOf(s.line))
	})
	s.count("control center cut off", center[0])
	s.expectWarning(center[0], centerCutTime, "a cut from nearly all the fleet", "partitioned", "isolated")
	heal := s.cut(sides, parts(s.liveIDs(), sides, nil))
	time.Sleep(centerCutTime)
	heal()
}
