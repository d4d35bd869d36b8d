package watch

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// beatEvery is how often one member of each range is hailed, since a range that dies whole sends no news.
	beatEvery = 2 * time.Second
	// A gateway's watchers send it no more than beatsPerSecond of those.
	beatsPerSecond = 40
	// An empty range is searched at one beat in emptyBeats, as its flanks may answer and yet have left this overlay.
	emptyBeats = 16
	// stepRest, for each member, lies between two passes over the roster, which keeps a wide one cheap.
	stepRest = 2 * time.Microsecond
)

func (w *Watcher) wake() { w.dueAt = min(w.dueAt, w.Self.Now) }

// Heard notes a datagram from another gateway.
func (w *Watcher) Heard() {
	if w.heardAt = w.Self.Now; w.lapsed || w.address != w.Port.Address() {
		w.wake()
	}
}

// Stalled notes that the process has been deaf for a while.
func (w *Watcher) Stalled() {
	w.disown(wholeLine, ReasonStalled)
	w.lapsed = true
	w.wake()
}

// DueAt returns when Advance is next needed.
func (w *Watcher) DueAt() base.Time {
	if len(w.clients) == 0 {
		return base.Never
	}
	return max(w.dueAt, w.steppedAt+min(base.Time(len(w.roster))*stepRest, w.Self.Round))
}

// Advance sends the hails and starts the searches that are due.
func (w *Watcher) Advance() {
	now := w.Self.Now
	if now < w.DueAt() {
		return
	}
	w.steppedAt, w.dueAt = now, now+beatEvery
	if reason := w.whyCutOff(); reason != "" {
		w.disown(wholeLine, reason)
		w.lapsed = true
		return
	}
	if moved := w.address != w.Port.Address(); moved || w.lapsed {
		if moved && len(w.roster) > 0 {
			w.disown(wholeLine, ReasonMoved)
		}
		w.address, w.lapsed = w.Port.Address(), false
		for _, r := range w.covered {
			w.recheck(r)
		}
	}
	if partitioned := w.Partitioned(); partitioned != w.partitioned {
		w.withdraw(wholeLine, ReasonReach)
		if w.partitioned = partitioned; !partitioned {
			w.survey(wholeLine)
		}
	}
	w.prune()
	if now >= w.beatAt {
		w.beatAt = now + w.beatPeriod()
		for _, r := range w.covered {
			w.beat(r)
		}
	}
	w.dueAt = min(w.beatAt, w.listen())
	if w.lull.lasts(w.Parts) {
		w.dueAt = min(w.dueAt, now+w.Self.Round)
		return
	}
	w.startSurveys(w.hailAll())
	w.vouch()
}

func (w *Watcher) beatPeriod() base.Time {
	return max(beatEvery, w.Pacer.Interval(float64(len(w.covered)), renewalLoad))
}

// deafAt allows for the time between the probes of an idle overlay, and for a fade.
func (w *Watcher) deafAt() base.Time {
	return w.heardAt + base.AdjacentEvery + base.MinSilence*3/4 + 2*max(w.Pacer.RoundTrip(), w.Self.Round, w.quickest().EchoTakes())
}

func (p *Parts) quickest() *overlay.Neighbor {
	return slices.MinFunc(p.Table.Neighbors, func(a, b *overlay.Neighbor) int { return cmp.Compare(a.EchoTakes(), b.EchoTakes()) })
}

// listen tests the link when it has been quiet for long, which it may be just because the adjacent neighbors are slow.
// It returns when to look again.
func (w *Watcher) listen() base.Time {
	if quietAt := w.heardAt + base.AdjacentEvery*5/4; w.Self.Now < quietAt {
		return quietAt
	}
	w.Detector.Probe(w.quickest())
	return w.deafAt()
}

func (w *Watcher) whyCutOff() string {
	switch {
	case len(w.Table.Neighbors) == 0:
		return string(search.ReasonIsolated)
	case !w.Self.Joined:
		return string(search.ReasonNotJoined)
	case w.Self.Now >= w.deafAt():
		return ReasonDeaf
	}
	return ""
}

// beat hails the member of a range that was heard longest ago, so beats renew the leases in turn.
func (w *Watcher) beat(r skipplus.Range) {
	members := w.roster.within(r)
	if len(members) == 0 {
		members = w.roster.around(r, 1)
		if (len(members) == 0 || w.Self.Random.IntN(emptyBeats) == 0) && !w.surveys.touch(r) {
			w.survey(r)
		}
	}
	fresh := beatEvery / 4
	if r.Contains(w.Self.ID) {
		fresh = beatEvery * 3 / 2 // this gateway outlives whatever it is to see, and sends news itself
	}
	var oldest *member
	for _, m := range members {
		age := w.Self.Now - m.heardAt
		if age < fresh {
			return
		}
		if !m.hail.Open() && age > base.Time(m.watchers)*time.Second/beatsPerSecond && m.run != 0 && (oldest == nil || m.heardAt < oldest.heardAt) {
			oldest = m
		}
	}
	if oldest != nil {
		w.summon(oldest, 0)
	}
}

// hailAll sends the tries that are due, as far as the pace allows, and counts the members that have never been hailed.
func (w *Watcher) hailAll() (unhailed int) {
	var gone []*member
	// Open hails go first, then new ones, and last those that a lapse or a search has called for by the thousand.
	for rank := range 3 {
		for _, m := range w.roster {
			switch {
			case m.hailAt > w.Self.Now || m.urgency() != rank:
			case !w.pace.take(w.Parts):
			case m.hail.Tries >= briefTries && !w.judgeSilence(m):
				gone = append(gone, m)
			default:
				w.try(m)
			}
		}
	}
	for _, m := range gone {
		w.drop(m)
	}
	next := base.Never
	for _, m := range w.roster {
		w.noteOverdue(m)
		if next = min(next, m.hailAt); m.run == 0 && !m.hail.Open() {
			unhailed++
		}
	}
	w.dueAt = min(w.dueAt, max(next, w.pace.opensAt))
	return unhailed
}

func (m *member) urgency() int {
	switch {
	case m.hail.Open() && m.hail.Tries <= briefTries && m.accusedAt == base.Never:
		return 0
	case !m.hail.Open() && (!m.owed || m.doubted) && m.accusedAt == base.Never:
		return 1
	}
	return 2
}
