package contact

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Tries that a candidate gets. One that is held gets nearly as many as a neighbor.
const (
	forsakenTries = 2
	hearsayTries  = 5
)

// Contact challenges the candidates that are wanted and answers the strangers that are not.
// Which goes first is drawn anew each time, so that neither can starve the other.
func (c *Contacts) Contact(share pacer.Share) {
	answersFirst := c.self.Random.IntN(2) == 0
	if answersFirst {
		c.AnswerCallers(share)
	}
	c.challenge(share, likely)
	if !answersFirst {
		c.AnswerCallers(share)
	}
}

// ChallengeUnlikely tries the candidates that wait for all other repair.
// The hearsay goes first, as those who wait behind it are tried only once it is overdue.
func (c *Contacts) ChallengeUnlikely(share pacer.Share) {
	if c.detector.Doubting() {
		c.challenge(share, doubtful)
		c.challenge(share, rumored)
	}
}

// challenge gives first tries to the nearest first, since those make most of the
// others unwanted. Later tries take turns.
func (c *Contacts) challenge(share pacer.Share, turn odds) {
	active, room := c.candidates.active, glut{c}.roomToOpen()
	firstTries := window{c}.roomToOpen()
	try := func(i int, again bool) bool {
		due := (again || firstTries > 0) && i >= 0 && i < len(active) && active[i].challenged() && active[i].challenge.Open() == again &&
			c.oddsOf(active[i]) == turn && (again || room > 0 || active[i].duty != held) && c.pacer.MaySend(active[i].dueAt, share)
		if due {
			if !again {
				firstTries--
			}
			if !again && active[i].duty == held {
				room--
			}
			c.contact(active[i], share)
		}
		return due
	}
	here, _ := c.candidates.search(wire.Pointer{ID: c.self.ID})
	for step := range max(here, len(active)-here) {
		try(here-1-step, false)
		try(here+step, false)
	}
	last, _ := c.candidates.search(c.retried)
	for step := range active {
		if i := (last + 1 + step) % len(active); try(i, true) {
			c.retried = active[i].Pointer
		}
	}
}

func (c *Contacts) contact(k *candidate, share pacer.Share) {
	m := c.NewSync(k.echo)
	m.At, m.Wanted = k.Address, k.challenged() && c.table.Rule().Wants(k.ID, k.bits)
	m.Knock = !k.owed && k.duty != caller && c.table.Neighbors.Find(k.ID) != nil
	m.Relayed, m.Hub = k.relayed, k.via
	// A reply repeats the challenge, since the first may have been lost.
	if k.challenged() {
		if k.dueAt <= c.self.Now || !k.challenge.Open() {
			c.countTry(k)
		}
		m.Nonce = k.challenge.Nonce | uint32(k.challenge.Tries-1)
		c.self.RepairBy(min(k.dueAt, c.rescanAt))
	} else {
		c.candidates.changed = true
		c.self.RepairSoon()
	}
	c.port.Begin()
	c.port.Put(&m)
	c.Twin.contest(k)
	if k.duty == held && !k.owed {
		c.hooks.Greet(k.ID, false)
	}
	c.detector.Put(c.detector.Alarms())
	// In a mass return a joiner's first try is missed since its receiver is busy, and early relays would add to that.
	early := k.member || c.self.Joined
	if tries := k.challenge.Tries; k.challenged() && tries%2 == 0 && !c.mayHaveBeenOff(k) && (tries > base.BriefTries || early) {
		// The direct way may be blocked. Until that is likely, only a neighbor that holds it is asked.
		onlyHolders := c.unlikely(k) || tries < base.BriefTries && !k.member
		c.port.Via(c.detector.Helpers.RelayFor(k.Pointer, onlyHolders))
	}
	k.triedListed = k.triedListed || len(c.table.Hints.WithID(k.ID)) > 0
	if k.ID == c.self.ID && k.via.IsValid() && k.challenge.Tries%2 == 0 {
		c.port.Via(k.via) // twins may be unable to talk, but their witness hears both
	}
	if !k.rationed && (window{c}).refers(k, m.Wanted) {
		if referrals := c.table.ReferralsFor(k.ID, k.bits, c.detector.Alarm.Unheard); len(referrals) > 0 {
			c.port.Put(&wire.Refer{Pointers: wire.Fitting(referrals, c.port.Room()-wire.MaxFrameBytes-1)})
		}
	}
	k.echo, k.owed = 0, false
	c.pacer.Send(k.Address, share)
}

