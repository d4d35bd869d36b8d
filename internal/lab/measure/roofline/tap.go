package roofline

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// remembered is how long a search's marks are kept: the longest that a client on the slowest link waits, and a little more.
	remembered = 3*record.Patience + time.Second
	// lateReports is how long after its request's end a search is still charged for reports.
	lateReports = 3 * time.Second
)

// tap gathers the listeners' notes, and turns each request and join into its steps as it ends. It keeps only the last seconds of marks.
type tap struct {
	fleet     *fleet
	listeners []*listener
	links     *links
	// notes and events have not been taken in yet.
	notes  []note
	events []record.Event

	searches map[uint32]*search
	// attempts has the searches of the requests that are open, by row.
	attempts map[int][]*search
	trials   map[trialKey]*trial
	joiners  map[int32]*joiner
	sweptAt  time.Duration

	steps stepBook
	joins []sample
	// sent is by second.
	sent [][jobs][purposes]traffic
	// second is the one in which the notes that are being collected began.
	second int
}

func newTap(f *fleet) *tap {
	t := &tap{
		fleet: f, links: newLinks(f), steps: newStepBook(),
		searches: map[uint32]*search{}, attempts: map[int][]*search{}, trials: map[trialKey]*trial{}, joiners: map[int32]*joiner{},
	}
	t.links.nameOf = t.nameOf
	return t
}

func (t *tap) NewProbe() sim.Probe {
	l := &listener{fleet: t.fleet, links: t.links}
	t.listeners = append(t.listeners, l)
	return l
}

func (t *tap) Record(event record.Event) {
	switch e := event.(type) {
	case record.Request, record.Join:
		t.events = append(t.events, event)
	case record.Neighbor:
		t.noteRemoval(e)
	}
}

func (t *tap) Collect(at time.Duration) {
	for len(t.sent) <= t.second {
		t.sent = append(t.sent, [jobs][purposes]traffic{})
	}
	for _, l := range t.listeners {
		t.notes, l.notes = append(t.notes, l.notes...), l.notes[:0]
		for j := range jobs {
			for p := range purposes {
				t.sent[t.second][j][p].add(l.sent[j][p], 1)
			}
		}
		clear(l.sent[:])
	}
	// This order does not depend on which worker had which gateway.
	slices.SortStableFunc(t.notes, func(a, b note) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return cmp.Compare(a.gateway, b.gateway)
	})
	for i := range t.notes {
		t.take(&t.notes[i])
	}
	for _, event := range t.events {
		switch e := event.(type) {
		case record.Request:
			t.endRequest(&e, at)
		case record.Join:
			t.endJoin(e)
		}
	}
	t.notes, t.events, t.second = t.notes[:0], t.events[:0], int(at/time.Second)
	t.links.advance(at)
	if at >= t.sweptAt+lateReports {
		t.sweep(at)
	}
}

func (t *tap) take(n *note) {
	switch n.kind {
	case began:
		s := &search{gateway: n.gateway, job: n.job, about: n.about, began: n.at, openedAt: never, forgetAt: n.at + remembered}
		t.searches[n.search] = s
		if n.row >= 0 {
			t.attempts[n.row] = append(t.attempts[n.row], s)
		}
	case joining:
		t.noteJoining(n)
	case probed, doubted:
		t.noteTrial(n)
	default:
		t.mark(n)
	}
}

// mark adds a note to its search. One that began before t=0, or has been forgotten, is charged to the lookups.
func (t *tap) mark(n *note) {
	s := t.searches[n.search]
	if s == nil {
		t.sent[t.second][lookups][n.purpose].add(n.cost, 1)
		return
	}
	switch n.kind {
	case held:
		s.states.enter(state{n.at, n.hold, n.line == wholeLine})
		s.forgetAt = n.at + remembered
		return
	case told:
		t.sent[t.second][s.job][n.purpose].add(n.cost, 1)
	case adopted:
		if n.mark.host = t.searches[n.host]; n.mark.host == nil {
			return
		}
		n.mark.host.keeper = n.line == memberLine
	case heard:
		if n.finding == wire.OwnWord {
			s.openedAt = min(s.openedAt, n.at)
		}
	default:
	}
	s.marks = append(s.marks, n.mark)
}

func (t *tap) endRequest(r *record.Request, now time.Duration) {
	searches := t.attempts[r.Row]
	delete(t.attempts, r.Row)
	t.steps.keep(r, t.explain(r, searches))
	for _, s := range searches {
		s.marks, s.states, s.forgetAt = nil, nil, now+lateReports
	}
}

func (t *tap) sweep(now time.Duration) {
	t.sweptAt = now
	for number, s := range t.searches {
		if s.forgetAt <= now {
			delete(t.searches, number)
		} else if s.began < now-remembered {
			s.forgetBefore(now - remembered)
		}
	}
}

func (t *tap) nameOf(p purpose) string {
	if p < byKind {
		return purposeNames[p]
	}
	name := ""
	for _, l := range t.listeners {
		name = cmp.Or(name, l.kindNames[p-byKind])
	}
	return name
}

// totals is what was sent in each second, by job and the name of its purpose.
type totals []map[job]map[string]traffic

func (t *tap) totals() (all totals) {
	var receiptsAsked [jobs]float64
	for _, l := range t.listeners {
		for j, count := range l.receiptsAsked {
			receiptsAsked[j] += count
		}
	}
	forRanges := receiptsAsked[ranges] / max(receiptsAsked[ranges]+receiptsAsked[lookups], 1)
	receipt := purposeOf(new(wire.Receipt), new(wire.Encoder).Append(nil, new(wire.Receipt))[0])
	for _, sent := range t.sent {
		receipts := sent[lookups][receipt]
		sent[lookups][receipt].add(receipts, -forRanges)
		sent[ranges][receipt].add(receipts, forRanges)
		second := map[job]map[string]traffic{}
		for j := range jobs {
			second[j] = map[string]traffic{}
			for p := range purposes {
				if sent[j][p].bytes > 0 {
					second[j][t.nameOf(p)] = sent[j][p]
				}
			}
		}
		all = append(all, second)
	}
	return all
}
