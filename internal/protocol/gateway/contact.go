package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Tries that a lead gets. One that may be the only link gets as many as a neighbor.
const (
	forsakenTries = 2
	briefTries    = 3
	hearsayTries  = 5
)

// challenged reports whether a lead is to be proved from here.
func (l *lead) challenged() bool { return (l.first || l.direct) && !l.proved }

// contactLeads challenges the leads that are wanted and answers the strangers that are not.
// Which goes first is drawn anew each time, so that neither can starve the other.
func (g *Gateway) contactLeads(share share) {
	g.findOutage()
	answersFirst := g.random.IntN(2) == 0
	if answersFirst {
		g.answerCallers(share)
	}
	g.challengeLeads(share, false)
	if !answersFirst {
		g.answerCallers(share)
	}
}

func (g *Gateway) answerCallers(share share) {
	leads := g.leads.entries
	start := g.random.IntN(max(len(leads), 1))
	for i := range leads {
		if l := leads[(start+i)%len(leads)]; l.owedReply && g.maySend(g.now, share) {
			g.contact(l, share)
		}
	}
}

// challengeLeads gives first tries to the nearest first, since those make most of the
// others unwanted. Later tries take turns.
func (g *Gateway) challengeLeads(share share, unlikely bool) {
	leads := g.leads.entries
	if unlikely && g.now >= g.liveness.doubtingUntil {
		return
	}
	try := func(i int, again bool) bool {
		due := i >= 0 && i < len(leads) && leads[i].challenged() && leads[i].challenge.open() == again &&
			g.unlikely(leads[i]) == unlikely && g.maySend(leads[i].dueAt, share)
		if due {
			g.contact(leads[i], share)
		}
		return due
	}
	here, _ := g.leads.search(wire.Pointer{ID: g.id})
	for step := range max(here, len(leads)-here) {
		try(here-1-step, false)
		try(here+step, false)
	}
	last, _ := g.leads.search(g.leads.retried)
	for step := range leads {
		if i := (last + 1 + step) % len(leads); try(i, true) {
			g.leads.retried = leads[i].Pointer
		}
	}
}

func (g *Gateway) contact(l *lead, share share) {
	m := g.newSync(l.echo)
	m.At, m.Wanted = l.Address, l.challenged() && l.wanted
	m.Knock = !l.owedReply && l.standing != caller && g.neighbors.find(l.ID) != nil
	m.Relayed, m.Hub = l.relayed, l.hub
	// A reply repeats the challenge, since the first may have been lost.
	if l.challenged() {
		if l.dueAt <= g.now || !l.challenge.open() {
			if !l.challenge.open() {
				l.challenge = challenge{nonce: g.cookie(l.Address), firstAt: g.now}
			}
			g.try(&l.challenge)
			l.dueAt = g.now + min(g.timing.timeout(0)*Time(l.challenge.tries+1)/2, max(maxTryGap, g.timing.timeout(0)))
			if l.challenge.tries == 2 {
				g.leads.changed, g.leads.rescanAt = true, g.now
			}
		}
		m.Nonce = l.challenge.nonce | uint32(l.challenge.tries-1)
		g.repairBy(min(l.dueAt, g.leads.rescanAt))
	} else {
		g.leads.changed = true
		g.repairSoon()
	}
	g.begin()
	g.put(m)
	g.putAlarm(nil)
	if l.owedReply || l.challenge.tries == 1 {
		if referrals := g.referralsFor(l); len(referrals) > 0 {
			g.put(&wire.Refer{Pointers: wire.Fitting(referrals, g.room()-wire.MaxFrameBytes-1)})
		}
	}
	l.echo, l.owedReply = 0, false
	g.send(l.Address, share)
}

// onCaller takes in a Sync from a gateway that is not a neighbor.
func (g *Gateway) onCaller(from *sender, m *wire.Sync) {
	g.hearOf(m.Added, hearsay)
	if m.Nonce == 0 {
		return
	}
	if m.Knock && m.Joined && !g.wants(from.ID, g.bitsOf(from.ID)) {
		// A seed is knocked on for ever, and keeps nothing of it. If the two are apart, the echo lets the caller join them.
		// A busy one stays silent, and is knocked on again.
		if g.chores.len() == 0 && len(g.leads.entries) <= maxAnsweredCallers {
			reply := g.newSync(m.Nonce)
			reply.At, reply.Knock = from.Address, true
			g.post(&g.chores, from.Address, reply)
		}
		return
	}
	if m.Neighbor && m.Nonce&tryMask >= briefTries {
		// It is on its way to a verdict, and cannot wait its turn among the callers.
		reply := g.newSync(m.Nonce)
		reply.At, reply.Wanted = from.Address, g.wants(from.ID, g.bitsOf(from.ID))
		g.post(&g.chores, from.Address, reply)
	}
	if l := g.addLead(from.Pointer, caller); l != nil {
		l.echo, l.owedReply = m.Nonce, true
	}
	if from.source != from.Address && !m.Joined && m.Echo == 0 && !g.flooded() {
		g.post(&g.chores, from.source, &wire.Heard{})
	}
}

// dropSilentLeads gives up on leads that have had their tries. Those held go to the lost set.
func (g *Gateway) dropSilentLeads() {
	var silent []*lead
	for _, l := range g.leads.entries {
		tries := uint8(briefTries)
		switch l.standing {
		case held:
			tries = g.timing.verdictTries() * 2 / 3
			if len(g.lost)+len(silent) >= maxLost && g.liveness.echoAt <= l.challenge.firstAt {
				// It would push another out of the lost set, and the fault may be here.
				tries = tryMask
			}
		case hearsay:
			tries = hearsayTries
		case rumor, caller, passing:
		}
		if l.challenge.tries >= forsakenTries && g.forsaken(l) {
			tries = forsakenTries
		}
		if l.proved {
			g.reconsiderRival(l)
		} else if l.dueAt <= g.now && l.challenge.tries >= tries && l.challenged() && !l.owedReply {
			silent = append(silent, l)
		}
	}
	for _, l := range silent {
		g.leads.remove(l.Pointer)
		if l.standing == held {
			g.lose(l.Pointer)
		}
		if l.standing >= hearsay {
			g.distrustHint(l.Pointer)
		}
	}
}

// reconsiderRival challenges a proved lead again once the neighbor with its id has gone quiet.
func (g *Gateway) reconsiderRival(l *lead) {
	if n := g.neighbors.find(l.ID); n == nil || n.doubted || l.dueAt <= g.now {
		l.proved, l.dueAt, g.leads.changed = false, g.now, true
	}
	g.repairBy(l.dueAt)
}