// mayHaveBeenOff reports whether a returner's tries of a remembered peer say nothing of a block, as no view listed it then.
// A district comes back over seconds. A relay that reached the late ones first would carry their whole exchange, and several pass for a bridge.
func (c *Contacts) mayHaveBeenOff(k *candidate) bool {
	return !k.triedListed && !k.member && k.duty == held && window{c}.entering() && c.table.Anchored()
}

// countTry notes one more try of a candidate, and when the next is due.
func (c *Contacts) countTry(k *candidate) {
	if !k.challenge.Open() {
		k.challenge = c.cookies.challenge(k.Address)
		k.rationed = c.candidates.rationsTrial(k)
	}
	c.pacer.Gauge().Asked(c.self.Try(&k.challenge))
	k.dueAt = c.self.Now + min(c.pacer.Timeout(0)*base.Time(k.challenge.Tries+1)/2, max(pacer.MaxTryGap, c.pacer.Timeout(0)))
	k.dueAt = max(k.dueAt, window{c}.nextTryAt(k))
	if k.challenge.Tries == 2 {
		glut{c}.lookFor(k)
		c.reconsider()
		c.checkLastHolders(k)
	}
}

// checkLastHolders probes the neighbors whose views are the last to list a candidate. Word that they have dropped it may have been lost, which their echoes will show.
func (c *Contacts) checkLastHolders(k *candidate) {
	const few = 2
	hints := c.table.Hints.WithID(k.ID)
	for _, n := range c.table.Neighbors {
		if len(hints) > 0 && len(hints) <= few && c.table.Hints.Holds(n.Slot, k.ID) && n.HeardAt() < k.challenge.FirstAt-overlay.LazyView {
			c.detector.Probe(n)
		}
	}
}

// giveUpSilent gives up on the candidates that have had their tries.
func (c *Contacts) giveUpSilent() {
	var silent []*candidate
	for _, k := range c.candidates.active {
		if k.state == rival {
			c.reviewRival(k)
		} else if k.challenged() && k.dueAt <= c.self.Now && !k.owed && k.challenge.Tries >= c.triesFor(k, len(silent)) {
			silent = append(silent, k)
		}
	}
	for _, k := range silent {
		if !k.overdue() {
			c.Knocks.lookFor(k) // it had only the one
		}
		c.candidates.giveUp(k)
		if k.boot != 0 && !k.acknowledged && c.self.Joined {
			c.candidates.setProbation(k.ID, true) // a rival that has died before it was held
		}
		if k.duty >= hearsay {
			c.Distrust(k.Pointer)
		}
	}
}

// triesFor returns how many tries a candidate gets, while so many others are being given up.
func (c *Contacts) triesFor(k *candidate, others int) uint8 {
	switch {
	case k.rationed:
		return 1
	case c.forsaken(k) && k.duty == rumor:
		return 1 // a flank has hundreds
	case c.forsaken(k):
		return forsakenTries
	case k.duty < hearsay:
		return base.BriefTries
	case k.duty == hearsay:
		return hearsayTries
	case len(c.candidates.lost)+others >= maxLost && !c.detector.Own.LinkWorkedSince(k.challenge.FirstAt):
		return base.TryMask // it would push another lost peer out, and the fault may be here
	case glut{c}.includes(k) && c.Len() > maxHeld:
		return 1 // all get a first try before any gets a second, which it has in the backlog
	case glut{c}.includes(k):
		return c.detector.VerdictTries() / 3 // with more, thousands would take minutes
	}
	return c.detector.VerdictTries() * 2 / 3
}

// reviewRival has a rival challenged again once the neighbor with its id has gone. A suspect may only be in a fade, and keeps its id.
func (c *Contacts) reviewRival(k *candidate) {
	waits := c.candidates.knownElsewhere(k.Pointer) || k.waited && c.candidates.onProbation(k.ID)
	if c.table.Neighbors.Find(k.ID) == nil && !waits || k.dueAt <= c.self.Now {
		k.on(contested)
		k.dueAt, c.candidates.changed = c.self.Now, true
	}
	c.self.RepairBy(k.dueAt)
}
