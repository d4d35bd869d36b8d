package contact

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// A joiner challenges windowSize candidates at a time. The nearest make most of the others unwanted.
	windowSize = 6
	// A link that carries over wideRound datagrams in a round is only long, and has room for twice as many.
	wideRound = 8
	// slowTryGap follows a first try on a link that may be full, and twice that the later ones.
	slowTryGap = time.Second
	// A fleet of up to oneFeeder gives a joiner too few candidates to fill a link.
	oneFeeder = 32
)

// window keeps a joiner's challenges from filling its link. Each brings back several times its size, and a whole channel may be starting.
type window struct{ contacts *Contacts }

// entering reports whether this gateway is joining a fleet that its roster lists. A crowd of newcomers needs all its referrals.
func (w window) entering() bool {
	c := w.contacts
	return !c.self.Joined && c.self.Listed > oneFeeder
}

// mayBeFull reports whether the link is narrow, or its echoes are so late that it may be.
func (w window) mayBeFull() bool {
	link := w.contacts.pacer
	return link.Narrow() || w.fetchesChains() || w.entering() && (link.Slowed() || link.RoundTrip() > base.SlowRoundTrip)
}

// fetchesChains reports whether each new neighbor brings a chain of several datagrams, even after the join.
func (w window) fetchesChains() bool { return w.contacts.self.LongChain }

// roomToOpen returns how many more candidates may get their first try. One that has missed a few holds up no other.
func (w window) roomToOpen() int {
	c := w.contacts
	room, awaited := windowSize, uint8(base.BriefTries)
	switch {
	case !c.self.Joined && w.mayBeFull(), w.fetchesChains():
	case len(c.table.Neighbors) == 0 && w.entering():
		awaited = 1 // nothing is known of the link yet
	default:
		return len(c.candidates.active)
	}
	if w.entering() && len(c.table.Neighbors) > 0 && !c.pacer.Narrow() && c.pacer.Budget() > wideRound {
		room *= 2
	}
	for _, k := range c.candidates.active {
		if k.challenged() && k.challenge.Open() && k.challenge.Tries <= awaited && !w.likelyOff(k) {
			room--
		}
	}
	return room
}

// likelyOff reports whether a returner has missed a gateway that no view lists. Its tries bring nothing back, and would keep the living waiting for seconds.
func (w window) likelyOff(k *candidate) bool {
	return w.entering() && k.challenge.Tries > 1 && !k.triedListed
}

// nextTryAt is the earliest time to repeat a try that has just been sent.
func (w window) nextTryAt(k *candidate) base.Time {
	c := w.contacts
	if w.mayBeFull() {
		return c.self.Now + slowTryGap*base.Time(min(k.challenge.Tries, 2))
	}
	return c.self.Now
}

// refers reports whether a challenge carries referrals. A joiner's come from its disk or from the fleet, and one that it wants will soon have its view.
func (w window) refers(k *candidate, wanted bool) bool {
	return (k.owed || k.challenge.Tries == 1) && (!wanted || !w.entering())
}
