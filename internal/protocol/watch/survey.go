package watch

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// TagBit is set in the tag of each search that a watcher starts, and in no other.
	TagBit = 1 << 63

	maxSurveys    = 4
	surveyTimeout = 8 * time.Second
	// A search that failed rests for firstRest, and twice as long each time, up to maxDoublings.
	// Otherwise the watchers of an overloaded gateway would keep it so.
	firstRest, maxDoublings = time.Second, 7
	// After up to restsApart, spans that failed together are searched apart.
	restsApart = 4
	pageSize   = 256
	// No page is asked for while maxUnhailed of the members that pages have named wait for their first hail.
	maxUnhailed = 2 * pageSize
	// With more than fewWanted spans to survey, whole pages cost less than a search for each.
	fewWanted = 16
	maxWanted = 4096
)

// surveys are the searches that a watcher makes.
type surveys struct {
	wanted spans
	open   []survey
	// cursor is where the last one ended, so that a span that keeps failing holds no other up.
	cursor skipplus.ID
	// resting are wanted again at restUntil. rests counts the times in a row that any had to.
	resting   spans
	restUntil base.Time
	rests     uint8
}

type survey struct {
	tag   uint64
	ids   skipplus.Range
	began base.Time
	// wanted are the parts of ids that it was started for.
	wanted spans
}

func (s *surveys) underWay(r skipplus.Range) bool {
	return slices.ContainsFunc(s.open, func(open survey) bool { return overlap(open.ids, r) })
}

// touch reports whether any part of a range is yet to be answered for.
func (s *surveys) touch(r skipplus.Range) bool {
	return s.wanted.overlaps(r) || s.resting.overlaps(r) || s.underWay(r)
}

// survey has the watched parts of a range searched.
func (w *Watcher) survey(r skipplus.Range) {
	if len(w.surveys.wanted) >= maxWanted {
		r = wholeLine
	}
	for _, watched := range w.covered.within(r) {
		w.surveys.wanted.add(watched)
	}
	w.wake()
}

func (w *Watcher) surveyLater(r skipplus.Range) {
	s := &w.surveys
	if len(s.resting) == 0 {
		s.rests = min(s.rests, maxDoublings)
		s.restUntil, s.rests = w.Self.Now+w.Self.Jitter(firstRest<<s.rests), s.rests+1
	}
	if len(s.resting) >= maxWanted {
		r = wholeLine
	}
	s.resting.add(r)
}

// recheck has a range searched, and each of its members hailed, before it is vouched for.
func (w *Watcher) recheck(r skipplus.Range) {
	w.survey(r)
	w.surveys.rests = 0
	for _, m := range w.roster.around(r, 1) {
		m.owed, m.hail, m.accusedAt, m.doubted = true, base.Challenge{}, base.Never, false
		w.summon(m, spreadFor(m.watchers))
	}
}

// accuse has a search decide whether a member is gone.
func (w *Watcher) accuse(m *member) {
	if m.accusedAt == base.Never || !w.surveys.touch(only(m.ID)) {
		m.accusedAt = min(m.accusedAt, w.Self.Now)
		w.survey(only(m.ID))
	}
}

// moot reports whether every id of a range is a member that has answered since it was doubted.
func (w *Watcher) moot(r skipplus.Range) bool {
	members := w.roster.within(r)
	return len(members) > 0 && skipplus.ID(len(members)-1) == r.To-r.From && !slices.ContainsFunc(members, (*member).unsettled)
}

// startSurveys starts as many as may be under way.
func (w *Watcher) startSurveys(unhailed int) {
	s := &w.surveys
	s.wanted, s.resting = slices.DeleteFunc(s.wanted, w.moot), slices.DeleteFunc(s.resting, w.moot)
	switch {
	case len(s.resting)+len(s.open)+len(s.wanted) == 0:
		s.rests = 0
	case w.Self.Now >= s.restUntil:
		for _, r := range s.resting {
			w.survey(r)
		}
		s.resting = nil
	case len(s.resting) > 0:
		w.dueAt = min(w.dueAt, s.restUntil)
	}
	for len(s.open) < maxSurveys {
		ids, ok := w.nextSurvey(unhailed < maxUnhailed)
		if !ok {
			return
		}
		wanted := s.wanted.within(ids)
		s.wanted.remove(ids)
		s.resting.remove(ids)
		tag := w.Self.Random.Uint64() | TagBit
		s.cursor, s.open = ids.To, append(s.open, survey{tag, ids, w.Self.Now, wanted})
		if ids.From == ids.To && w.roster.find(ids.From) != nil {
			w.Searcher.Lookup(search.LookupRequest{Tag: tag, ID: ids.From, Timeout: surveyTimeout})
		} else {
			w.Searcher.Range(search.RangeRequest{Tag: tag, Range: ids, Limit: pageSize, Timeout: surveyTimeout, Flanks: len(w.roster.within(ids)) == 0})
		}
	}
}

