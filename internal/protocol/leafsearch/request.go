package leafsearch

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// strandedTimeout is how long a host with no neighbors searches among the members.
const strandedTimeout = 250 * time.Millisecond

// request is one lookup or range of a client. A lookup is a range of one id.
type request struct {
	asked          search.RangeRequest
	isRange, trace bool
	number         uint32
	// It began and ends at these times, and is next needed at dueAt.
	began, deadline, dueAt base.Time
	// shed: a question has found no room in the budget.
	shed bool
	// report is set for a watch's check.
	report func(Finding)

	browsing browsing
	// Once it is fixed, page is the part of the range that is answered for, and questions has
	// each of its leaves, in order.
	fixed     bool
	page      skipplus.Range
	questions []question
	// hosts is the digest of those that the questions' words are from.
	hosts uint32

	members members
}

// members is the search among them.
type members struct {
	asked bool
	// answer came at answeredAt. That is never while it has not, or if it is Retry.
	answer     *search.Answer
	answeredAt base.Time
	// told are those that a stream has named as living or as down, and awaited those that it has waited for.
	told    map[skipplus.ID]bool
	awaited []wire.Pointer
	// With toldAll, it has named all that the answer lists. With deniedAll, all that it leaves out.
	toldAll, deniedAll bool
}

// find returns nil for an id that is not asked about.
func (r *request) find(id skipplus.ID) *question {
	i, ok := slices.BinarySearchFunc(r.questions, id, func(q question, id skipplus.ID) int {
		return cmp.Compare(q.id, id)
	})
	if !ok {
		return nil
	}
	return &r.questions[i]
}

// askMembers starts that search when it is needed.
// The lookup of a leaf needs it only once a host has failed to find that.
func (ss *Searches) askMembers(r *request) {
	if r.members.asked {
		return
	}
	isOneLeaf := !r.isRange && len(r.questions) == 1 && ss.expectsLeaf(&r.questions[0])
	if isOneLeaf {
		return
	}
	r.members.asked = true
	if r.asked.Streamed {
		r.members.told = map[skipplus.ID]bool{}
	}
	asked := r.asked
	asked.Tag, asked.Range = search.ByLeafSearch.Tag(uint64(r.number)), r.page
	// Its Retry must come in time to give the reason, and the members that were found.
	asked.Timeout = max(r.deadline-ss.Self.Now-time.Millisecond, 0)
	if ss.stranded() {
		asked.Timeout = min(asked.Timeout, strandedTimeout)
	}
	if r.isRange {
		ss.Members.Range(asked)
	} else {
		ss.Members.Lookup(search.LookupRequest{
			Tag: asked.Tag, ID: r.page.From, Timeout: asked.Timeout, Trace: r.trace,
		})
	}
}

func (ss *Searches) expectsLeaf(q *question) bool {
	return q.verdict == found || q.awaitsFirstWord(ss.Self.Now-ss.patience())
}

// OnAnswer takes in the answer to such a search. It starts no search.
func (ss *Searches) OnAnswer(answer search.Answer) {
	r := ss.requests.byNumber[uint32(answer.Tag)]
	switch {
	case r == nil:
	case answer.Outcome == search.Partial:
		ss.passOn(r, answer)
	default:
		r.members.answer = &answer
		if answer.Outcome != search.Retry {
			r.members.answeredAt = ss.Self.Now
		}
		ss.wake(r, ss.Self.Now)
	}
}

// passOn streams news of members. A member that is gone may run as a leaf, so only the verdict denies those.
func (ss *Searches) passOn(r *request, news search.Answer) {
	news.Tag = r.asked.Tag
	news.Silent, news.Waiting = slices.DeleteFunc(news.Silent, r.mayBeLeaf), slices.DeleteFunc(news.Waiting, r.mayBeLeaf)
	for _, member := range slices.Concat(news.Members, news.Silent) {
		r.members.told[member.ID] = true
	}
	r.members.awaited = append(r.members.awaited, news.Waiting...)
	if len(news.Members)+len(news.Silent)+len(news.Waiting) > 0 {
		ss.Deliver(news)
	}
}

func (r *request) mayBeLeaf(p wire.Pointer) bool {
	return !r.fixed || !r.page.Contains(p.ID) || r.find(p.ID) != nil
}

// stream tells a client what is new of the leaves. One is down only once the members have denied it too.
func (ss *Searches) stream(r *request) {
	news := search.Answer{Tag: r.asked.Tag, Outcome: search.Partial, Began: r.began}
	r.members.listUntold(&news, r.asked.Detailed)
	r.listDenied(&news)
	for i := range r.questions {
		q := &r.questions[i]
		switch {
		case q.told == q.verdict || q.told.final():
			continue
		case q.verdict == found:
			q.list(ss.Self.Now, &news, r.asked.Detailed)
		case q.verdict.final() && r.members.deny(q.id):
			news.Silent = append(news.Silent, wire.Pointer{ID: q.id})
			news.Partitioned = news.Partitioned || q.verdict == marked || r.members.answer.Partitioned
		case q.told == open && q.verdict == held:
			news.Waiting = append(news.Waiting, wire.Pointer{ID: q.id})
		default:
			continue
		}
		q.told = q.verdict
	}
	if len(news.Members)+len(news.Silent)+len(news.Waiting) > 0 {
		ss.Deliver(news)
	}
}

// listUntold adds the members that only their answer has named. They need not wait for the leaves.
func (m *members) listUntold(news *search.Answer, detailed bool) {
	if m.answer == nil || m.toldAll {
		return
	}
	m.toldAll = true
	for i, member := range m.answer.Members {
		if m.told[member.ID] {
			continue
		}
		news.Members = append(news.Members, member)
		news.Relayed, news.Translated = m.answer.Relayed, m.answer.Translated
		if detailed {
			news.Details = append(news.Details, detailOf(m.answer, i))
		}
	}
}

// listDenied adds the members that only their answer has denied. They need not wait for the leaves either.
func (r *request) listDenied(news *search.Answer) {
	m := &r.members
	if m.answeredAt == base.Never || !r.fixed || m.deniedAll {
		return
	}
	m.deniedAll = true
	for _, member := range slices.Concat(m.answer.Silent, m.awaited) {
		if !m.told[member.ID] && !r.mayBeLeaf(member) && m.deny(member.ID) {
			m.told[member.ID], news.Silent = true, append(news.Silent, member)
			news.Partitioned = m.answer.Partitioned
		}
	}
}

// deny reports whether the members have answered for an id, and lack it.
func (m *members) deny(id skipplus.ID) bool {
	if m.answeredAt == base.Never {
		return false
	}
	if m.answer.More && id >= m.answer.Next {
		return false
	}
	return m.place(id) < 0
}

// place returns that of an id among the members that were found, or -1.
func (m *members) place(id skipplus.ID) int {
	if m.answer == nil {
		return -1
	}
	i, ok := slices.BinarySearchFunc(m.answer.Members, id, func(p wire.Pointer, id skipplus.ID) int {
		return cmp.Compare(p.ID, id)
	})
	if !ok {
		return -1
	}
	return i
}
