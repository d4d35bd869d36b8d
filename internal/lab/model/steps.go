package model

import "fernmoor.example/fernmoor/internal/protocol/base"

// turn is the steps that one gateway can take from one state.
type turn struct {
	*machine
	from  *state
	g     gateway
	self  *member
	yield func(*state, step)
}

// steps yields every state that can follow one.
func (m *machine) steps(s *state, yield func(*state, step)) {
	for g := range m.size {
		t := turn{m, s, g, &s.members[g], yield}
		t.liveOrDie()
		t.bury()
		if !t.self.phase.running() {
			continue
		}
		t.publish()
		for _, side := range base.BothSides {
			t.share(side)
			t.inherit(side)
			t.holdDown(side)
			t.advance(side)
		}
	}
}

// do yields the state after a change to it and to the gateway whose turn it is.
func (t *turn) do(format string, how gateway, change func(s *state, self *member)) {
	next := *t.from
	change(&next, &next.members[t.g])
	for g := range t.size {
		t.acknowledge(&next, g)
	}
	t.listen(&next)
	t.yield(&next, step{format, t.g, how})
}

func (t *turn) liveOrDie() {
	phase := t.self.phase
	if phase == unborn || !phase.running() && t.from.restarts > 0 {
		t.do("%[1]s starts", none, func(s *state, self *member) {
			if phase != unborn {
				s.restarts--
			}
			self.forget(joining)
			self.untold = self.denied || self.will != noBounds
		})
	}
	if phase.running() && t.Roles[t.g] != Lasting && t.from.crashes > 0 {
		t.do("%[1]s crashes", none, func(s *state, self *member) {
			s.crashes--
			last, untold := self.claim, self.untold
			self.forget(crashed)
			self.claim, self.untold = last, untold
			for g := range t.size {
				if other, side := &s.members[g], g.sideOf(t.g); other.stage[side] != cleared && other.adjacent[side] == t.g {
					other.adjacent[side] = none
				}
			}
		})
	}
}

func (t *turn) bury() {
	if t.self.phase == crashed {
		t.do("%[1]s has its verdict", none, func(_ *state, self *member) {
			self.phase, self.denied = buried, true
			for side, cut := range self.claim {
				if t.holds(cut) && t.passes(t.g, self.will, cut) && !t.SilentGranter && self.untold {
					self.will[side] = cut // the joiner there has told the witnesses
				}
			}
			self.claim, self.untold = noBounds, false
		})
	}
}

// publish brings the claims to a witness, or fails to.
func (t *turn) publish() {
	if !t.self.untold {
		return
	}
	t.do("%[1]s's witness hears its claims", none, func(_ *state, self *member) { self.untold, self.denied, self.will = false, false, self.claim })
	if t.from.losses > 0 && !t.self.denied {
		t.do("%[1]s's witness misses its claims", none, func(s *state, self *member) { s.losses, self.untold = s.losses-1, false })
	}
}

// share cuts a claim at any gateway inside it, and takes a piece that has come.
func (t *turn) share(side base.Side) {
	for inside := t.g.next(side); t.holds(inside) && t.passes(t.g, t.self.claim, inside); inside = inside.next(side) {
		if t.from.members[inside].phase.running() {
			t.do("%s cuts its claim at %s", inside, func(s *state, self *member) {
				if self.owned[side] {
					s.members[inside].grant[side] = self.claim[side]
				}
				self.setClaim(side, inside)
			})
		}
	}
	if piece := t.self.grant[side]; piece != none {
		t.do("%s takes a grant up to %s", piece, func(s *state, self *member) {
			if self.grant[side] = none; !self.owned[side] {
				t.claimUpTo(s, side, piece, true)
			}
		})
	}
}

// claimUpTo sets a claim, and cuts it at once at the nearest gateway that has counted on this one as its neighbor.
func (t *turn) claimUpTo(s *state, side base.Side, far gateway, owned bool) {
	for inside := t.g.next(side); t.holds(inside) && inside != far; inside = inside.next(side) {
		if other := &s.members[inside]; other.adjacent[1-side] == t.g {
			if owned {
				other.grant[side] = far
			}
			far = inside
			break
		}
	}
	s.members[t.g].owned[side] = owned
	s.members[t.g].setClaim(side, far)
}

// inherit has a gateway with no claim take its own obituary's, and one whose claim ends at the dead take theirs.
func (t *turn) inherit(side base.Side) {
	from := t.self.claim[side]
	if from == none {
		from = t.g
	} else if !t.holds(from) || t.from.members[from].phase != buried {
		return
	}
	if dead := &t.from.members[from]; dead.denied && dead.will[side] != none {
		t.do("%s takes over the claim of %s", from, func(s *state, self *member) {
			t.claimUpTo(s, side, dead.will[side], self.owned[side] || self.stage[1-side] == safe)
		})
	}
}

