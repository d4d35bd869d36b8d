package host

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// TagBit is set in the tags of the requests that a host makes for its leaves, and in no client's.
	TagBit = 1 << 61
	// errandLimit is about the longest page that an Outcome holds, and outcomeRoom what that has for it.
	errandLimit, outcomeRoom = 64, session.MaxMessageBytes - 24
)

// errands are the requests that are under way for leaves. The searches cap them, and end each by its deadline.
type errands struct {
	byTag  map[uint64]errand
	open   map[errand]bool
	serial uint64
}

type errand struct {
	leaf   skipplus.ID
	boot   uint64
	number uint32
}

// OnErrand makes a request for a leaf, unless that is under way.
func (h *Host) OnErrand(from *session.Sender, m *wire.Errand) {
	if h.hearAgain(from) == nil {
		return
	}
	all, asked := &h.errands, errand{from.ID, from.Boot, m.Number}
	if all.open[asked] {
		return
	}
	all.serial++
	tag := TagBit | all.serial
	all.byTag[tag], all.open[asked] = asked, true
	timeout, maxAge := base.Time(m.LeftMs)*time.Millisecond, base.Time(m.MaxAgeMs)*time.Millisecond
	if m.IsRange {
		limit := min(max(int(m.Limit), 1), errandLimit)
		h.Range(search.RangeRequest{
			Tag: tag, Range: m.Range, Limit: limit, Timeout: timeout, Detailed: m.Detailed, Streamed: m.Streamed, MaxAge: maxAge,
		})
	} else {
		h.Lookup(search.LookupRequest{Tag: tag, ID: m.Range.From, Timeout: timeout, MaxAge: maxAge})
	}
}

// OnAnswer takes in an answer whose tag has TagBit. It starts no search.
func (h *Host) OnAnswer(answer *search.Answer) {
	asked := h.errands.byTag[answer.Tag]
	if answer.Outcome != search.Partial {
		delete(h.errands.byTag, answer.Tag)
		delete(h.errands.open, asked)
	} else if len(answer.Members) == 0 {
		return
	}
	e := h.leases.find(asked.leaf)
	if e == nil || e.boot != asked.boot {
		return
	}
	m := answer.ForLeaf(outcomeRoom)
	m.Number = asked.number
	h.owe(owed{to: e.source, message: &m})
}
