package watch

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Of the members that a gateway passes over without vouching for the gap, the nearest fewSkipped are asked.
// A joiner's first neighbors may lie anywhere.
const fewSkipped = 4

// OnUpdate takes in an answer or news, and looks into whatever it and the list disagree on.
// But for a goodbye, no event rests on what it says of others, so news that is late, repeated or wrong costs a few questions.
func (w *Watcher) OnUpdate(update *wire.Update) {
	m := w.members.find(update.From)
	if m == nil || w.cutOff {
		return
	}
	first, onGoodbye := m.run == 0, w.OnGoodbye
	m.heardAt, m.spread, m.narrow = w.Self.Now, update.Spread.Duration(), update.Narrow
	m.checkedAt = [...]base.Time{w.Self.Now, w.Self.Now}
	w.crowd, m.surroundings = max(w.crowd, m.spread), hashOf(&update.Surroundings)
	switch {
	case m.question.Matches(update.Nonce) && update.Run != 0:
		w.onAnswer(m, update)
		onGoodbye = w.takeGoodbye // an answer is never old
	case update.Twin != m.twin(), update.Nonce != 0 && m.run != 0 && update.Boot != m.boot: // as in an answer to this gateway's caller
		w.require(m)
	case len(w.members) >= pageSize && w.Pacer.Flooded():
		w.listLater(skipplus.WholeLine, ReasonBehind) // other news is being lost
	}
	w.askIfBehind(m, update.Returns)
	w.askIfRevised(m, update)
	if update.Marks.Relayed != w.marks[m.ID].Relayed {
		w.scheduleAll(memberList{m})
	}
	for _, side := range base.BothSides {
		next, before := &update.Sides[side], m.sides[side]
		if gone := next.Departed; gone.Boot != 0 {
			onGoodbye(&wire.Goodbye{ID: gone.ID, Boot: gone.Boot, Power: gone.Power})
		}
		end := [...]skipplus.ID{base.Left: 0, base.Right: skipplus.MaxID}[side]
		if next.Address.IsValid() {
			if next.ID == m.ID || base.SideOf(m.ID, next.ID) != side {
				continue
			}
			end = next.ID - skipplus.ID(side.Step())
			w.meet(m, next, first)
			if n := w.members.find(next.ID); n != nil && !next.Doubted && next.Address == n.Address && next.Mark == n.bootMark() {
				n.checkedAt[base.SideOf(n.ID, m.ID)] = w.Self.Now
			}
		}
		m.sides[side] = sight{end, markOf(next.Pointer, next.Mark), next.Doubted, next.Vouched, update.Missed[side]}
		w.takeSilence(next.ID, side, before, m.sides[side])
		before.missed = update.Missed[side]
		// Two members that disagree would otherwise have each other asked for ever.
		if update.Nonce == 0 || m.sides[side] != before {
			w.checkSkipped(m, side, next)
			w.checkAdjacent(m, next)
		}
	}
}

// meet enters a stranger that a member names. Two in a row may be the first of thousands, which only a search
// finds quickly. For the same reason, a new flank's word of a still nearer one is not followed.
func (w *Watcher) meet(m *member, next *wire.Adjacent, first bool) {
	if next.Doubted || w.members.find(next.ID) != nil || first && !w.covered.overlaps(skipplus.Range{From: min(m.ID, next.ID), To: max(m.ID, next.ID)}) {
		return
	}
	if w.searches.chains(next.ID) {
		w.line = append(w.line, next.ID)
	} else if first && w.covered.contains(next.ID) {
		w.list(w.members.gap(next.ID))
	}
	w.add(next.Pointer, m.spread)
}

func (w *Watcher) checkAdjacent(teller *member, next *wire.Adjacent) {
	switch m := w.members.find(next.ID); {
	case m == nil || !next.Address.IsValid():
	case next.Doubted:
		w.checkRumor(teller, m)
	case next.Address != m.lead() || next.Mark != m.bootMark() && m.run != 0:
		m.spread = max(m.spread, teller.spread)
		w.follow(m, next.Pointer)
	}
}