// holdDown claims a gap with no evidence but quiet. It also stands for each copy of the claim that faces this one.
func (t *turn) holdDown(side base.Side) {
	if !t.HastyHoldDown && !t.calm() {
		return
	}
	for far := t.nextRunning(t.g, side); ; far = t.nextRunning(far, side) {
		if t.self.claim[side] != far || !t.self.owned[side] {
			t.do("%s ends a hold-down, up to %s", far, func(s *state, self *member) {
				for g := range t.size {
					s.members[g].grant = noBounds // an offer ends in half a hold-down
				}
				self.setClaim(side, far)
				if self.owned[side] = true; self.stage[1-side] == covered {
					self.adjacent[1-side] = t.nextRunning(t.g, 1-side)
				}
			})
		}
		if !t.HastyHoldDown || !t.holds(far) {
			return
		}
	}
}

func (t *turn) nextRunning(g gateway, side base.Side) gateway {
	for g = g.next(side); t.holds(g) && !t.from.members[g].phase.running(); {
		g = g.next(side)
	}
	return g
}

// calm is what a hold-down is taken to outlast: every verdict, and each living claim's owner hearing of this gateway.
func (t *turn) calm() bool {
	for g := range t.size {
		if other := &t.from.members[g]; other.phase == crashed || other.phase.running() && t.passes(g, other.claim, t.g) {
			return false
		}
	}
	return true
}

// advance takes a side from covered to cleared, and from there on to safe or back.
func (t *turn) advance(side base.Side) {
	n := t.self.adjacent[side]
	switch t.self.stage[side] {
	case covered:
		t.findPlace(side)
	case cleared:
		if t.published(side) {
			t.do("%s is safe from the side of %s", n, func(_ *state, self *member) { self.stage[side] = safe })
		}
		if t.holds(n) && !t.from.members[n].phase.running() {
			t.do("%s loses %s", n, func(_ *state, self *member) { self.stage[side], self.adjacent[side] = covered, none })
		}
	case safe:
	}
}

// findPlace takes any running gateway for the adjacent neighbor, and not only the nearest.
func (t *turn) findPlace(side base.Side) {
	granted := t.self.owned[1-side]
	waits := !t.NoVerdictWait
	for n := t.g.next(side); t.holds(n); n = n.next(side) {
		other := &t.from.members[n]
		if other.phase.running() && !t.passes(n, other.claim, t.g) && (granted || other.stage[side] != covered) {
			t.arrive(side, n)
		}
		covers := !granted || t.passes(n, other.claim, t.g) || t.passes(n, other.will, t.g)
		if waits && covers && other.phase != unborn && other.phase != buried {
			return
		}
		waits = waits && (other.phase != buried || !t.NearestOnly)
	}
	if end := t.self.claim[side]; end != none && !t.holds(end) && t.self.owned[side] {
		t.arrive(side, end)
	}
}

// arrive amends the obituaries on one side. The witness that it reaches tells the others, of which one may miss it.
func (t *turn) arrive(side base.Side, adjacent gateway) {
	for missed := none; missed < t.size; missed++ {
		if missed != none && (!t.holds(missed) || t.from.losses == 0 || t.from.members[missed].phase != buried || t.g.sideOf(missed) != side) {
			continue
		}
		format, how := "%s finds its place beside %s", adjacent
		if missed != none {
			format, how = "%s finds its place, and the witness of %s misses that", missed
		}
		t.do(format, how, func(s *state, self *member) {
			self.stage[side], self.adjacent[side] = cleared, adjacent
			if missed != none {
				s.losses--
			}
			t.amend(s, side, missed)
		})
	}
}

func (t *turn) amend(s *state, side base.Side, missed gateway) {
	for dead := t.g.next(side); t.holds(dead) && !t.NoArrival; dead = dead.next(side) {
		other := &s.members[dead]
		if other.denied && dead != missed {
			t.shorten(dead, &other.will)
		}
		if t.NearestOnly && other.phase == buried {
			return
		}
	}
}

func (t *turn) shorten(owner gateway, will *bounds) {
	if t.passes(owner, *will, t.g) {
		will[owner.sideOf(t.g)] = t.g
	}
}

// published is the wait. The adjacent neighbor outlives it, and by its end each Sync that was due has come or counts as lost.
func (t *turn) published(side base.Side) bool {
	n := t.self.adjacent[side]
	switch {
	case t.self.denied:
		return false // a returner has reached its own witnesses by then
	case t.NoPublishing:
		return true
	case t.holds(n) && !t.from.members[n].phase.running():
		return false
	}
	return !t.awaitsSync(t.from, t.g, side)
}

// awaitsSync reports whether a claim that has been cut is on its way to a witness whose copy passes over a joiner.
func (m *machine) awaitsSync(s *state, joiner gateway, side base.Side) bool {
	for g := joiner.next(side); m.holds(g); g = g.next(side) {
		other := &s.members[g]
		if m.passes(g, other.will, joiner) && other.untold && (other.phase.running() || !m.SilentGranter && !m.passes(g, other.claim, joiner)) {
			return true
		}
	}
	return false
}

// acknowledge does so at the first moment that it may, since no later one could be worse.
func (m *machine) acknowledge(s *state, g gateway) {
	for _, side := range base.BothSides {
		self := &s.members[g]
		if self.phase == joining && self.stage[side] == safe &&
			(self.stage[1-side] == safe || m.OneSideAdmits && m.holds(self.adjacent[side]) && !m.awaitsSync(s, g, 1-side)) {
			self.phase = acknowledged
		}
	}
}
