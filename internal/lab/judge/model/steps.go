package model

// try shows the state that a change leads to.
type try func(by step, change func(*world))

func (m *tenureModel) steps(from *world, next func(*world, step)) {
	s := new(world)
	try := func(by step, change func(*world)) {
		*s = *from
		change(s)
		m.tidy(s)
		next(s, by)
	}
	for g := range m.everyone.all() {
		if m.faults(from, g, try); from.running.has(g) {
			m.repairs(from, g, try)
			m.joins(from, g, try)
		}
	}
	if m.repaired(from) {
		try(step{text: "some seconds pass"}, m.wait)
	}
}

// wait ends all that lasts as long as a tenure needs.
func (m *tenureModel) wait(s *world) {
	hears := s.tables[m.judgeAt].holds&m.reach(s, m.judgeAt) != 0
	if hears || m.with(RestartAfterDeafness) {
		s.tenured = hears && s.placed.has(m.judgeAt)
	}
	s.former, s.vetoed, s.witnesses, s.waited = 0, 0, 0, s.running
	for g := range s.tables {
		s.tables[g].bereaved, s.tables[g].unsure = false, false
	}
}

func (m *tenureModel) faults(s *world, g int, try try) {
	switch {
	case s.unborn.has(g):
		try(step{text: "X starts", x: g}, func(s *world) { s.unborn, s.running = s.unborn&^only(g), s.running|only(g) })
		return
	case !s.running.has(g):
		if s.returns < m.Returns {
			try(step{text: "X returns", x: g}, func(s *world) { s.returns, s.running = s.returns+1, s.running|only(g) })
		}
		return
	case (s.faded | s.deaf).has(g):
		try(step{text: "X hears again", x: g}, func(s *world) { s.faded, s.deaf = s.faded&^only(g), s.deaf&^only(g) })
		return
	}
	if s.crashes < m.Crashes {
		try(step{text: "X crashes", x: g}, func(s *world) { m.crash(s, g) })
	}
	if s.fades < m.Fades {
		try(step{text: "X fades", x: g}, func(s *world) { s.fades, s.faded = s.fades+1, s.faded|only(g) })
	}
	if s.deafness < m.Deafness && g == m.judgeAt {
		try(step{text: "X goes deaf", x: g}, func(s *world) { s.deafness, s.deaf = s.deafness+1, only(g) })
	}
	if m.Block && s.blocked == 0 && g != m.judgeAt {
		try(step{"X is blocked from Y", g, m.judgeAt}, func(s *world) { s.blocked = only(g) })
	}
}

func (m *tenureModel) crash(s *world, g int) {
	s.crashes, s.tables[g] = s.crashes+1, table{}
	for _, some := range [...]*set{&s.running, &s.placed, &s.joined, &s.excused} {
		some.put(g, false)
	}
	for other := range s.running.all() {
		s.tables[other].outlived |= s.tables[other].holds & only(g)
	}
	if g == m.judgeAt {
		s.tenured, s.former, s.vetoed = false, 0, 0
	}
}

// repairs are the steps of the layers below. Any two gateways may meet, however they came to hear of each other.
func (m *tenureModel) repairs(s *world, g int, try try) {
	if (s.faded | s.deaf).has(g) {
		return
	}
	t, reach := &s.tables[g], m.reach(s, g)
	for other := range (reach &^ s.faded).all() {
		if other > g {
			try(step{"X and Y meet", g, other}, func(s *world) { m.meet(s, g, other) })
		}
		if g == m.judgeAt && t.view().has(other) {
			try(step{"X hears Y's view", g, other}, func(s *world) { m.tellJudge(s, other) })
		}
	}
	for n := range (t.view() & s.faded).all() {
		try(step{"X leaves Y out of its view", g, n}, func(s *world) { m.suspect(s, g, n) })
	}
	condemned := t.holds&^s.running | t.outlived&reach
	// A verdict on one that runs takes seconds, and proof that this gateway's own link works.
	if t.holds&s.running&^reach != 0 && (t.holds&reach != 0 || g != m.judgeAt) && m.repaired(s) {
		condemned |= t.holds &^ reach
	}
	if !m.with(FadesEndInTime) {
		condemned |= t.suspects
	}
	for n := range condemned.all() {
		try(step{"X finds Y dead", g, n}, func(s *world) { m.condemn(s, g, n) })
	}
}

func (m *tenureModel) condemn(s *world, g, n int) {
	m.suspect(s, g, n)
	s.tables[g].holds.put(n, false)
	if m.with(ConsentLapses) && s.tables[n].heldBy.has(g) {
		s.tables[n].lapsed = true
	}
	for other := range s.running.all() {
		if g == m.judgeAt && s.blocked.has(n) && s.tables[other].view().has(n) && !m.with(VetoOutlastsVerdicts) {
			s.witnesses.put(other, m.with(VetoOfWitnesses))
		}
	}
}

// joins are the steps of Tenure.Review. No obstacle counts for a joiner that has to wait anyway, which is laxer than the code.
func (m *tenureModel) joins(s *world, g int, try try) {
	t := &s.tables[g]
	if s.joined.has(g) || t.holds == 0 {
		return
	}
	for n := range (t.referred & s.faded).all() {
		try(step{"X gives Y up", g, n}, func(s *world) {
			s.tables[g].referred.put(n, false)
			s.tables[g].unsure = s.tables[g].unsure || m.with(WaitAfterSilence)
		})
	}
	held := t.holds&^t.heldBy|(t.hints()|t.referred)&m.ranges[g][t.view()]&^t.holds == 0 || !m.with(WaitForPlace)
	sure := t.anchors != 0 && held && !t.unsure && !t.lapsed && (!t.bereaved || !m.with(WaitAfterOwnLoss))
	switch {
	case !s.placed.has(g) && t.heldBy != 0: // the code asks more: that each in range has held it at some time
		try(step{text: "X is placed", x: g}, func(s *world) {
			s.placed.put(g, true)
			s.waited.put(g, s.waited.has(g) && !m.WaitsInPlace)
		})
	case s.placed.has(g) && (sure || s.waited.has(g)):
		try(step{text: "X is acknowledged", x: g}, func(s *world) { s.joined.put(g, true) })
	}
}

