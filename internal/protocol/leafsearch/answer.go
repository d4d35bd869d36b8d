package leafsearch

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// contestTries is how often hosts are asked before a member that has a leaf's id is given without their word.
// The first try goes to one host, so one lost datagram spoils it. The second goes to both sites, and the third to all.
const contestTries = 3

// ready reports whether waiting could no longer change the answer.
// A member that has a leaf's id waits for a host's word, which may be of a conflict, unless that comes after a time.
func (r *request) ready(askedBefore base.Time) bool {
	members := r.members.answer
	if !r.isRange && r.foundOne() {
		return len(r.questions) == 0 || !r.questions[0].awaitsFirstWord(askedBefore)
	}
	if members == nil {
		return false
	}
	if !r.fixed && members.Outcome != search.Retry {
		return false
	}
	end := r.end()
	for i := range r.questions {
		q := &r.questions[i]
		waits := !q.verdict.final() && q.verdict != metered
		// With no word from the members, nothing will be denied.
		hopeless := q.verdict == unsure && members.Outcome == search.Retry
		if r.members.place(q.id) >= 0 {
			waits = q.awaitsFirstWord(askedBefore)
		}
		if q.id <= end && waits && !hopeless {
			return false
		}
	}
	return true
}

// awaitsFirstWord reports whether no host has spoken of a leaf, nor was asked about it before a time.
func (q *question) awaitsFirstWord(askedBefore base.Time) bool {
	heard := slices.ContainsFunc(q.words, func(w word) bool { return w.saidAt != base.LongAgo })
	return q.verdict == open && !heard && q.began > askedBefore
}

// contest adds the conflict of a member that has been found with the id of a leaf, if a host knows of one.
func (r *request) contest(answer *search.Answer, member wire.Pointer) {
	q := r.find(member.ID)
	if q != nil && q.twin.IsValid() && !slices.Contains(answer.Conflict, member) {
		answer.Conflict = append(slices.Clip(answer.Conflict), member, wire.Pointer{ID: q.id, Address: q.lease.Address})
	}
}

func (r *request) foundOne() bool {
	asMember := r.members.answer != nil && r.members.answer.Outcome == search.Found
	asLeaf := len(r.questions) == 1 && r.questions[0].verdict == found
	return asMember || asLeaf
}

// end returns the last id that both the members' page and the leaves' have.
func (r *request) end() skipplus.ID {
	if members := r.members.answer; members != nil && members.More {
		return min(r.page.To, members.Next-1)
	}
	return r.page.To
}

// answer merges all that is known. Unless the request is ready, that is Retry.
func (r *request) answer(now base.Time) search.Answer {
	members := search.Answer{Reason: search.ReasonTimeout}
	if r.members.answer != nil {
		members = *r.members.answer
	}
	if !r.isRange {
		return r.lookupAnswer(now, members)
	}
	answer := members
	answer.Tag, answer.Began, answer.Flanks = r.asked.Tag, r.began, nil
	end := r.listGateways(now, &answer, &members)
	r.listAbsent(&answer, end)
	if answer.Outcome == search.Retry {
		answer.More, answer.Next, answer.Silent = false, 0, nil
	} else if end < r.asked.Range.To {
		answer.More, answer.Next = true, end+1
	}
	return answer
}

func (r *request) lookupAnswer(now base.Time, members search.Answer) search.Answer {
	answer := members
	answer.Tag, answer.Began = r.asked.Tag, r.began
	switch {
	case members.Outcome == search.Found:
		r.contest(&answer, members.Gateway)
	case r.foundOne():
		q := &r.questions[0]
		answer = search.Answer{Tag: r.asked.Tag, Began: r.began, Outcome: search.Found, Hops: leafHops}
		q.list(now, &answer, false)
		answer.Gateway, answer.Profile, answer.Members = answer.Members[0], q.lease.Profile, nil
	default:
		r.listAbsent(&answer, r.page.To)
		if len(r.questions) == 1 && answer.Outcome == search.NotFound {
			answer.SilentFor = r.questions[0].silentFor(now, members.SilentFor)
		}
	}
	return answer
}

// silentFor returns a time for which neither the leaf nor a member with its id has been heard, or zero.
func (q *question) silentFor(now, asMember base.Time) base.Time {
	if leaf := q.heardAgo(now); asMember == 0 || leaf < asMember {
		return leaf
	}
	return asMember
}

// leafHops are those from the origin to a host, and on to the leaf.
const leafHops = 2

