package leafsearch

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A request asks about so many leaves at a time, so that the answers fit the link's queue.
	window, slowWindow = 256, 48
	// A host that does not answer is asked again after silentGap at most, and one that has no lease after absentGap.
	silentGap, absentGap = time.Second, 2 * time.Second
	// While another has a lease, that is only after elsewhereGap.
	elsewhereGap = 4 * time.Second
	// Once one site is sure, a host of the other is asked only so many times. The sure one knows which leaves have lost it.
	briefTries = 2
	// askRoom is what an Ask has for its ids.
	askRoom = session.MaxMessageBytes - 32
)

// question is the search for one leaf.
type question struct {
	id      skipplus.ID
	verdict verdict
	hosts   hostid.Ranking
	words   words
	// tellers and since are those of a check's Doubt. With newest, no word finds the leaf before both sites have spoken.
	tellers []skipplus.ID
	since   base.Time
	newest  bool
	// began is when a host was first asked, and unsureFrom since when the verdict has been that.
	began, unsureFrom base.Time
	// lease is the word that has found it.
	lease wire.Lease
	// heardAt is when the host that has found it, or else any, last heard it. It is long ago if none has.
	heardAt base.Time
	// twin, if valid, is where a host has last said that another gateway may have its id.
	twin netip.AddrPort
	// told is the last that a stream has said of it.
	told verdict
}

func newQuestion(id skipplus.ID) question {
	return question{id: id, since: base.LongAgo, began: base.Never, heardAt: base.LongAgo}
}

// canvass judges each open question, and asks what is due. It returns when it is next needed.
func (ss *Searches) canvass(r *request) base.Time {
	next, room := base.Never, ss.window()
	r.followHosts(ss.List.Hosts())
	var due []asking
	var silent []*question
	for i := 0; i < len(r.questions) && room > 0; i++ {
		q := &r.questions[i]
		if !q.verdict.final() {
			next = min(next, ss.judge(r, q))
		}
		switch {
		case q.verdict.final():
		case q.verdict == held || q.verdict == metered:
			silent = append(silent, q)
		default:
			room--
			next = min(next, ss.pursue(q, &due))
		}
	}
	// A leaf that does not answer may take minutes. It has a window of its own, and no place there between questions.
	room = ss.window()
	for _, q := range silent {
		if room == 0 {
			next = min(next, ss.Self.Now+wire.TellWithin)
			break
		}
		before := len(due)
		if next = min(next, ss.pursue(q, &due)); len(due) > before || q.justAsked(ss.Self.Now) {
			room--
		}
	}
	ss.ask(r, due)
	return next
}

func (ss *Searches) window() int {
	if ss.Pacer.Slowed() {
		return slowWindow
	}
	return window
}

func (q *question) justAsked(now base.Time) bool {
	return slices.ContainsFunc(q.words, func(w word) bool { return now-w.askedAt < wire.TellWithin })
}

// pursue adds the hosts that are to be asked about a leaf now, and returns when any next is.
func (ss *Searches) pursue(q *question, due *[]asking) base.Time {
	hosts, next := ss.whomToAsk(q)
	for _, host := range q.withTellers(hosts) {
		at := ss.askAt(q, host)
		if at <= ss.Self.Now {
			*due, at = append(*due, asking{host, q}), ss.Self.Now+ss.patience()
		}
		next = min(next, at)
	}
	return next
}

// followHosts ranks the hosts of each leaf. If they have changed it forgets their words, since a site may seem whole
// without one that had the lease.
func (r *request) followHosts(hosts *leaflist.Hosts) {
	if r.hosts != hosts.Digest() {
		r.hosts = hosts.Digest()
		for i := range r.questions {
			q := &r.questions[i]
			q.hosts, q.words = hosts.Rank(q.id), nil
		}
	}
}

