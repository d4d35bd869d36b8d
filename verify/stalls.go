//go:build linux

package main

import (
	"slices"
	"syscall"
	"time"
)

// stallsTime outlasts all that P9 lets a starved gateway's crash hold its feeder up.
const stallsTime = 38 * time.Second

// stalls has one gateway crash just after it alone was short of CPU. Then another stays so while those beside it crash.
func (s *schedule) stalls() {
	const stallsFrom, crashesAt = 6 * time.Second, 14 * time.Second
	d, seed := s.draft(s.random), s.agent(s.hot).slot
	hiccupping, stalling := d.scattered(1)[0], d.scattered(1)[0]
	crash := func(i id, before func()) {
		slot := s.agent(i).slot
		s.later(0, func() { before(); s.takeDown(i, syscall.SIGKILL) })
		s.later(stallsTime.Seconds(), func() { s.bringBack(i, slot, keptDisk, seed) })
		s.scan(time.Second, stallsTime, func() func() { return s.insisting([]question{lookup, listFeeder}[s.random.IntN(2)], i) })
	}
	crash(hiccupping, func() {
		for range 3 {
			s.hurt(hiccupping, paused, coveredFade)
			time.Sleep(200 * time.Millisecond)
		}
	})
	for range 2 {
		crash(d.beside(stalling), func() { time.Sleep(crashesAt) })
	}
	time.Sleep(stallsFrom)
	s.starve([]id{stalling}, stallsTime-stallsFrom)
}

// insisting draws a request that any gateway repeats until it is answered.
func (s *schedule) insisting(q question, about id) (send func()) {
	origin := s.oneOf(s.line)
	return func() {
		if a := s.listener(origin); a != nil {
			r, path := q(a, about)
			r.Tag = "insistent"
			s.insist(a, r, path)
		}
	}
}

// P9's exception, as the manual states it.
const (
	// saysShortFor is how long after a pause a gateway may still say that it is short of CPU.
	saysShortFor = 10 * time.Second
	// If it then falls silent, it may be waited for loneStarvedWait longer, or sharedStarvedWait if another was short of CPU too.
	loneStarvedWait, sharedStarvedWait = 3 * time.Second, 20 * time.Second
)

// starvedWait returns how much of a request's time P9 lets one member of its range take, by falling silent just after it was short of CPU.
func (c *court) starvedWait(r *request) (longest time.Duration) {
	for _, l := range c.Lives {
		if !r.asked().holds(l.ID) {
			continue
		}
		for _, silence := range c.silencesOf(l) {
			before, wait := span{silence.From - saysShortFor, silence.From}, loneStarvedWait
			if l.frozen(before) == 0 {
				continue
			}
			if slices.ContainsFunc(c.Lives, func(other *life) bool { return other != l && other.frozen(before) > 0 }) {
				wait = sharedStarvedWait
			}
			longest = max(longest, min(silence.To, silence.From+wait, r.During.To)-max(silence.From, r.During.From))
		}
	}
	return longest
}

// silencesOf returns those that outlast a fade: a life's outages, and the time from its crash until its gateway starts again.
func (c *court) silencesOf(l *life) (silences []span) {
	for _, o := range l.Outages {
		if o.silences() && !o.tolerated() {
			silences = append(silences, o.Maybe)
		}
	}
	if l.Goodbye != "" {
		return silences
	}
	return append(silences, c.offAfter(l))
}
