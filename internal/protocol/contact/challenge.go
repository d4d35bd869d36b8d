package contact

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Tries that a lead gets. One that may be the only link gets as many as a neighbor.
const (
	forsakenTries = 2
	hearsayTries  = 5
)

// challenged reports whether a lead is to be proved from here.
func (l *lead) challenged() bool { return (l.first || l.direct) && !l.proved }

// Contact challenges the leads that are wanted and answers the strangers that are not.
// Which goes first is drawn anew each time, so that neither can starve the other.
func (c *Contacts) Contact(share pacer.Share) {
	c.findOutage()
	answersFirst := c.self.Random.IntN(2) == 0
	if answersFirst {
		c.AnswerCallers(share)
	}
	c.challengeLeads(share, false)
	if !answersFirst {
		c.AnswerCallers(share)
	}
}

// AnswerCallers replies to the strangers that have called, starting anywhere.
func (c *Contacts) AnswerCallers(share pacer.Share) {
	leads := c.leads.entries
	start := c.self.Random.IntN(max(len(leads), 1))
	for i := range leads {
		if l := leads[(start+i)%len(leads)]; l.owedReply && c.pacer.MaySend(c.self.Now, share) {
			c.contact(l, share)
		}
	}
}

// ChallengeUnlikely tries the leads that wait for all other repair.
func (c *Contacts) ChallengeUnlikely(share pacer.Share) { c.challengeLeads(share, true) }

// challengeLeads gives first tries to the nearest first, since those make most of the
// others unwanted. Later tries take turns.
func (c *Contacts) challengeLeads(share pacer.Share, unlikely bool) {
	leads := c.leads.entries
	if unlikely && !c.detector.Doubting() {
		return
	}
	try := func(i int, again bool) bool {
		due := i >= 0 && i < len(leads) && leads[i].challenged() && leads[i].challenge.Open() == again &&
			c.unlikely(leads[i]) == unlikely && c.pacer.MaySend(leads[i].dueAt, share)
		if due {
			c.contact(leads[i], share)
		}
		return due
	}
	here, _ := c.leads.search(wire.Pointer{ID: c.self.ID})
	for step := range max(here, len(leads)-here) {
		try(here-1-step, false)
		try(here+step, false)
	}
	last, _ := c.leads.search(c.leads.retried)
	for step := range leads {
		if i := (last + 1 + step) % len(leads); try(i, true) {
			c.leads.retried = leads[i].Pointer
		}
	}
}

func (c *Contacts) contact(l *lead, share pacer.Share) {
	m := c.NewSync(l.echo)
	m.At, m.Wanted = l.Address, l.challenged() && l.wanted
	m.Knock = !l.owedReply && l.standing != caller && c.table.Neighbors.Find(l.ID) != nil
	m.Relayed, m.Hub = l.relayed, l.hub
	// A reply repeats the challenge, since the first may have been lost.
	if l.challenged() {
		if l.dueAt <= c.self.Now || !l.challenge.Open() {
			if !l.challenge.Open() {
				l.challenge = base.Challenge{Nonce: c.cookie(l.Address), FirstAt: c.self.Now}
			}
			c.self.Try(&l.challenge)
			l.dueAt = c.self.Now + min(c.pacer.Timeout(0)*base.Time(l.challenge.Tries+1)/2, max(pacer.MaxTryGap, c.pacer.Timeout(0)))
			if l.challenge.Tries == 2 {
				c.leads.changed, c.leads.rescanAt = true, c.self.Now
			}
		}
		m.Nonce = l.challenge.Nonce | uint32(l.challenge.Tries-1)
		c.self.RepairBy(min(l.dueAt, c.leads.rescanAt))
	} else {
		c.leads.changed = true
		c.self.RepairSoon()
	}
	c.port.Begin()
	c.port.Put(&m)
	c.detector.Put(c.detector.Alarm())
	if tries := l.challenge.Tries; l.challenged() && tries > base.BriefTries && tries%2 == 0 {
		c.port.Via(c.detector.RelayFor(l.Pointer, c.unlikely(l))) // the direct way may be blocked
	}
	if l.owedReply || l.challenge.Tries == 1 {
		if referrals := c.table.ReferralsFor(l.ID, l.bits, c.detector.Unheard); len(referrals) > 0 {
			c.port.Put(&wire.Refer{Pointers: wire.Fitting(referrals, c.port.Room()-wire.MaxFrameBytes-1)})
		}
	}
	l.echo, l.owedReply = 0, false
	c.pacer.Send(l.Address, share)
}