// meet has each of two gateways take the other if it wants it. A joiner then has the other's view and standing.
// The judge need not, once it is acknowledged: that is a step of its own.
func (m *tenureModel) meet(s *world, a, b int) {
	ends := [...][2]int{{a, b}, {b, a}}
	for _, end := range ends {
		g, n := end[0], end[1]
		before := s.tables[g].view()
		// The code refers a joiner to all in its range. Here it is only to the displaced, which is laxer.
		if m.take(s, g, n); m.with(WaitForReferrals) {
			s.tables[n].referred |= before &^ s.tables[g].holds
		}
	}
	for _, end := range ends {
		g, n := end[0], end[1]
		t, theirs := &s.tables[g], &s.tables[n]
		if s.joined.has(g) || !t.holds.has(n) {
			continue
		}
		t.heldBy.put(n, theirs.holds.has(g))
		t.anchors.put(n, t.heldBy.has(n) && s.joined.has(n))
		t.unsure = t.unsure || !s.joined.has(n) && m.with(WaitAmongJoiners) || theirs.bereaved && m.with(WaitAfterLoss)
		m.hear(s, g, n)
	}
}

func (m *tenureModel) take(s *world, g, n int) {
	t := &s.tables[g]
	if t.outlived.has(n) {
		m.forgetView(s, g, n) // the new run's first word is that it holds nobody
	}
	t.suspects, t.outlived = t.suspects&^only(n), t.outlived&^only(n)
	if !t.holds.has(n) && m.ranges[g][t.view()].has(n) {
		if t.holds.put(n, true); g == m.judgeAt {
			s.former, s.vetoed = s.former&^only(n), s.vetoed&^only(n)
		}
	}
	for displaced := range (t.view() &^ m.ranges[g][t.view()]).all() {
		t.holds.put(displaced, false)
		m.forgetView(s, g, displaced)
	}
}

func (m *tenureModel) tellJudge(s *world, n int) { m.hear(s, m.judgeAt, n) }

// hear brings a gateway's copy of a neighbor's view up to date.
func (m *tenureModel) hear(s *world, g, n int) {
	if !s.tables[n].holds.has(g) {
		m.forgetView(s, g, n)
		return
	}
	justTried := s.former
	if m.with(VetoOutlastsVerdicts) || s.witnesses.has(n) {
		justTried = 0
	}
	m.setView(s, g, n, s.tables[n].view()&^only(g), justTried)
}

// setView replaces a copy. What the judge no longer finds in any goes on ending ranges and is vetoed, as in Tenure.Unlisted.
func (m *tenureModel) setView(s *world, g, n int, view, justTried set) {
	t := &s.tables[g]
	before := t.views[n]
	if t.views[n] = view; g != m.judgeAt {
		return
	}
	if view&^before&s.former&s.blocked&^t.holds != 0 && m.with(VetoOfNewViews) && !m.with(VetoOutlastsVerdicts) {
		s.witnesses = m.everyone
	}
	for id := range (before &^ t.hints() &^ t.holds &^ justTried).all() {
		if m.inRange(s).has(id) {
			s.former.put(id, true)
			s.vetoed.put(id, m.with(VetoOutlastsViews))
		}
	}
}

func (m *tenureModel) forgetView(s *world, g, n int) {
	if m.with(VetoOutlastsListers) {
		m.setView(s, g, n, 0, 0)
	}
	s.tables[g].views[n] = 0
}

// suspect leaves a neighbor out of a gateway's view, as comes before each verdict.
func (m *tenureModel) suspect(s *world, g, n int) {
	t := &s.tables[g]
	t.suspects.put(n, true)
	t.bereaved = true
	if g == m.judgeAt {
		s.former.put(n, true)
	}
	m.forgetView(s, g, n)
}

// tidy clears what can no longer matter, and notes who is cut off.
func (m *tenureModel) tidy(s *world) {
	var held set
	s.waited &= s.running &^ s.joined
	for g := range s.running.all() {
		t := &s.tables[g]
		t.suspects, t.outlived, t.heldBy, t.anchors = t.suspects&t.holds, t.outlived&t.holds, t.heldBy&t.view(), t.anchors&t.view()
		if t.referred &^= t.holds; s.joined.has(g) || s.waited.has(g) {
			t.anchors, t.referred, t.unsure = 0, 0, false
		}
		if s.joined.has(g) {
			t.heldBy, t.lapsed = 0, false
		}
		if g == m.judgeAt {
			held |= t.holds &^ s.blocked
			continue
		}
		held |= t.holds
		// Forgetting an obstacle only lets a joiner be acknowledged sooner.
		for n := range t.views {
			if t.views[n] &^= t.holds; s.joined.has(g) || s.waited.has(g) {
				t.views[n] = 0
			}
		}
	}
	if m.with(HeldThroughout) {
		s.waited &= held
	}
	s.excused |= s.joined &^ held &^ only(m.judgeAt)
}
