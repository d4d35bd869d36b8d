//go:build linux

package main

import (
	"slices"
	"syscall"
	"time"
)

const (
	// satelliteDelay is more, one way. The round trip stays under 1 s.
	satelliteDelay = 300 * time.Millisecond
	// The links are mixed for mixedLead before the storm, whose victims are off for mixedStormTime.
	mixedLead, mixedStormTime = 10 * time.Second, 17 * time.Second
)

// stormOnMixedLinks puts a fifth of the feeders behind satellites and a fifth on narrow radios, for good. A storm then kills a tenth of the fleet.
func (s *schedule) stormOnMixedLinks() {
	var feeders []id
	for _, i := range s.line {
		feeders = append(feeders, feederOf(i).From)
	}
	feeders = shuffled(slices.Compact(feeders), s.random)
	s.locked(func() { s.rec.Mixed = span{s.now(), never} })
	for _, a := range s.live() {
		radio, place := &s.router.radios[a.slot], slices.Index(feeders, feederOf(a.ID).From)
		switch watchesAll := slices.Contains(s.fleet.watched[a.ID], idRange{0, ^id(0)}); {
		case place%5 == 0:
			s.count("satellite link", a.ID)
			radio.delay.Store(int64(satelliteDelay))
		case place%5 == 1 && !watchesAll: // That would ask more than its link carries.
			s.count("narrow radio", a.ID)
			radio.slow.Store(true)
			radio.slowest.Store(s.random.IntN(4) == 0)
		}
	}
	d, seed := s.draft(s.random), s.agent(s.hot).slot
	for n, i := range slices.Concat(d.district(s.percent(5)), d.scattered(s.percent(5))) {
		slot := s.agent(i).slot
		s.later(mixedLead.Seconds(), func() { s.takeDown(i, syscall.SIGKILL) })
		s.later((mixedLead + mixedStormTime).Seconds(), func() { s.bringBack(i, slot, []string{keptDisk, emptyDisk}[n%2], seed) })
	}
}
