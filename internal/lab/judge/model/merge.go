package model

// Merge is a row of gateways with trusted rosters, whose first meets another fleet.
type Merge struct {
	Gateways int
	// IDs is the size of the other fleet. The first of its gateways is the one that is met, and the second is that one's neighbor.
	IDs int
	// Unfounded: its gateways are still joining, show no digest, and are acknowledged a wait after the meeting.
	Unfounded bool
	// TwoBridges: the last of the row meets the last of that fleet too, at any later time.
	TwoBridges bool
}

// CheckMerge searches for a roster that speaks, a wait after the meeting, while it lacks a gateway of the other fleet.
// Nothing is assumed of how many waits the pulls take.
func CheckMerge(fleet Merge, without Clause) Result {
	return explore(&mergeModel{Merge: fleet, design: design{without}, row: only(fleet.Gateways) - 1, all: only(fleet.IDs) - 1}, merging{})
}

const (
	// A page holds so many ids, of which only the last becomes a sign.
	pageIDs = 2
	// A sign lasts through the wait in which it came, and the next.
	signWaits = 2
	// theOtherFleet stands before the first of the row.
	theOtherFleet = -1
)

type mergeModel struct {
	Merge
	design
	row, all set
}

// merging is one state. The ids in it are the other fleet's.
type merging struct {
	has [maxGateways]set
	// news and signs are the ids that gossip is spreading.
	news, signs set
	// short counts the waits that are left of each gateway's last sign.
	short [maxGateways]uint8
	// grew have pulled a page since the last wait. owed could have at its end, and have yet to.
	grew, owed set
	// waited: a wait has ended since the fleets met.
	met, metTwice, waited bool
}

func (m *mergeModel) judge(s *merging, result *Result) step {
	for g := range m.row.all() {
		if !s.waited || !m.speaks(s, g) {
			continue
		}
		if s.has[g] != m.all {
			return step{text: "X leaves out a gateway of the other fleet", x: g}
		}
		result.Answers = true
	}
	result.Joins = result.Joins || s.waited
	return step{}
}

// shows reports whether a gateway shows its digest.
func (m *mergeModel) shows(s *merging, g int) bool {
	if g == theOtherFleet {
		return !m.Unfounded
	}
	return s.short[g] == 0 && !s.grew.has(g)
}

// speaks is Roster.Trusted. One that has a neighbor to pull from is comparing.
func (m *mergeModel) speaks(s *merging, g int) bool { return m.shows(s, g) && !m.canPull(s, g) }

func (m *mergeModel) canPull(s *merging, g int) bool {
	return m.offered(s, g, g-1)|m.offered(s, g, g+1) != 0
}

// offered returns the ids that a gateway would pull from the one beside it.
func (m *mergeModel) offered(s *merging, g, source int) set {
	if source == m.Gateways && s.metTwice {
		source = theOtherFleet
	}
	seeks := s.short[g] > 0 && m.with(SeekWhileShort)
	switch {
	case !s.met || source == m.Gateways || !seeks && !m.shows(s, source):
		return 0
	case source == theOtherFleet:
		return m.all &^ s.has[g]
	}
	return s.has[source] &^ s.has[g]
}

func (m *mergeModel) steps(from *merging, next func(*merging, step)) {
	s := new(merging)
	try := func(by step, change func(*merging)) {
		*s = *from
		change(s)
		next(s, by)
	}
	if !from.met {
		try(step{text: "X meets the other fleet"}, m.meet)
		return
	}
	for g := range m.row.all() {
		for id := range ((from.news | from.signs) &^ from.has[g]).all() {
			try(step{text: "X hears gossip", x: g}, func(s *merging) { s.hear(g, id, s.signs.has(id)) })
		}
		for _, source := range [...]int{g - 1, g + 1} {
			if ids := m.offered(from, g, source); ids != 0 {
				try(step{text: "X pulls a page", x: g}, func(s *merging) { m.pull(s, g, ids) })
			}
		}
	}
	if m.TwoBridges && !from.metTwice {
		try(step{text: "X meets the other fleet", x: m.Gateways - 1}, m.meetAgain)
	}
	if m.mayWait(from) {
		try(step{text: "some seconds pass"}, m.wait)
	}
}

func (m *mergeModel) meet(s *merging) {
	s.met = true
	s.hear(0, 0, !m.Unfounded && m.with(StrangerIsASign))
	if m.Unfounded && m.with(NameJoiners) {
		s.hear(0, 1, true)
	}
}

// meetAgain is meet at the other end. An id that the gateway has already is no sign.
func (m *mergeModel) meetAgain(s *merging) {
	g, id := m.Gateways-1, m.IDs-1
	if s.metTwice = true; !s.has[g].has(id) {
		s.hear(g, id, !m.Unfounded && m.with(StrangerIsASign))
	}
	if m.Unfounded && m.with(NameJoiners) && !s.has[g].has(id-1) {
		s.hear(g, id-1, true)
	}
}

// hear adds an id, and has it spread.
func (s *merging) hear(g, id int, sign bool) {
	s.has[g].put(id, true)
	s.news.put(id, true)
	if sign {
		s.signs.put(id, true)
		s.short[g] = signWaits
	}
}

func (m *mergeModel) pull(s *merging, g int, offered set) {
	var page set
	last := 0
	for id := range offered.all() {
		if page.len() < pageIDs {
			page, last = page|only(id), id
		}
	}
	s.has[g] |= page
	s.grew.put(g, true)
	s.owed.put(g, false)
	if m.with(SignsWhilePulling) {
		s.hear(g, last, true)
	}
}

func (m *mergeModel) mayWait(s *merging) bool {
	for g := range m.row.all() {
		if s.news&^s.has[g] != 0 && m.with(SpreadInTime) || s.owed.has(g) && m.canPull(s, g) && m.with(PullsGoOn) {
			return false
		}
	}
	return true
}

func (m *mergeModel) wait(s *merging) {
	s.news, s.signs, s.grew, s.waited = 0, 0, 0, true
	for g := range m.row.all() {
		s.short[g] = max(s.short[g], 1) - 1
	}
	for g := range m.row.all() {
		s.owed.put(g, m.canPull(s, g))
	}
}
