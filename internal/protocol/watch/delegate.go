package watch

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A watcher has a member call a page of the others, and compares the digests of their answers with its list.
// Pages and callers follow from the ids, so watchers of the same gateways mostly share the calls.
// No event rests on a caller's word. Whatever it does not bear out, the watcher asks itself.
const (
	// delegateAfter leaves time for a second caller before the watcher insists.
	delegateAfter = 16 * time.Second
	// One member in pageEvery begins a page, so that a change moves few others.
	pageEvery = 256
	// The watchers of a popular member use one more caller for each spreadPerCaller.
	spreadPerCaller = time.Second
	// A page with no caller of its own looks for one among callerDraws members of the whole list.
	callerDraws = 16
	// After triesPerCaller the next caller is tried, and after maxDelegationTries the question is made afresh.
	triesPerCaller, maxDelegationTries = 3, 10
	maxDelegations                     = 1024
)

// page is some members in a row, from one place in the list up to another.
type page struct{ from, to int }

func rankOf(id skipplus.ID) uint64 { return mix(mix(0, uint64(id)), 0) }

// pages cuts the members of a range into pages of up to so many callees.
func (l memberList) pages(ids skipplus.Range, callees int) iter.Seq[page] {
	return func(yield func(page) bool) {
		from, end := l.bounds(ids)
		for to := from + 1; to <= end; to++ {
			if to == end || to-from == 2*callees-1 || rankOf(l[to].ID)%pageEvery == 0 {
				if !yield(page{from, to}) {
					return
				}
				from = to
			}
		}
	}
}

func (p page) of(l memberList) memberList { return l[p.from:p.to] }

// callees returns every second member, and the last. Those between are borne out from both sides.
func (p page) callees(l memberList) (callees memberList) {
	for place := p.from; place < p.to; place++ {
		if (place-p.from)%2 == 0 || place == p.to-1 {
			callees = append(callees, l[place])
		}
	}
	return callees
}

// calleesAPage is as many as the best quarter of a range's callers can call.
func (w *Watcher) calleesAPage(ids skipplus.Range) int {
	members, offers := w.members.within(ids), []int{}
	for i := 0; i < len(members); i += 1 + len(members)/callerDraws {
		if members[i].capacity > 0 {
			offers = append(offers, members[i].offer())
		}
	}
	slices.Sort(offers)
	if len(offers) == 0 {
		return maxCallees
	}
	return max(min(offers[len(offers)*3/4], maxCallees), minCallees)
}

// offer is how many a member can call in rollTakes.
func (m *member) offer() int { return 1 << min(m.capacity, 16) }

func (m *member) digest() uint32 { return digestOf(m.Pointer, m.boot, m.surroundings) }

// callers returns those who could call a page, the best first.
func (w *Watcher) callers(p page) (callers memberList) {
	able := func(m *member) bool { return m.capacity > 0 && m.settled() }
	for _, m := range p.of(w.members) {
		if able(m) {
			callers = append(callers, m)
		}
	}
	for draw := range uint64(callerDraws) {
		if len(callers) > 1 {
			break
		}
		if m := w.members[mix(rankOf(w.members[p.from].ID), draw)%uint64(len(w.members))]; able(m) && !slices.Contains(callers, m) {
			callers = append(callers, m)
		}
	}
	callees := (p.to-p.from)/2 + 1
	slices.SortFunc(callers, func(a, b *member) int {
		return cmp.Or(cmp.Compare(min(b.offer(), callees), min(a.offer(), callees)), cmp.Compare(rankOf(a.ID), rankOf(b.ID)))
	})
	return callers
}

// delegation is a page's roll call, while its answer is awaited.
type delegation struct {
	// ids spans the page. expected has the digests of its callees, as they were when it began.
	ids      skipplus.Range
	callees  []wire.Pointer
	expected []uint32
	question base.Challenge
	dueAt    base.Time
	// turn counts through the callers, in triesPerCaller steps each. listed: the question has to name the callees.
	turn   uint8
	listed bool
}

// delegations are those under way, and their share of the budget.
type delegations struct {
	open    []delegation
	limiter limiter
}

// has reports whether any part of a page is being called.
func (d *delegations) has(page memberList) bool {
	return slices.ContainsFunc(d.open, func(open delegation) bool { return open.ids.From <= page[len(page)-1].ID && page[0].ID <= open.ids.To })
}

// begin opens the roll call of a page, or of as much of it as a datagram can name.
func (d *delegations) begin(w *Watcher, p page) {
	var next delegation
	for _, m := range p.callees(w.members) {
		next.callees, next.expected = append(next.callees, m.Pointer), append(next.expected, m.digest())
	}
	if middle := (p.from + p.to) / 2; w.Port.SizeOf(&wire.RollCall{Callees: next.callees}) > session.MaxMessageBytes {
		d.begin(w, page{p.from, middle})
		d.begin(w, page{middle, p.to})
		return
	}
	next.ids = skipplus.Range{From: w.members[p.from].ID, To: w.members[p.to-1].ID}
	if len(d.open) < maxDelegations && d.try(w, &next) {
		d.open = append(d.open, next)
	}
}

