package watch

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// renewalLoad is the most that renewals take of the budget.
	renewalLoad = 0.1
	// RenewEvery bounds how long a change can go unseen if all news of it is lost. It grows for a wide roster.
	RenewEvery = 200 * time.Second
	// After briefTries a gateway is silent. Further tries come ever more slowly, up to slowestTry apart.
	briefTries = 4
	slowestTry = 30 * time.Second
	// One that a search has found is only slow to answer, and is spared further searches for foundLasts.
	foundLasts = 15 * time.Second
	// So many members on either side of a silent one are hailed too, if no neighbor of it has raised the alarm.
	waveReach = 32
	// A gateway's watchers spread the hails that its news sets off, at hailsPerSecond. Up to fewWatchers need not.
	hailsPerSecond, fewWatchers = 500, 64
)

// spreadFor is the time over which so many watchers spread their hails.
func spreadFor(watchers uint16) base.Time {
	return base.Time(max(min(int(watchers), MaxWatchers)-fewWatchers, 0)) * time.Second / hailsPerSecond
}

func (w *Watcher) renewEvery() base.Time {
	return max(RenewEvery, w.Pacer.Interval(float64(len(w.roster)), renewalLoad))
}

// summon has a member hailed at a random time within the spread, unless its tries are under way.
func (w *Watcher) summon(m *member, spread base.Time) {
	m.askedAt = min(m.askedAt, w.Self.Now)
	if m.hail.Tries == 0 && m.hailAt > w.Self.Now+spread {
		m.hailAt = w.Self.Now + base.Time(w.Self.Random.Int64N(int64(spread)+1))
		w.dueAt = min(w.dueAt, m.hailAt)
	}
}

// resummon is summon on word that a member is back, which outdates all that was held against it.
func (w *Watcher) resummon(m *member, at wire.Pointer, spread base.Time) {
	if m.lead != at.Address || m.hail.Tries >= briefTries {
		m.lead, m.hail.Tries, m.hail.FirstAt = at.Address, 0, w.Self.Now
	}
	m.accusedAt = base.Never
	w.summon(m, spread)
}

func (p *Parts) tryGap(m *member) base.Time { return max(p.Pacer.Timeout(m.roundTrip), p.Self.Round) }

// try sends one try of a hail. Later ones also go to the last address that answered, and through other gateways.
func (w *Watcher) try(m *member) {
	now, to, turn := w.Self.Now, m.lead, m.hail.Tries
	life := min(2*w.renewEvery()/time.Second, math.MaxUint16)
	if turn > base.TryMask {
		turn += uint8(w.Self.Random.IntN(4)) // the count has stopped
	}
	if turn%4 == 1 {
		to = m.Address
	}
	m.askedAt = min(m.askedAt, now)
	hail := &wire.Hail{Nonce: w.Self.Try(&m.hail), At: to, LeaseSeconds: uint16(life), Run: m.run}
	helper := w.Table.Neighbors[w.Self.Random.IntN(len(w.Table.Neighbors))]
	// A relay costs the member a test of the direct way, which a crowd must not multiply.
	switch direct := turn < 2 || turn%4 == 1 || turn%4 < 3 && m.watchers > fewWatchers; {
	case m.ID == w.Self.ID && m.run != 0 && !m.suspect && !m.untold && to == m.Address:
		w.post(w.pace.lane(), to, hail) // only a new address needs the link to prove it
	case direct || helper.ID == m.ID || helper.Doubted():
		w.Pacer.Post(w.pace.lane(), to, hail)
	default:
		w.Pacer.Post(w.pace.lane(), helper.Address, w.Port.Wrap(to, hail))
	}
	gap := w.tryGap(m)
	if turn > 0 && now-w.heardAt > gap {
		w.Detector.Probe(helper) // silence counts only while this gateway hears others
	}
	// Only the silence of a member that is up is urgent.
	if slowdown := int(turn) + 1; m.run == 0 || turn >= briefTries {
		if m.run != 0 {
			slowdown -= briefTries - 1
		}
		gap = w.Self.Jitter(min(min(gap, slowestTry)<<min(slowdown, 8), slowestTry)) // a junk gap would overflow
	}
	m.hailAt = now + gap + spreadFor(m.watchers)
}

// judgeSilence acts on a hail whose brief tries have all gone unanswered, and reports whether the member stays.
func (w *Watcher) judgeSilence(m *member) (stays bool) {
	if w.heardAt < m.hail.LastAt-2*w.tryGap(m) {
		m.hail.Tries = 1
		return true
	}
	if !m.doubted && m.run != 0 && !m.suspect {
		for _, near := range w.roster.around(only(m.ID), waveReach) {
			if near.heardAt < m.hail.FirstAt {
				w.summon(near, spreadFor(near.watchers))
			}
		}
	}
	if !w.covered.contains(m.ID) {
		return false
	}
	if m.run != 0 && !m.suspect {
		m.suspect = true
		w.tell(m.event(Suspect))
		w.askBeside(m)
	}
	if w.Self.Now-m.foundAt > foundLasts || m.doubted {
		w.accuse(m)
	}
	return true
}

// OnWord takes in a gateway's own word.
func (w *Watcher) OnWord(from *session.Sender, word *wire.Word) {
	id, boot := from.ID, from.Boot
	if word.Boot != 0 {
		id, boot = word.From, word.Boot
	}
	m := w.roster.find(id)
	if m == nil || w.lapsed || !m.hail.Matches(word.Nonce) || word.Run == 0 {
		return
	}
	now, first := w.Self.Now, m.run == 0
	if took := now - m.hail.FirstAt; word.Nonce&base.TryMask == 0 && pacer.Plausible(took) {
		m.roundTrip = took
	}
	if word.Run != m.run {
		m.profile = slices.Clone(word.Profile)
	}
	if word.Run != m.run || word.At != m.Address || word.Twin != m.twin || m.suspect || m.untold {
		m.Address, m.run, m.twin, m.suspect, m.untold = word.At, word.Run, word.Twin, false, false
		w.tell(m.event(Up))
	}
	if !w.allSynced() {
		w.wake()
	}
	m.lead, m.boot, m.heardAt, m.watchers = word.At, boot, now, word.Outlook.Watchers
	m.hail, m.hailAt, m.accusedAt = base.Challenge{}, now+w.Self.Jitter(w.renewEvery()*4/5), base.Never
	m.foundAt, m.askedAt = base.LongAgo, base.Never
	if m.doubted, m.departed, m.owed = false, false, word.Full && w.covered.contains(m.ID); m.owed {
		w.disown(only(m.ID), ReasonPopular)
	}
	w.roster.expectCrowd(m)
	w.consider(m, &word.Outlook, first)
}

// expectCrowd takes the members around a popular one to be as popular, until they have said otherwise.
func (r roster) expectCrowd(m *member) {
	for _, near := range r.around(only(m.ID), waveReach) {
		if near.run == 0 || m.watchers > 4*fewWatchers {
			near.watchers = max(near.watchers, m.watchers)
		}
	}
}

func (w *Watcher) allSynced() bool {
	return !slices.ContainsFunc(w.clients, func(c *client) bool { return !c.synced })
}

// OnGoodbye takes a member's own word that it is stopping.
func (w *Watcher) OnGoodbye(goodbye *wire.Goodbye) {
	if m := w.roster.find(goodbye.ID); m != nil && m.run != 0 && m.boot == goodbye.Boot {
		m.departed, m.lostPower = true, goodbye.Power
		w.dismiss(m)
		w.drop(m)
	}
}