// OnCaller takes in a Sync from a gateway that is not a neighbor.
func (c *Contacts) OnCaller(from *session.Sender, m *wire.Sync) {
	c.hearOf(m.Added, hearsay)
	if m.Nonce == 0 {
		return
	}
	if m.Knock && m.Joined && !c.table.Rule().Wants(from.ID, c.self.BitsOf(from.ID)) {
		// A seed is knocked on for ever, and keeps nothing of it. If the two are apart, the echo lets the caller join them.
		// A busy one stays silent, and is knocked on again.
		if c.pacer.Waiting(pacer.Chores) == 0 && len(c.leads.entries) <= maxAnsweredCallers {
			reply := c.NewSync(m.Nonce)
			reply.At, reply.Knock = from.Address, true
			c.pacer.Post(pacer.Chores, from.Address, &reply)
		}
		return
	}
	if m.Neighbor && m.Nonce&base.TryMask >= base.BriefTries {
		// It is on its way to a verdict, and cannot wait its turn among the callers.
		reply := c.NewSync(m.Nonce)
		reply.At, reply.Wanted = from.Address, c.table.Rule().Wants(from.ID, c.self.BitsOf(from.ID))
		c.pacer.Post(pacer.Chores, from.Address, &reply)
	}
	if l := c.addLead(from.Pointer, caller); l != nil {
		l.echo, l.owedReply = m.Nonce, true
	}
	if from.Source != from.Address && !m.Joined && m.Echo == 0 && !c.pacer.Flooded() {
		c.pacer.Post(pacer.Chores, from.Source, &wire.Heard{})
	}
}

// dropSilentLeads gives up on leads that have had their tries. Those held go to the lost set.
func (c *Contacts) dropSilentLeads() {
	var silent []*lead
	for _, l := range c.leads.entries {
		tries := uint8(base.BriefTries)
		switch l.standing {
		case held:
			tries = c.detector.VerdictTries() * 2 / 3
			if len(c.Knocks.lost)+len(silent) >= maxLost && !c.detector.LinkWorkedSince(l.challenge.FirstAt) {
				// It would push another out of the lost set, and the fault may be here.
				tries = base.TryMask
			}
		case hearsay:
			tries = hearsayTries
		case rumor, caller, passing:
		}
		if l.challenge.Tries >= forsakenTries && c.forsaken(l) {
			tries = forsakenTries
		}
		if l.proved {
			c.reconsiderRival(l)
		} else if l.dueAt <= c.self.Now && l.challenge.Tries >= tries && l.challenged() && !l.owedReply {
			silent = append(silent, l)
		}
	}
	for _, l := range silent {
		c.leads.remove(l.Pointer)
		if l.standing == held {
			c.Knocks.lose(l.Pointer)
		}
		if l.standing >= hearsay {
			c.Distrust(l.Pointer)
		}
	}
}

// reconsiderRival challenges a proved lead again once the neighbor with its id has gone quiet.
func (c *Contacts) reconsiderRival(l *lead) {
	if n := c.table.Neighbors.Find(l.ID); n == nil || n.Doubted() || l.dueAt <= c.self.Now {
		l.proved, l.dueAt, c.leads.changed = false, c.self.Now, true
	}
	c.self.RepairBy(l.dueAt)
}

// NewSync returns a Sync with what every receiver is told about this gateway.
func (c *Contacts) NewSync(echo uint32) wire.Sync {
	return wire.Sync{Echo: echo, Joined: c.self.Joined, Settled: c.hooks.Settled(), Flooded: c.pacer.Flooded(), Slack: c.detector.Slack()}
}