// repeat tries again those whose answers are overdue.
func (d *delegations) repeat(w *Watcher) {
	now, kept := w.Self.Now, d.open[:0]
	for _, open := range d.open {
		if now >= max(open.dueAt, d.limiter.opensAt) && !d.try(w, &open) {
			continue
		}
		w.dueAt, kept = min(w.dueAt, max(open.dueAt, d.limiter.opensAt)), append(kept, open)
	}
	d.open = slices.Delete(d.open, len(kept), len(d.open))
}

// try sends a question to the caller whose turn it is, and reports whether there was one.
func (d *delegations) try(w *Watcher, open *delegation) bool {
	from, to := w.members.bounds(open.ids)
	if from == to || open.question.Tries >= maxDelegationTries || len(open.callees) > maxCallees {
		return false
	}
	callers := w.callers(page{from, to})
	if len(callers) == 0 {
		return false
	}
	place := rankOf(w.Self.ID)%uint64(1+max(callers[0].spread, 0)/spreadPerCaller) + uint64(open.turn/triesPerCaller)
	caller := callers[place%uint64(len(callers))]
	// All tries have one nonce, by which a caller knows a repeat.
	w.Self.Try(&open.question)
	m := &wire.RollCall{Nonce: open.question.Nonce, Key: keyOf(open.callees), Sum: sumOf(open.expected)}
	if open.listed || open.turn >= triesPerCaller {
		m.Callees = open.callees
	}
	d.limiter.postWithin(callShare, w.Parts, caller.Address, m)
	wait := 2*w.Pacer.Timeout(caller.roundTrip) + rollTakes*base.Time(len(open.callees))/base.Time(caller.offer())
	if open.turn%triesPerCaller > 0 {
		wait /= 2 // a repeat costs the caller little, and among hundreds of pages one will lose several tries
	}
	open.turn, open.dueAt = open.turn+1, w.Self.Now+wait
	w.dueAt = min(w.dueAt, open.dueAt)
	return true
}

// OnRoll takes in a caller's answer.
func (w *Watcher) OnRoll(m *wire.Roll) {
	d := &w.delegations
	i := slices.IndexFunc(d.open, func(open delegation) bool { return open.question.Matches(m.Nonce) })
	if i < 0 {
		return
	}
	open, digests := &d.open[i], m.Digests
	w.wake()
	switch m.Outcome {
	case wire.RollAgrees:
		digests = open.expected
	case wire.RollDiffers:
	case wire.RollUnknown:
		open.listed, open.turn, open.dueAt = true, open.turn/triesPerCaller*triesPerCaller, w.Self.Now
		return
	default:
		open.turn, open.dueAt = (open.turn+triesPerCaller-1)/triesPerCaller*triesPerCaller, w.Self.Now
		return
	}
	calledAt := min(open.question.FirstAt, w.Self.Now) - m.Age.Duration()
	for j, digest := range digests[:min(len(digests), len(open.callees))] {
		if callee := w.members.find(open.callees[j].ID); callee != nil && callee.settled() && callee.digest() == digest {
			w.bearOut(callee, calledAt)
		}
	}
	for _, member := range w.members.within(open.ids) {
		if member.settled() && member.oldestCheck() < calledAt {
			w.schedule(member, min(member.spread, longestCalledSpread))
		}
	}
	d.open = slices.Delete(d.open, i, i+1)
}

// bearOut notes that at some time a member would have repeated its last update.
func (w *Watcher) bearOut(m *member, at base.Time) {
	for _, side := range base.BothSides {
		seen := m.sides[side]
		id := seen.end + skipplus.ID(side.Step())
		n, named := w.members.find(id), base.SideOf(m.ID, id) == side && !seen.doubted
		if n == nil && named && w.wants(id) {
			continue // only its own answer leads to that stranger
		}
		m.checkedAt[side] = max(m.checkedAt[side], at)
		if n != nil && named && seen.mark == markOf(n.Pointer, n.bootMark()) {
			facing := &n.checkedAt[base.SideOf(n.ID, m.ID)]
			*facing = max(*facing, at)
		}
	}
}

// audit drops the delegations whose times are junk. One with other junk bears nothing out, and ends with its tries.
func (d *delegations) audit(now base.Time) {
	d.open = slices.DeleteFunc(d.open, func(open delegation) bool {
		return open.dueAt > now+lapseAfter || open.question.FirstAt < now-lapseAfter
	})
	d.limiter.opensAt = min(d.limiter.opensAt, now+base.Soon)
}