// judge applies the rule, and returns when time alone may change the verdict.
func (ss *Searches) judge(r *request, q *question) base.Time {
	now, patience, next := ss.Self.Now, ss.patience(), base.Never
	waitedFor := func(host skipplus.ID, briefly bool) bool {
		at := ss.hosts.givenUpAt(now, host, patience)
		if briefly {
			at = min(at, ss.hosts.of(now, host).first+briefTries*patience)
		}
		if at > now {
			next = min(next, at)
		}
		return at > now || q.words.of(host) == nil
	}
	if q.newest && q.findByNewest(now, waitedFor) {
		return next
	}
	before := q.verdict
	q.verdict = q.words.judge(now, &q.hosts, waitedFor)
	if q.verdict != unsure {
		return next
	}
	if before != unsure {
		q.unsureFrom = now
	}
	// Hosts may seem silent because this gateway's own link was. The members' answer shows that it works.
	markAt := max(q.unsureFrom, r.members.answeredAt)
	if slices.ContainsFunc(q.words, func(w word) bool { return w.tries > 0 }) {
		markAt += 2 * patience
	}
	if ss.List.Fetching() && len(ss.List.Hosts().All()) == 0 {
		markAt = now + patience
	}
	if now >= markAt {
		q.verdict = marked
	}
	return min(next, markAt)
}

// whomToAsk begins with one host, adds one of the other site if that does not find the leaf at once, and then all.
// It also returns when the next of those steps is due.
func (ss *Searches) whomToAsk(q *question) (hosts []skipplus.ID, widensAt base.Time) {
	now, patience, ranking := ss.Self.Now, ss.patience(), &q.hosts
	q.began = min(q.began, now)
	lacks := func(w word) bool { return w.saidAt != base.LongAgo && w.state <= wire.GaveUp }
	if slices.ContainsFunc(q.words, lacks) || now >= q.began+2*patience {
		return ranking.All(), base.Never
	}
	trusted := func(host skipplus.ID) bool { return !ss.hosts.doubted(now, host, patience) }
	for turn := range hostid.Sites {
		ranked := ranking.In((hostid.FirstSite(q.id) + turn) % hostid.Sites)
		if i := slices.IndexFunc(ranked, trusted); i >= 0 {
			hosts = append(hosts, ranked[i])
		}
	}
	switch {
	case len(hosts) == 0:
		return ranking.All(), base.Never
	case q.newest || now >= q.began+patience || slices.ContainsFunc(q.words, func(w word) bool { return w.state >= wire.Calling }):
		return hosts, q.began + 2*patience
	}
	return hosts[:1], q.began + patience
}

func (q *question) withTellers(hosts []skipplus.ID) []skipplus.ID {
	for _, teller := range q.tellers {
		if q.hosts.Has(teller) && !slices.Contains(hosts, teller) {
			hosts = append(hosts, teller)
		}
	}
	return hosts
}

// askAt returns when a host is next asked.
func (ss *Searches) askAt(q *question, host skipplus.ID) base.Time {
	w := q.words.of(host)
	switch {
	case w == nil:
		return base.LongAgo
	case w.tries > 2:
		return w.askedAt + silentGap
	case w.tries > 0:
		return w.askedAt + min(ss.patience(), silentGap)
	case w.state == wire.Running:
		return w.askedAt + absentGap
	case w.state >= wire.Calling:
		return w.againAt
	case q.verdict == held:
		return w.askedAt + elsewhereGap
	}
	return w.askedAt + absentGap
}

// asking is a question that is due at a host.
type asking struct {
	host skipplus.ID
	*question
}