// list adds a leaf that has been found.
func (q *question) list(now base.Time, answer *search.Answer, detailed bool) {
	pointer := wire.Pointer{ID: q.id, Address: q.lease.Address}
	answer.Members = append(answer.Members, pointer)
	answer.Leaves = append(answer.Leaves, search.Leaf{ID: q.id, Heard: q.heardAgo(now)})
	if !pointer.Address.IsValid() {
		at, _ := slices.BinarySearch(answer.Translated, q.id)
		answer.Translated = slices.Insert(slices.Clip(answer.Translated), at, q.id)
	}
	if detailed {
		answer.Details = append(answer.Details, wire.Detail{Given: true, Profile: q.lease.Profile})
	}
	if q.lease.Twin.IsValid() {
		answer.Conflict = append(answer.Conflict, pointer, wire.Pointer{ID: q.id, Address: q.lease.Twin})
	}
}

// listGateways gives an answer the members and leaves that were found, in order and up to the limit.
// It returns where its page ends.
func (r *request) listGateways(now base.Time, answer, members *search.Answer) (end skipplus.ID) {
	answer.Members, answer.Details, end = nil, nil, r.end()
	nextMember := 0
	listMembersTo := func(last skipplus.ID) {
		for ; nextMember < len(members.Members) && members.Members[nextMember].ID <= last; nextMember++ {
			answer.Members = append(answer.Members, members.Members[nextMember])
			r.contest(answer, members.Members[nextMember])
			if r.asked.Detailed {
				answer.Details = append(answer.Details, detailOf(members, nextMember))
			}
		}
	}
	for i := range r.questions {
		q := &r.questions[i]
		if q.verdict == found && q.id <= end && r.members.place(q.id) < 0 {
			listMembersTo(q.id)
			q.list(now, answer, r.asked.Detailed)
		}
	}
	listMembersTo(end)
	if limit := r.asked.Limit; len(answer.Members) > limit {
		end = answer.Members[limit].ID - 1
		answer.Members, answer.Details = answer.Members[:limit], answer.Details[:min(len(answer.Details), limit)]
	}
	answer.Leaves = slices.DeleteFunc(answer.Leaves, func(leaf search.Leaf) bool { return leaf.ID > end })
	beyond := func(id skipplus.ID) bool { return id > end }
	answer.Relayed = slices.DeleteFunc(answer.Relayed, beyond)
	answer.Translated = slices.DeleteFunc(answer.Translated, beyond)
	answer.Conflict = slices.DeleteFunc(answer.Conflict, func(p wire.Pointer) bool { return p.ID > end })
	return end
}

func detailOf(answer *search.Answer, i int) wire.Detail {
	if i < len(answer.Details) {
		return answer.Details[i]
	}
	return wire.Detail{}
}

// listAbsent accounts for the leaves up to an id that were not found.
// If one is not denied either, the answer becomes Retry.
func (r *request) listAbsent(answer *search.Answer, end skipplus.ID) {
	answer.Silent = slices.DeleteFunc(answer.Silent, func(p wire.Pointer) bool {
		return p.ID > end || r.find(p.ID) != nil
	})
	var reason search.Reason
	var unconfirmed []wire.Awaited
	if !r.fixed {
		reason = search.ReasonNoHost
	}
	for i := range r.questions {
		q := &r.questions[i]
		switch {
		case q.id > end || q.verdict == found || r.members.place(q.id) >= 0:
		case q.verdict.final():
			answer.Silent = append(answer.Silent, wire.Pointer{ID: q.id})
			answer.Partitioned = answer.Partitioned || q.verdict == marked
		case q.verdict == open && r.deadline-r.began < 2*wire.TellWithin: // no host has had its time
			reason = cmp.Or(reason, search.ReasonTimeout)
		default:
			unconfirmed = append(unconfirmed, wire.Awaited{ID: q.id, Wait: wire.ForLeaf})
			reason = cmp.Or(reason, r.reasonFor(q))
		}
	}
	slices.SortFunc(answer.Silent, base.ComparePointers)
	if reason != "" && answer.Outcome != search.Retry {
		answer.Outcome, answer.Reason, answer.Partitioned = search.Retry, reason, false
		answer.Silent = nil
		if r.isRange && len(unconfirmed) <= search.MostUnconfirmed {
			answer.Unconfirmed = unconfirmed
		}
	}
}

func (r *request) reasonFor(q *question) search.Reason {
	switch {
	case q.verdict == held:
		return search.ReasonLeafSilent
	case q.verdict == metered:
		return search.ReasonMetered
	case r.shed:
		return search.ReasonOverloaded
	}
	return search.ReasonNoHost
}
