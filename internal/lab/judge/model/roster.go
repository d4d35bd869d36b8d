package model

// Rosters is a fleet in which one newcomer joins, and the most faults of each kind in one run.
type Rosters struct {
	// Of the Gateways that are there from the start, the first Neighbors are the newcomer's.
	Gateways, Neighbors int
	// Any of them may crash and return, with what it last saved. In a blackout all do, the newcomer too.
	Crashes  uint8
	Blackout bool
}

// CheckRoster searches for a trusted roster that lacks a running, acknowledged newcomer. A range could then leave it out.
func CheckRoster(fleet Rosters, without Clause) Result {
	m := &rosterModel{Rosters: fleet, design: design{without}, everyone: only(fleet.Gateways) - 1}
	return explore(m, rosters{running: m.everyone, trusted: m.everyone, seasoned: m.everyone})
}

type rosterModel struct {
	Rosters
	design
	everyone set
}

// rosters is one state. All that matters of a roster is whether it has the newcomer.
type rosters struct {
	running, trusted set
	// has is in memory and saved on disk. news still holds the newcomer as lately added.
	has, saved, news set
	// seasoned have been trusted through a whole wait.
	seasoned set
	// heard are the running neighbors whose standing the newcomer has had.
	heard set
	// The newcomer has heard a trusted roster since it last lost a neighbor, is unlisted until the next wait, and has waited since it first had a neighbor.
	vouched, unlisted, waited, joined bool
	crashes                           uint8
	blackout                          bool
}

func (m *rosterModel) judge(s *rosters, result *Result) step {
	result.Joins, result.Answers = result.Joins || s.joined, result.Answers || s.joined && s.trusted.len() >= 2
	for g := range (s.trusted &^ s.has).all() {
		if s.joined {
			return step{text: "X leaves the newcomer out", x: g}
		}
	}
	return step{}
}

func (m *rosterModel) steps(from *rosters, next func(*rosters, step)) {
	s := new(rosters)
	try := func(by step, change func(*rosters)) {
		*s = *from
		change(s)
		s.trusted, s.has, s.news = s.trusted&s.running, s.has&s.running, s.news&s.running
		if s.heard&^s.running != 0 && m.with(WaitAgainAfterLoss) {
			s.vouched, s.waited = false, false
		}
		s.seasoned, s.heard = s.seasoned&s.trusted, s.heard&s.running
		s.waited = s.waited && s.heard != 0
		next(s, by)
	}
	for g := range m.everyone.all() {
		m.gateway(from, g, try)
	}
	m.newcomer(from, try)
	if m.Blackout && !from.blackout {
		try(step{text: "all lose power"}, func(s *rosters) { *s = rosters{saved: s.saved, crashes: s.crashes, blackout: true} })
	}
	if from.has == 0 || from.has == from.running || !m.with(SpreadInTime) {
		try(step{text: "some seconds pass"}, func(s *rosters) { s.news, s.seasoned, s.unlisted, s.waited = 0, s.trusted, false, true })
	}
}

func (m *rosterModel) gateway(s *rosters, g int, try func(step, func(*rosters))) {
	if !s.running.has(g) {
		try(step{text: "X returns", x: g}, func(s *rosters) {
			s.running.put(g, true)
			s.has.put(g, s.saved.has(g))
			s.trusted.put(g, !m.with(DistrustDisk))
		})
		return
	}
	if s.crashes < m.Crashes {
		try(step{text: "X crashes", x: g}, func(s *rosters) { s.crashes, s.running = s.crashes+1, s.running&^only(g) })
	}
	try(step{text: "X saves", x: g}, func(s *rosters) { s.saved.put(g, s.has.has(g)) })
	for source := range (s.running &^ only(g)).all() {
		try(step{"X pulls from Y", g, source}, func(s *rosters) {
			s.learn(g, s.has.has(source))
			s.trusted |= only(g) * (s.trusted >> source & 1)
		})
	}
	// Having stopped growing for a whole wait, it has what all the running have, the newcomer among them.
	if s.trusted == 0 && (s.has == 0 && !s.joined || s.has.has(g)) && s.running.len() > 1 {
		try(step{text: "X trusts its roster for want of any other", x: g}, func(s *rosters) { s.trusted = only(g) })
	}
}

func (s *rosters) learn(g int, told bool) {
	if told && !s.has.has(g) {
		s.has, s.news = s.has|only(g), s.news|only(g)
	}
}

func (m *rosterModel) newcomer(s *rosters, try func(step, func(*rosters))) {
	if s.joined {
		return
	}
	neighbors := s.running & (only(m.Neighbors) - 1)
	for n := range neighbors.all() {
		try(step{text: "the newcomer hears X's standing", x: n}, func(s *rosters) {
			s.learn(n, true)
			s.heard.put(n, true)
			if s.trusted.has(n) {
				// The shortest wait that any trusted roster states will do.
				waits := s.news.has(n) && m.with(WaitForSpread) || !s.seasoned.has(n) && m.with(WaitAfterPull)
				s.vouched, s.unlisted = true, waits && (s.unlisted || !s.vouched)
			}
		})
	}
	if s.heard != 0 && s.heard == neighbors && !s.unlisted && (s.vouched || s.waited || !m.with(WaitWithoutRoster)) {
		try(step{text: "the newcomer is acknowledged"}, func(s *rosters) { s.joined = true })
	}
}
