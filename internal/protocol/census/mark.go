package census

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// Mark says which denials may rest on evidence from the small side of a split.
//
// The count is back as soon as one view from the large side has come. But this gateway and the others that were cut off with it
// still have their tenures then, and requests under way have their words. So the mark lasts until repair has come to rest here,
// and returns if it stirs again soon after: a slow gateway may be late to the heal, or the cut may be back.
type Mark struct {
	self   *base.Self
	count  Count
	repair Repair

	stage stage
	// cutAt is when the count fell under half. deep: it has been far under, or for longer than it dips in a storm.
	cutAt base.Time
	deep  bool
	// fading: the count fell at fellAt, and a fade may still explain that.
	fading bool
	fellAt base.Time
	// healedAt is when the count came back, and stirredAt when repair was last seen at work since.
	healedAt, stirredAt base.Time
	// markedAt is the last review at which the mark held.
	markedAt base.Time
	// toldAt is when the denial of another gateway that is cut off was last taken, or most neighbors last said that they are near half.
	toldAt base.Time
	// tipped: such word still holds, as the count has not since spoken against it.
	tipped bool
	// reviewedAt is when the count was last taken, and changes how many changes of neighbors there had been by then.
	reviewedAt base.Time
	changes    uint64
}

// Count is the census as a mark needs it.
type Count interface {
	Reach() Reach
	Clear() bool
}

// Repair is the overlay's repair as a mark needs it.
type Repair interface {
	// Stable reports whether nothing that this gateway knows would change its neighbors.
	Stable() bool
	// Placed reports whether the gateway has its place among all whom it can reach, so that any unrest comes from a few deaths or joins.
	Placed() bool
	// Link returns what the gateway has measured of itself.
	Link() safety.Link
}

type stage uint8

const (
	whole stage = iota
	cut
	healing
)

// NewMark returns the mark of a gateway that has not been cut off in this run.
func NewMark(self *base.Self, count Count, repair Repair) Mark {
	return Mark{self: self, count: count, repair: repair, fellAt: base.Never, markedAt: base.LongAgo, toldAt: base.LongAgo, reviewedAt: base.LongAgo}
}

// Since reports whether the gateway has been marked at any moment since a time.
// What may be a fade does not count. An answer that leaves somebody out must go by CutOff too.
func (m *Mark) Since(began base.Time) bool {
	return m.CutOff() && !m.fading || began <= m.markedAt || began <= m.toldAt+m.repair.Link().Repair()
}

// CutOff reports whether the gateway is marked by its own count or its neighbors'. Only that goes into its reports, so marks cannot go round in a circle.
func (m *Mark) CutOff() bool {
	// The neighbors leave out mere suspects. So their word alone begins no cut, and lapses soon after it ends.
	return m.review(true).NearHalf && m.self.Joined || m.fading || m.markedAt == m.self.Now
}

// Clear reports whether a large fleet has just been counted as whole enough, and nothing else speaks of a cut. It takes no count.
func (m *Mark) Clear() bool { return m.stage == whole && !m.fading && !m.tipped && m.count.Clear() }

// Nearly reports whether the gateway's own count is so near to half that another's word of a cut tips it.
func (m *Mark) Nearly() bool {
	return m.count.Reach().nearly()
}

// Told marks the gateway, since it has taken the denial of one that is cut off.
func (m *Mark) Told() { m.toldAt, m.tipped = m.self.Now, true }

// reviewWord renews the word of others while the count is in mid-fall, and may be too high. The gateway's own denials rest on the same cut.
func (m *Mark) reviewWord(reach Reach) {
	switch now := m.self.Now; {
	case m.tipped && reach.fallen() && !m.repair.Stable():
		m.Told()
	case m.toldAt > now: // junk
		m.toldAt, m.tipped = base.LongAgo, false
	case now > m.toldAt+m.repair.Link().Repair():
		m.tipped = false
	}
}

// Healing reports whether the last review found the count back, and the mark is about to end.
// One that outlasts the time of a heal may stay for long, as behind a bridge.
func (m *Mark) Healing() bool {
	return m.stage == healing && m.markedAt == m.reviewedAt && m.self.Now < m.healedAt+usualHeal(m.repair.Link())
}

// usualHeal is how long after the count has come back the mark mostly ends: repair has its time, and then as long a rest.
func usualHeal(link safety.Link) base.Time { return 2 * link.Repair() }

// Advance notices a cut, though nobody asks, and follows it to its end. It returns when it is next needed.
func (m *Mark) Advance() base.Time {
	every := m.self.Round
	if m.stage == whole {
		every = max(every, voteEvery) // any answer counts afresh
	}
	// A view can bring the count back with no change of neighbors.
	if (m.due() || m.stage == cut) && (m.self.Now-m.reviewedAt).Abs() >= every {
		if m.Clear() {
			return m.self.Now + every
		}
		m.review(false)
	}
	if !m.due() {
		return base.Never
	}
	return m.reviewedAt + every
}

// due reports whether there is anything to review. Counting is too dear to do at every turn.
func (m *Mark) due() bool {
	return m.stage >= healing || m.fading || m.self.Joined && m.changes != m.self.Counters.NeighborChanges
}

// review takes a count. In a storm some counts dip below half, so one that nobody has asked for must be lower to begin a mark.
func (m *Mark) review(asked bool) Reach {
	now, reach, link := m.self.Now, m.count.Reach(), m.repair.Link()
	changed := m.changes != m.self.Counters.NeighborChanges
	m.reviewedAt, m.changes = now, m.self.Counters.NeighborChanges
	farUnder := 3*reach.Now < reach.Before
	believed := asked || m.stage != whole || farUnder
	if m.fellAt = min(m.fellAt, now); !reach.Unjudged {
		m.fellAt = base.Never
	}
	m.fading = m.stage == whole && m.self.Joined && reach.Unjudged && now < m.fellAt+safety.Verdict
	switch {
	case m.fading:
	case reach.Partitioned() && believed && m.self.Joined: // every start begins alone
		if m.stage == whole {
			m.cutAt, m.deep = now, false
		}
		m.stage, m.deep = cut, m.deep || farUnder || now-m.cutAt >= safety.Verdict
	case m.stage == whole:
	case m.stage != healing || max(m.healedAt, m.stirredAt) > now:
		m.stage, m.healedAt, m.stirredAt = healing, now, now
	case now >= m.healedAt+link.LongestHeal():
		m.stage = whole
	case m.deep && reach.fallen():
		m.stirredAt = now
	case now >= m.healedAt+usualHeal(link) && m.repair.Placed():
		m.deep = false // In a storm repair never rests, and the count falls again.
	case changed || !m.repair.Stable():
		m.stirredAt = now
	}
	if m.markedAt > now {
		m.markedAt = base.LongAgo // junk
	}
	if m.reviewWord(reach); reach.NearHalf && m.self.Joined && !m.fading {
		m.toldAt = now
	}
	if m.stage == cut || m.stage == healing && now < m.stirredAt+link.Repair() {
		m.markedAt = now
	}
	return reach
}