// ask sends each host its questions, in as few messages as that takes. Those that find no room stay due.
func (ss *Searches) ask(r *request, due []asking) {
	now := ss.Self.Now
	within := min((r.asked.MaxAge+now-r.began)/time.Millisecond, math.MaxUint32)
	slices.SortFunc(due, func(a, b asking) int {
		return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.since, b.since), cmp.Compare(a.id, b.id))
	})
	for len(due) > 0 {
		host, _ := ss.List.Hosts().Find(due[0].host)
		m := wire.Ask{
			Ticket: ss.ticket(r), WithinMs: uint32(within), Detailed: r.asked.Detailed, Watched: r.report != nil,
		}
		since := due[0].since
		if since != base.LongAgo {
			m.SinceMs = uint32(min(max((now-since)/time.Millisecond, 1), math.MaxUint32))
		}
		m.IDs, _ = wire.FittingIDs(func(yield func(skipplus.ID) bool) {
			for _, a := range due {
				if a.host != host.ID || a.since != since || !yield(a.id) {
					return
				}
			}
		}, skipplus.WholeLine, askRoom)
		if !ss.Send(host.Pointer, &m) {
			r.shed = true
			return
		}
		ss.hosts.noteAsked(now, host.ID)
		for _, a := range due[:len(m.IDs)] {
			a.noteAsked(now, host.ID)
		}
		due = due[len(m.IDs):]
	}
}

func (q *question) noteAsked(now base.Time, host skipplus.ID) {
	if q.words.of(host) == nil {
		q.words = append(q.words, word{host: host, saidAt: base.LongAgo, heardAt: base.LongAgo})
	}
	w := q.words.of(host)
	w.askedAt, w.tries = now, max(w.tries+1, w.tries)
}

// OnTell takes in a host's words.
func (ss *Searches) OnTell(from wire.Pointer, m *wire.Tell) {
	now, hosts := ss.Self.Now, ss.List.Hosts()
	ss.hosts.noteHeard(from.ID)
	ss.hosts.noteMissing(now, m.Missing)
	r, askedAt := ss.requests.byNumber[m.Ticket.Search], base.StampedAt(now, m.Ticket.Stamp)
	if r == nil || askedAt < r.began.Truncate(time.Microsecond) {
		return
	}
	// A site's word is sure only if it is from all its hosts, and this gateway may not know them all.
	sameHosts := m.Hosts == hosts.Digest()
	if !sameHosts {
		ss.List.Differs(from.Address)
	}
	for _, lease := range m.Leases {
		q := r.find(lease.ID)
		if lease.State == wire.Running {
			lease.Sure = lease.Sure && sameHosts
		}
		// A host that has been cut off may go by a shorter keep-alive than the leaf has since been given.
		if waited := base.Time(m.WaitedOut) * time.Second; waited > 0 && waited < ss.List.Saved().Keepalive(lease.ID) {
			lease.Sure = false
		}
		usable := sameHosts || !lease.Sure
		if q != nil && usable {
			q.hear(now, from.ID, lease, askedAt)
		}
	}
	ss.wake(r, now)
}

func (q *question) findBy(lease wire.Lease, heardAt base.Time) {
	q.verdict, q.lease, q.heardAt, q.twin = found, lease, heardAt, lease.Twin
}

func (q *question) hear(now base.Time, host skipplus.ID, lease wire.Lease, askedAt base.Time) {
	w := q.words.of(host)
	if w == nil || q.verdict == found {
		return
	}
	heardAt := base.LongAgo
	if lease.HeardMs > 0 {
		heardAt = now - base.Time(lease.HeardMs)*time.Millisecond
	}
	switch {
	case lease.State == wire.Running && !q.verdict.final() && !q.newest:
		q.findBy(lease, heardAt)
	case askedAt >= w.saidAt:
		w.tries, w.saidAt, w.againAt = 0, askedAt, now+base.Time(lease.AgainMs)*time.Millisecond
		w.state, w.sure, w.boot, w.heardAt = lease.State, lease.Sure, lease.Boot, heardAt
		w.justLeft = lease.State == wire.GaveUp && now-heardAt < safety.GoodbyeIsNews
		if w.whole = nil; lease.State == wire.GaveUp || lease.State == wire.Running {
			w.whole = new(lease)
		}
		q.heardAt, q.twin = max(q.heardAt, heardAt), cmp.Or(lease.Twin, q.twin)
	}
}

// heardAgo is zero if no host has heard it.
func (q *question) heardAgo(now base.Time) base.Time {
	if q.heardAt == base.LongAgo {
		return 0
	}
	return now - q.heardAt
}