// nextSurvey picks the first wanted span after the cursor that no search is busy with, and joins those after it that lie close.
func (w *Watcher) nextSurvey(pages bool) (ids skipplus.Range, ok bool) {
	wanted := w.surveys.wanted
	_, start := wanted.meeting(only(w.surveys.cursor))
	for turn := range wanted {
		i := (start + turn) % len(wanted)
		if ids = wanted[i]; w.surveys.underWay(ids) || !pages && ids.From != ids.To {
			continue
		}
		if members := w.roster.within(ids); len(members) > pageSize {
			return skipplus.Range{From: ids.From, To: members[pageSize*7/8].ID}, true // so that the next page need not wait for this one
		}
		if rests := w.surveys.rests; rests > 0 && rests <= restsApart && len(w.roster) < wideRoster {
			return ids, true // witnesses can often answer for each of the dead while the gaps between them are in doubt
		}
		watched, _ := w.covered.meeting(ids)
		for joined, next := range wanted[i+1:] {
			hull := skipplus.Range{From: ids.From, To: next.To}
			members := len(w.roster.within(hull))
			inARow := members <= joined+2
			if other, _ := w.covered.meeting(next); other != watched || members > pageSize || !inARow && len(wanted) <= fewWanted || w.surveys.underWay(hull) {
				break
			}
			ids = hull
		}
		return ids, true
	}
	return ids, false
}

// OnAnswer takes in the answer to a survey. It starts no other.
func (w *Watcher) OnAnswer(answer search.Answer) {
	i := slices.IndexFunc(w.surveys.open, func(s survey) bool { return s.tag == answer.Tag })
	if i < 0 {
		return
	}
	s := w.surveys.open[i]
	w.surveys.open = slices.Delete(w.surveys.open, i, i+1)
	w.wake()
	switch answer.Outcome {
	case search.Retry:
		for _, r := range slices.DeleteFunc(s.wanted, w.moot) {
			w.disown(r, string(answer.Reason))
			w.surveyLater(r)
		}
		w.list(answer.Members)
	case search.Found:
		w.list([]wire.Pointer{answer.Gateway})
	case search.NotFound, search.Complete:
		if answer.More {
			w.survey(skipplus.Range{From: answer.Next, To: s.ids.To})
			s.ids.To = answer.Next - 1
		}
		w.strikeOff(s, answer.Members)
		w.list(answer.Members)
		w.list(answer.Flanks)
	}
}

// list takes in the gateways that a search has found.
func (w *Watcher) list(found []wire.Pointer) {
	for _, pointer := range found {
		if m := w.roster.find(pointer.ID); m == nil {
			w.enroll(pointer, 0)
		} else if m.lead != pointer.Address {
			w.resummon(m, pointer, spreadFor(m.watchers))
		} else if m.accusedAt != base.Never {
			m.accusedAt, m.foundAt, m.doubted = base.Never, w.Self.Now, false
			if m.run == 0 && m.hail.Tries > briefTries {
				w.disown(only(m.ID), ReasonMute)
			}
		}
	}
}

// strikeOff deals with the members that a search has left out. One that was in no doubt
// may only be waiting to be acknowledged, so it is hailed, and searched for once more.
func (w *Watcher) strikeOff(s survey, found []wire.Pointer) {
	from, to := w.roster.bounds(s.ids)
	stay := slices.DeleteFunc(slices.Clone(w.roster[from:to]), func(m *member) bool {
		_, listed := slices.BinarySearchFunc(found, m.ID, func(p wire.Pointer, id skipplus.ID) int { return cmp.Compare(p.ID, id) })
		switch {
		case listed || m.heardAt > s.began:
		case m.accusedAt <= s.began:
			w.dismiss(m)
			w.askBeside(m)
			return true
		default:
			w.summon(m, spreadFor(m.watchers))
			w.accuse(m)
		}
		return false
	})
	w.roster = slices.Replace(w.roster, from, to, stay...)
}
