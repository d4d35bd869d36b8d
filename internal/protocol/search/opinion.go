package search

import (
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// believes reports whether to take a report's word that gateways are absent. That is only as good as its sender's view.
//
// A bridge over a wall hears from both sides, and each may have given the other up. Any other origin asks by other ways
// before it takes the word of one that is cut off, unless its own count bears that out. Its answer is then marked.
func (s *search) believes(ss *Searches, m *wire.Report) bool {
	now := ss.Self.Now
	switch {
	case ss.Detector.Helpers.Wall.Bridging() && ss.View.LeavesOut(m):
		return false
	case !m.CutOff:
		return true
	}
	if s.doubtedAt = min(s.doubtedAt, now); now < s.doubtedAt+safety.SecondOpinion && !ss.View.CutOff() && !ss.View.Nearly() {
		return false
	}
	s.cutOff = true
	if s.role == origin {
		ss.View.Told()
	}
	return true
}

// doubt has the gateways that a report called absent asked about by another way, and not left to the same delegate.
func (s *search) doubt(m *wire.Report) {
	for i, denied := 0, s.within(m.Range); i < len(denied); i++ {
		denied[i].denier = wire.Pointer{}
	}
	s.delegate.on(denialIsInDoubt)
}