// checkSkipped looks into the members between a gateway and the one that it takes to be next.
func (w *Watcher) checkSkipped(teller *member, side base.Side, next *wire.Adjacent) {
	end := teller.sides[side].end
	if end == teller.ID {
		return
	}
	beside := teller.ID + skipplus.ID(side.Step())
	skipped := w.members.within(skipplus.Range{From: min(beside, end), To: max(beside, end)})
	if !next.Vouched && len(skipped) > fewSkipped {
		skipped = [...]memberList{skipped[len(skipped)-fewSkipped:], skipped[:fewSkipped]}[side]
	}
	if len(skipped) > fewSkipped {
		w.doubtAll(skipped)
		return
	}
	for _, m := range skipped {
		if w.Self.Now-m.provedAt < 2*w.Self.Round+m.roundTrip {
			continue // the news may be older than that answer
		}
		w.checkRumor(teller, m)
		if next.Vouched {
			w.doubt(m)
		}
		// Searches that failed for want of its verdict can now succeed.
		if next.Vouched && m.missed && w.crowd == 0 {
			w.searches.restUntil = min(w.searches.restUntil, w.Self.Now)
			w.wake()
		}
	}
}

// checkRumor asks a member that another has lost touch with. A crowd waits for the verdict instead:
// its questions would keep a member that is only overloaded in doubt.
func (w *Watcher) checkRumor(teller, m *member) {
	if teller.spread < sampleEvery {
		w.require(m)
	}
}

// doubt has a search decide whether a member is gone. A flank is only asked.
func (w *Watcher) doubt(m *member) {
	if !w.covered.contains(m.ID) {
		w.require(m)
	} else if !m.doubted() {
		m.doubtedAt = w.Self.Now
		w.wake()
	}
}

// doubtAll is doubt for members in a row. One range costs less than many lookups, and others may share it.
func (w *Watcher) doubtAll(row memberList) {
	added := 0
	for _, m := range row {
		if !m.doubted() && w.covered.contains(m.ID) {
			added++
		}
		w.doubt(m)
	}
	if added <= fewSkipped {
		return
	}
	ids := w.members.between(w.members.bounds(skipplus.Range{From: row[0].ID, To: row[len(row)-1].ID}))
	w.list(ids)
	if added > pageSize {
		w.goStale(ids, ReasonBehind)
	}
}

// doubtBeside doubts up to half a page of members on each side of an id, as far as one that was heard about the time that it died.
func (w *Watcher) doubtBeside(id skipplus.ID, diedBy base.Time) {
	near := w.members.around(skipplus.Only(id), pageSize/2)
	unheard := func(m *member) bool { return m.heardAt < diedBy-sampleEvery && m.run != 0 }
	from, to := near.bounds(skipplus.Only(id))
	for inside := true; inside && from > 0 && unheard(near[from-1]); from-- {
		inside = w.covered.contains(near[from-1].ID)
	}
	for inside := true; inside && to < len(near) && unheard(near[to]); to++ {
		inside = w.covered.contains(near[to].ID)
	}
	if w.doubtAll(near[from:to]); to-from > pageSize/2 {
		w.sound()
	}
}

// sound asks one member in each half page of a wide list, since a whole district may have died.
// Its flanks may be long in vouching for that, and doubt alone would cross it by half a page a verdict.
func (w *Watcher) sound() {
	if len(w.members) <= wideList || w.Self.Now < w.soundAt {
		return
	}
	var some memberList
	for place := 0; place < len(w.members); place += pageSize / 2 {
		some = append(some, w.members[place])
	}
	w.scheduleAll(some)
	w.soundAt = w.Self.Now + w.soundingRest()
}

func (w *Watcher) soundingRest() base.Time {
	return max(2*sampleEvery, w.Pacer.Takes(renewalShare*len(w.members)/(pageSize/2)))
}
