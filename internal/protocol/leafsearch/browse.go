package leafsearch

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// browsing is how a request learns which leaves its range has, while this gateway's own list is not current.
type browsing struct {
	// listed are the ids that hosts have given, in order. If any has answered, they are all up to the end of covered.
	listed   []skipplus.ID
	answered bool
	covered  skipplus.ID
	// A host was last asked at askedAt, and so many have been since the last answer.
	askedAt base.Time
	tries   int
	// behind are the hosts whose lists have yet to catch up, and have nothing that this gateway's lacks.
	behind []skipplus.ID
}

// browse asks a host for its list, until the page can be fixed. It returns when it is next needed.
func (ss *Searches) browse(r *request) base.Time {
	b, now, patience := &r.browsing, ss.Self.Now, ss.patience()
	if ss.List.Current() || ss.doesWithoutHosts(r) {
		ss.fixPage(r)
		return base.Never
	}
	// Most ids are members', so a lookup waits for those to deny it.
	if !r.isRange && r.members.answeredAt == base.Never {
		return now + patience
	}
	if b.tries > 0 && now < b.askedAt+patience {
		return b.askedAt + patience
	}
	m := wire.Browse{Ticket: ss.ticket(r), Range: r.page}
	if b.answered {
		m.Range.From = b.covered + 1
	}
	for _, host := range ss.whomToBrowse(r) {
		if ss.Send(host.Pointer, &m) {
			ss.hosts.noteAsked(now, host.ID)
		}
	}
	b.askedAt, b.tries = now, b.tries+1
	return now + patience
}

// whomToBrowse returns one host at first, and then all.
func (ss *Searches) whomToBrowse(r *request) []leaflist.Host {
	hosts := ss.List.Hosts().All()
	for turn := 0; r.browsing.tries == 0 && turn < len(hosts); turn++ {
		i := (int(r.number>>1) + turn) % len(hosts)
		if !ss.hosts.doubted(ss.Self.Now, hosts[i].ID, ss.patience()) {
			return hosts[i : i+1]
		}
	}
	return hosts
}

// doesWithoutHosts reports whether all hosts are off, out of reach or behind.
// None can then have added to this gateway's part of the network.
func (ss *Searches) doesWithoutHosts(r *request) bool {
	now, patience := ss.Self.Now, ss.patience()
	if !ss.List.Whole() || ss.List.Fetching() || now < r.members.answeredAt+patience {
		return false
	}
	return !slices.ContainsFunc(ss.List.Hosts().All(), func(host leaflist.Host) bool {
		return ss.hosts.givenUpAt(now, host.ID, patience) > now && !slices.Contains(r.browsing.behind, host.ID)
	})
}

// OnListed takes in a part of a host's list.
func (ss *Searches) OnListed(from wire.Pointer, m *wire.Listed) {
	ss.hosts.noteHeard(from.ID)
	ss.List.Compare(from.Address, m.List)
	r := ss.requests.byNumber[m.Ticket.Search]
	if r == nil || r.fixed {
		return
	}
	b, wanted := &r.browsing, r.page.From
	if m.Behind {
		_, isHost := ss.List.Hosts().Find(from.ID)
		if isHost && m.List == ss.List.Saved().Sum() && !slices.Contains(b.behind, from.ID) {
			b.behind = append(b.behind, from.ID)
			ss.wake(r, ss.Self.Now)
		}
		return
	}
	if b.answered {
		wanted = b.covered + 1
	}
	if m.Range.From != wanted {
		return
	}
	b.listed, b.answered, b.covered, b.tries = append(b.listed, m.IDs...), true, m.Range.To, 0
	if b.covered >= r.page.To || len(b.listed) > r.asked.Limit {
		ss.fixPage(r)
	}
	ss.wake(r, ss.Self.Now)
}

// fixPage settles which leaves a request asks about. Its page ends before the first that is over its limit.
func (ss *Searches) fixPage(r *request) {
	ids := slices.DeleteFunc(r.browsing.listed, func(id skipplus.ID) bool { return !r.page.Contains(id) })
	most := len(ids) + min(r.asked.Limit, search.MaxLimit) + 1
	for id := range ss.List.Saved().Within(r.page) {
		if len(ids) == most {
			break
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	if len(ids) > r.asked.Limit {
		r.page.To, ids = ids[r.asked.Limit]-1, ids[:r.asked.Limit]
	}
	r.fixed, r.browsing = true, browsing{}
	r.questions = make([]question, len(ids))
	for i, id := range ids {
		r.questions[i] = newQuestion(id)
	}
	ss.requests.questions += len(ids)
}
