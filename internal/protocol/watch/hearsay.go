package watch

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// hearsay is the mark of a list that rests on the denial of another gateway that is cut off.
// This gateway's own mark for that lasts a moment, and listing everything again at its end would only bring it back.
// So the list stays marked until one search of the same ids is not.
type hearsay struct {
	held bool
	ids  skipplus.Range
	// tag is that of the last such search. The first is due as this gateway's own mark ends, and the next ones ever later.
	tag          uint64
	since, dueAt base.Time
}

// note takes in the answer to a search of the list.
func (h *hearsay) note(w *Watcher, ids skipplus.Range, answer *search.Answer) {
	if answer.Partitioned && !w.CutOff() {
		*h = hearsay{held: true, ids: ids, since: w.Self.Now, dueAt: w.Self.Now}
	}
}

// onAnswer takes in the answer to its own.
func (h *hearsay) onAnswer(w *Watcher, answer *search.Answer) {
	if answer.Tag != h.tag {
		return
	}
	h.dueAt = w.Self.Now + sampleEvery
	if w.wake(); answer.Outcome != search.Retry {
		h.held, h.dueAt = answer.Partitioned && !w.CutOff(), w.Self.Now+min(w.Self.Now-h.since, 2*timeoutOf(w.Parts))
	}
}

// holds reports whether the mark stays on, and searches again when that is due.
func (h *hearsay) holds(w *Watcher) bool {
	now, timeout := w.Self.Now, timeoutOf(w.Parts)
	h.held = h.held && w.partitioned && h.ids.From <= h.ids.To && w.covered.overlaps(h.ids)
	if h.held && (now >= h.dueAt || h.dueAt > now+2*timeout) {
		h.tag, h.dueAt = search.ByWatch.Tag(w.Self.Random.Uint64()), now+2*timeout
		w.Searcher.Range(search.RangeRequest{Tag: h.tag, Range: h.ids, Limit: pageSize, Timeout: timeout})
	}
	return h.held
}
