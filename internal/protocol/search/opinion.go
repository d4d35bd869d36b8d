package search

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/merge"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxDoubted caps the reports that a search keeps. Any more are asked for again.
	maxDoubted = 32
	// mergePause leaves the links to repair between two searches for the gateways of another fleet.
	mergePause, longestMergePause = 500 * time.Millisecond, 2 * time.Second
)

// opinion is what a search has been told by gateways that are cut off.
type opinion struct {
	// doubted are kept until dueAt, in case no other gateway settles what they say. That is never, until the first comes.
	doubted []wire.Report
	dueAt   base.Time
	// takenAt is when such word was last taken.
	takenAt base.Time
	// againAt is when the search begins anew, since its answer left out gateways of a fleet that has just been met. It is never otherwise.
	againAt base.Time
	// So many of the silent have had a last call, whose answers are awaited until a time.
	called      int
	calledUntil base.Time
	// healing: this gateway has long been cut off or misses most neighbors, and has had a denial from one that is not cut off.
	healing bool
}

// believes reports whether to take a report's word that gateways are absent. That is only as good as its sender's view.
//
// A bridge over a wall hears from both sides, and each may have given the other up. Any other origin asks by other ways
// before it takes the word of one that is cut off, unless its own count bears that out. Its answer is then marked.
// A search for others leaves the choice to them.
func (h hearer) believes(s *search, m *wire.Report) bool {
	o, now := &s.opinion, h.Self.Now
	switch {
	case h.Tenure.Vetoes.Bridging() && h.View.LeavesOut(m) && !h.bearsOut(m), h.Tenure.Vetoes.Contradicts(m):
		return false
	case !m.CutOff:
		old := time.Duration(m.SilentMs)*time.Millisecond > safety.VetoLasts || !h.Detector.Doubting()
		o.healing = o.healing || len(m.Silent) > 0 && (old && h.View.CutOff() || h.Tenure.Vetoes.MissesMost())
		return true
	case h.Tenure.Vetoes.SeesBlock() && !h.View.CutOff():
		// Its sender may be behind the block that this gateway sees across, so it takes an inquest too.
		return m.Range.From == m.Range.To && h.View.LeavesOut(m) && h.bearsOut(m)
	case s.role != origin:
		o.takenAt = now
		return true
	}
	o.dueAt = min(o.dueAt, now+min(safety.SecondOpinion, (s.waiters[0].deadline-now)*2/3))
	if now < o.dueAt && !h.View.CutOff() && !h.View.Nearly() {
		if len(o.doubted) < maxDoubted {
			o.doubted = append(o.doubted, m.Clone())
		}
		return false
	}
	h.View.Told()
	return true
}

// bearsOut reports whether all that a report leaves out have been tried in vain on every side of a tie. It has that done.
func (h hearer) bearsOut(m *wire.Report) bool {
	accounted := wire.Report{Range: m.Range, Living: slices.Clone(m.Living)}
	for _, silent := range m.Silent {
		if h.Tenure.Vetoes.RulesOut(silent) {
			accounted.Living = append(accounted.Living, silent)
		}
	}
	slices.SortFunc(accounted.Living, func(a, b wire.Pointer) int { return cmp.Compare(a.ID, b.ID) })
	return !h.View.LeavesOut(&accounted)
}

// awaitsMerge reports whether an answer must wait for such gateways.
func (sv server) awaitsMerge(s *search, verdict merge.Verdict) bool {
	if o := &s.opinion; s.role == origin && o.againAt == base.Never && verdict == merge.Withheld {
		o.againAt = sv.Self.Now + min(max(mergePause, sv.Pacer.Takes(base.DefaultBudget)), longestMergePause)
	}
	return s.opinion.againAt != base.Never
}

// beginAnew ends that wait when it is due. All that was said before then counts for nothing.
func (s *search) beginAnew(now base.Time) {
	if now < s.opinion.againAt {
		return
	}
	s.opinion.againAt = base.Never
	for i := range s.waiters {
		s.waiters[i].since = now
	}
}

// takeDoubted takes the reports that were kept, once their time is up, and returns when that is.
func (ss *Searches) takeDoubted(s *search) base.Time {
	doubted := s.opinion.doubted
	if len(doubted) > 0 && ss.Self.Now < s.opinion.dueAt {
		return s.opinion.dueAt
	}
	s.opinion.doubted, s.cutOff = nil, len(s.waiters) > 0 && s.opinion.takenAt >= s.waiters[0].since
	for i := range doubted {
		ss.OnReport(wire.Pointer{}, &doubted[i])
	}
	return base.Never
}

// doubt has the gateways that a report called absent asked about by another way, and not left to the same delegate.
func (s *search) doubt(m *wire.Report) {
	for i, denied := 0, s.within(m.Range); i < len(denied); i++ {
		denied[i].denier = wire.Pointer{}
	}
	s.delegate.on(denialIsInDoubt)
}
