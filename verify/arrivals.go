//go:build linux

package main

import (
	"slices"
	"syscall"
	"time"
)

// arrivalsTime is when, in seconds, the last of the phase's dead return.
const arrivalsTime = 14

// arrivals lets gateways return, and others join for the first time, just as those who could deny them hear nothing.
func (s *schedule) arrivals() {
	d, neighbors := s.draft(s.random), skipPlus(s.line, bitsOf)
	s.gasps(d)
	returners := d.scattered(len(s.newcomers))
	for n, i := range s.newcomers {
		// Half join a fresh hole. All then lose the gateways beside them, which know them best.
		if n%2 == 0 {
			s.crash(0, arrivalsTime, d.among(flanks(neighbors[i], i)...))
		}
		s.crash(9+2*s.random.Float64(), arrivalsTime, []id{d.beside(i), d.beside(i)})
		joins, seed := 0.5+3*s.random.Float64(), s.seedSlot()
		s.later(joins, func() { s.count("first join", i); s.start(i, s.homeSlot(i), emptyDisk, seed) })
		s.askAbout(i, joins, arrivalsTime, s.deafen(d, neighbors[i], joins+3*s.random.Float64()*float64(n/2%2), n))
	}
	for n, i := range returners {
		signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGPWR, syscall.SIGKILL, syscall.SIGTERM}[n%4]
		returns, disk, seed := 4+4*s.random.Float64(), disks[s.random.IntN(len(disks))], s.seedSlot()
		slot := []int{s.agent(i).slot, s.homeSlot(i) + len(s.line)}[s.random.IntN(2)]
		s.later(0, func() { s.takeDown(i, signal) })
		s.later(returns, func() { s.bringBack(i, slot, disk, seed) })
		s.askAbout(i, returns, returns+5, s.deafen(d, neighbors[i], returns, n))
	}
	s.newcomers = nil
}

// gasps cuts the power of a member of the most watched feeder, and only threatens that of another.
// They go first, so that nothing stands in the way of their goodbyes.
func (s *schedule) gasps(d *draft) {
	members := slices.DeleteFunc(slices.Clone(d.left), func(i id) bool { return !feederOf(s.head).holds(i) || s.fleet.watched[i] != nil })
	for n, i := range d.among(shuffled(members, s.random)[:min(2, len(members))]...) {
		a, seed := s.agent(i), s.seedSlot()
		s.locked(func() { a.Heard = true })
		if n == 0 {
			s.later(0, func() { s.outliveGasp(i) })
		} else {
			s.later(0, func() { s.takeDown(i, syscall.SIGPWR) })
			s.later(arrivalsTime, func() { s.bringBack(i, a.slot, keptDisk, seed) })
		}
	}
	time.Sleep(time.Second)
}

// deafen has a few neighbors miss what happens at some second, and returns them. Most fade. One is silent for longer.
func (s *schedule) deafen(d *draft, neighbors []id, seconds float64, variant int) []id {
	free := slices.DeleteFunc(shuffled(neighbors, s.random), func(i id) bool { return !slices.Contains(d.left, i) })
	deafened := d.among(free[:min(len(free), 3+len(s.line)/200)]...)
	for n, i := range deafened {
		kind, length := fade, coveredFade
		if n == 0 {
			kind, length = []string{severed, deaf, paused}[variant%3], time.Duration(2000+s.random.IntN(2000))*time.Millisecond
		}
		s.later(seconds+1.5*s.random.Float64()-0.1-0.7*length.Seconds(), func() { s.hurt(i, kind, length) })
	}
	return deafened
}

// askAbout asks for a gateway and its feeder many times a second, mostly from those who missed its arrival.
func (s *schedule) askAbout(i id, from, to float64, origins []id) {
	const gap = 0.04
	for second := from; second < to; second += gap {
		origin := s.line[s.random.IntN(len(s.line))]
		if n := s.random.IntN(len(origins) + 1); n < len(origins) {
			origin = origins[n]
		}
		q := []question{lookup, lookup, lookup, listFeeder}[s.random.IntN(4)]
		time.AfterFunc(time.Duration(second*float64(time.Second)), func() {
			if a := s.listener(origin); a != nil {
				r, path := q(a, i)
				r.Tag = "arrival"
				s.ask(a, r, path)
			}
		})
	}
}
