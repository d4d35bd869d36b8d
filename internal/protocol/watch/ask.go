package watch

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Renewals take at most one part in renewalShare of the budget.
	renewalShare = 10
	// renewEvery bounds how long a change can go unseen if all news of it is lost. It grows for a wide watch.
	renewEvery = 200 * time.Second
	// After quickTries a gateway is silent. Further tries come ever more slowly, up to slowestTry apart.
	quickTries = 4
	slowestTry = 30 * time.Second
)

func (w *Watcher) renewalPeriod() base.Time {
	return max(renewEvery, w.Pacer.Takes(renewalShare*len(w.members)))
}

// schedule has a member asked at a random time within the spread, unless its tries are under way.
func (w *Watcher) schedule(m *member, spread base.Time) {
	m.inBulk = false
	if !m.question.Open() && m.askAt > w.Self.Now+spread {
		m.askAt = w.Self.Now + base.Time(w.Self.Random.Int64N(int64(max(spread, 0))+1))
		w.dueAt = min(w.dueAt, m.askAt)
	}
}

// scheduleAll is schedule for many. More than a page take their time, behind all other questions.
func (w *Watcher) scheduleAll(members memberList) {
	for _, m := range members {
		inBulk := len(members) > pageSize && !m.question.Open() && (m.inBulk || m.askAt > w.Self.Now+m.spread)
		w.schedule(m, m.spread)
		m.inBulk = inBulk
	}
}

// require has a member asked before the list is vouched for again.
func (w *Watcher) require(m *member) {
	m.owed = true
	w.schedule(m, m.spread)
}

// follow is require on word that a member is back, which outdates all that was held against it.
func (w *Watcher) follow(m *member, at wire.Pointer) {
	if m.lead != at.Address || m.silent() {
		m.lead, m.question = at.Address, base.Challenge{}
	}
	m.doubtedAt = base.Never
	w.require(m)
}

// askAll sends the tries that are due, as far as the limiter allows.
func (w *Watcher) askAll() {
	for rank := 0; rank < 3 && w.limiter.opensAt <= w.Self.Now; rank++ {
		for _, m := range w.members {
			if max(m.askAt, w.limiter.opensAt) <= w.Self.Now && m.rank() == rank {
				w.try(m)
			}
		}
	}
	next := base.Never
	for _, m := range slices.Backward(w.members) {
		next = min(next, m.askAt)
		if m.silent() && !w.covered.contains(m.ID) {
			w.remove(m, ReasonSilent, w.Partitioned()) // a flank needs no search, as no client hears of it
		}
	}
	w.dueAt = min(w.dueAt, max(next, w.limiter.opensAt))
}

// try sends one try of a question. Later ones also go to the last address that answered, and through other gateways.
func (w *Watcher) try(m *member) {
	now, to, gap := w.Self.Now, m.lead, max(w.Pacer.Timeout(m.roundTrip), w.Self.Round)
	if m.question.Tries == quickTries && w.heardAt < m.question.LastAt-2*gap {
		m.question.Tries = 1 // silence counts only while this gateway hears others
	}
	turn := int(m.question.Tries)
	if turn > base.TryMask {
		turn += w.Self.Random.IntN(4) // the count has stopped
	}
	if turn%4 == 1 {
		to = m.Address
	}
	life := min(2*w.renewalPeriod()/time.Second, math.MaxUint16)
	question := &wire.Subscribe{Nonce: w.Self.Try(&m.question), At: to, Seconds: uint16(life), Run: m.run}
	helper := w.Table.Draw()
	// A relay costs the member a test of the direct way, which a crowd must not multiply.
	direct := turn < 2 || turn%4 == 1 || turn%4 < 3 && m.spread > 0 || helper.ID == m.ID || helper.Doubted()
	if direct {
		w.limiter.post(w.Parts, to, question)
	} else {
		w.limiter.post(w.Parts, helper.Address, w.Port.Wrap(to, question))
	}
	// Loss is likelier than a block, and could take the few tries that make a suspect.
	if turn >= 2 && m.spread == 0 && w.Pacer.Afford(1) {
		w.limiter.repeat(w.Parts, to, question)
	}
	if turn > 0 && now-w.heardAt > gap {
		w.Detector.Probe(helper)
	}
	// Only the silence of a member that is up is urgent.
	if doublings := turn + 1 - (quickTries-1)*int(min(m.run, 1)); m.run == 0 || m.silent() {
		gap = w.Self.Jitter(min(min(gap, slowestTry)<<min(doublings, 8), slowestTry)) // a junk gap would overflow
	}
	if m.run == 0 {
		m.spread = max(m.spread, w.crowd)
	}
	m.askAt, m.inBulk = now+gap+m.spread, false
	// Searches come ever more seldom than tries.
	if m.silent() && (turn%2 == 0 && turn < 3*quickTries || turn%quickTries == 0) {
		w.noteSilence(m)
	}
}

// noteSilence has a search decide about a silent member. The dead send no news of the dead,
// so at first the doubt extends to those beside it that have not been heard lately.
func (w *Watcher) noteSilence(m *member) {
	w.doubt(m)
	if m.run != 0 && !m.suspect {
		m.suspect = true
		w.tell(m, m.event(Suspect))
		w.doubtBeside(m.ID, m.question.FirstAt)
	}
}

// onAnswer takes in a member's own word.
func (w *Watcher) onAnswer(m *member, answer *wire.Update) {
	now, askedAt := w.Self.Now, min(m.question.FirstAt, w.Self.Now)
	if answer.Nonce&base.TryMask == 0 && pacer.Plausible(now-askedAt) {
		m.roundTrip = now - askedAt
	}
	changed := answer.Run != m.run || answer.At != m.Address || answer.Twin != m.twin || m.suspect
	if answer.Run != m.run {
		m.profile = slices.Clone(answer.Profile)
		w.searches.endRest(now)
	}
	m.Address, m.run, m.twin, m.suspect = answer.At, answer.Run, answer.Twin, false
	m.lead, m.boot, m.doubtedAt, m.owed = answer.At, answer.Boot, base.Never, answer.Full
	m.question, m.askAt = base.Challenge{}, now+w.Self.Jitter(w.renewalPeriod()*4/5)
	w.tellUp(m, askedAt, changed)
	if answer.Full {
		w.goStale(skipplus.Only(m.ID), ReasonPopular)
	}
}

// OnGoodbye takes a member's own word that it is stopping, whoever passes it on.
func (w *Watcher) OnGoodbye(goodbye *wire.Goodbye) {
	switch m := w.members.find(goodbye.ID); {
	case m == nil || m.run == 0 || m.boot != goodbye.Boot:
	case goodbye.Power:
		w.remove(m, ReasonPower, w.Partitioned())
	default:
		w.remove(m, ReasonLeft, w.Partitioned())
	}
}
