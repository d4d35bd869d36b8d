package contact

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// A joiner on a jammed channel challenges jammedOpen candidates at a time. The nearest make most of the others unwanted.
	jammedOpen = 6
	// jammedTryGap follows a first try there, and twice that the later ones.
	jammedTryGap = time.Second
)

// jammed holds the challenges back while the link has a jam's ceiling. Their echoes bring referrals, which fill the downlink.
type jammed struct{ contacts *Contacts }

// roomToOpen returns how many more candidates may get their first try. One that has missed a few holds up no other.
func (j jammed) roomToOpen() int {
	c := j.contacts
	if c.self.Joined || !c.pacer.Narrow() {
		return len(c.candidates.active)
	}
	room := jammedOpen
	for _, k := range c.candidates.active {
		if k.challenged() && k.challenge.Open() && k.challenge.Tries <= base.BriefTries {
			room--
		}
	}
	return room
}

// nextTryAt is the earliest time to repeat a try that has just been sent.
func (j jammed) nextTryAt(k *candidate) base.Time {
	c := j.contacts
	if !c.pacer.Narrow() {
		return c.self.Now
	}
	return c.self.Now + jammedTryGap*base.Time(min(k.challenge.Tries, 2))
}
