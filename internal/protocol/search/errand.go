package search

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxErrands caps the ranges that a gateway searches for others at a time.
	maxErrands = 8
	// errandFor is how long each is given, and errandDue how long its origin is asked to wait before it tries another way.
	errandFor, errandDue = 3 * base.MinSilence, 5 * base.MinSilence / 4
)

// Adopt searches a range for an origin that is far worse placed, and reports false if there is no room.
// Losses are then mended over this gateway's link, and the origin's carries one query and the finished list.
func (ss *Searches) Adopt(q *wire.Query, origin reply.Asker) bool {
	errands := 0
	for _, s := range ss.table.byTime {
		if s.errand == q.Nonce {
			return true
		}
		if s.errand != 0 {
			errands++
		}
	}
	if errands >= maxErrands || !ss.hasRoom() || !ss.Self.Joined || ss.Replier.Busy() {
		return false
	}
	s, own := &search{want: q.Range, limit: max(int(q.Quota), 1), lavish: true, errand: q.Nonce}, q.To
	s.collected = func(found *proof.Proof, silent []wire.Pointer) {
		if ss.Self.Now-s.began > errandDue/2 {
			ss.keepLead(s) // its origin may have given up, and will ask again
		}
		if found != nil {
			part, _ := found.Proved(s.want)
			ss.Replier.Prove(found, part, wire.Report{Silent: silent, Cut: part != s.want}, own, origin.Twice())
		}
	}
	ss.Replier.Reply(&wire.Report{Fate: wire.Unknown, Run: []wire.Pointer{{ID: q.Range.From}}, Due: wire.InPaceUnits(errandDue)}, origin)
	ss.start(s, errandFor)
	return true
}
