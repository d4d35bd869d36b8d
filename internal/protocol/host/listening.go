package host

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// fewLeaves is how many of its own a host needs before it goes by what share of them it hears.
	fewLeaves = 8
	// returnTakes is how long a leaf is given to come, once its site can be reached. That holds seven slow tries.
	returnTakes = safety.SlowGrace - safety.Grace - safety.SlowTryEvery
)

// listening decides whether the lack of a lease means anything.
//
// A host listens for a leaf once it has, for that leaf's keep-alive and the slow grace, been joined, had no stall, lost
// no lease, dropped few datagrams and not been deaf, and its site has had the same hosts. Some leaf must also have
// reached the site since that one was due. If it reaches the site too, it has got a lease by then.
type listening struct {
	// from is when that wait began. Junk begins it again.
	from base.Checked[base.Time]
	// site is the digest of the site's hosts since then, and of this one's address.
	// The leaves of one that has gone or moved may have yet to follow.
	site uint32
	// began is when this run did, or its last stall ended.
	began base.Time
	// heardAt is when this host last heard a leaf, and siteHeardAt when any of its site did.
	heardAt, siteHeardAt base.Time
	// unsureFrom is since when it has needed a sign that leaves reach the site, or never.
	unsureFrom base.Time
	// silent: that sign has failed to come, and none has since. deaf: that, or most of its own leaves are missing.
	silent, deaf bool
	// witness is the leaf that was last called for such a sign.
	witness skipplus.ID
	// reachedAt is the last time at which a leaf reached the site, of those that are returnTakes ago.
	// signs are the later ones, the oldest first.
	reachedAt base.Time
	signs     []base.Time
	overflow  overflow
	// As of the last audit: listed counts the own leaves that have been heard or are due, longest is the longest
	// keep-alive of all that it serves, and waitedOut is the longest that it listened for.
	listed             int
	longest, waitedOut base.Time
	// These are the counts of the last sweep.
	leased, own, expected, gone int
}

// begin starts with no sign that leaves reach the site.
func (l *listening) begin(now base.Time) {
	l.restart(now)
	l.longest = safety.LongestKeepalive
	l.began, l.unsureFrom, l.silent = now, now, true
	l.heardAt, l.siteHeardAt = base.LongAgo, base.LongAgo
}

// restart begins the wait again.
func (l *listening) restart(now base.Time) {
	l.from.Set(now)
	l.reachedAt, l.signs = base.LongAgo, nil
}

// hear takes in a sign that a leaf has reached this host.
func (l *listening) hear(now base.Time) {
	l.heardAt = now
	l.hearInSite(now)
}

func (l *listening) hearInSite(at base.Time) { l.siteHeardAt = max(l.siteHeardAt, at) }

func (l *listening) unsure() bool { return l.unsureFrom != base.Never }

// waitedOut returns the longest keep-alive of the leaves that this host listens for, or zero.
func (h *Host) waitedOut() base.Time {
	if !h.undisturbed() {
		return 0
	}
	dueBy := min(h.Self.Now-safety.SlowGrace, h.listening.reachedAt-safety.Grace)
	return min(max(dueBy-h.listening.from.Get(), 0), safety.LongestKeepalive)
}

// keepaliveOf takes the worst for a leaf whose entry has yet to come.
func (h *Host) keepaliveOf(id skipplus.ID) base.Time {
	if h.List.Saved().Withdrawn(id) {
		return leaflist.UsualKeepalive // It is not acknowledged again before it is listed again.
	}
	return cmp.Or(h.List.Saved().Keepalive(id), safety.LongestKeepalive)
}

// listens reports whether it does so for all its leaves.
func (h *Host) listens() bool { return h.waitedOut() >= max(h.listening.longest, time.Second) }

// undisturbed reports whether no junk, lost lease or change of hosts has come since the wait began.
func (h *Host) undisturbed() bool {
	return h.listening.from.Held() && h.leases.intact() && h.listening.site == h.siteDigest()
}

func (h *Host) siteDigest() uint32 {
	return h.List.Hosts().SiteDigest(hostid.Site(h.Self.ID)) + base.Fingerprint(wire.Pointer{Address: h.entry().ForLeaves})
}

func (h *Host) reviewListening(seen *survey) {
	l, now := &h.listening, h.Self.Now
	h.reviewSilence(seen)
	l.leased, l.own = seen.leased, seen.own.leased
	// Those that this run has never heard are expected for a day, but for as many as the last run had given up.
	unheard := max(l.listed-seen.own.known, 0)
	if now-l.began < goneAfter {
		unheard = min(unheard, h.config.Saved.Gone)
	}
	l.gone = seen.own.gone + unheard
	l.expected = max(l.listed-l.gone, l.own)

	dwindled := l.expected >= fewLeaves && 2*(l.own-seen.own.overdue) < l.expected
	l.deaf = l.silent || dwindled || mostlyOverdue(seen)
	overflowed := l.overflow.review(h.Self.Counters.ReceivedDatagrams)
	l.ageSigns(now)
	if l.deaf || overflowed || !h.Self.Joined || !h.undisturbed() {
		l.restart(now)
		l.site = h.siteDigest()
		h.leases.forgive()
	}
}

func (l *listening) ageSigns(now base.Time) {
	l.signs = slices.DeleteFunc(l.signs, func(at base.Time) bool { return at > now })
	if len(l.signs) == 0 || l.signs[len(l.signs)-1] < l.siteHeardAt {
		l.signs = append(l.signs, l.siteHeardAt)
	}
	for len(l.signs) > 0 && now-l.signs[0] >= returnTakes {
		l.reachedAt, l.signs = l.signs[0], l.signs[1:]
	}
}

// mostlyOverdue reports whether more own leaves are overdue than have come in as long a time, by more than chance.
// That shows the loss of most of them before the first lease lapses.
func mostlyOverdue(seen *survey) bool {
	overdue, heard := seen.own.overdue, seen.own.heard
	chance := math.Sqrt(float64(overdue + heard))
	return overdue >= fewLeaves && float64(overdue-heard) > chance
}

// reviewSilence lets no lease lapse unless other leaves reach the site meanwhile.
// If none comes by itself, it calls some.
func (h *Host) reviewSilence(seen *survey) {
	l, now := &h.listening, h.Self.Now
	l.began = min(l.began, now)
	l.heardAt, l.siteHeardAt = min(l.heardAt, now), min(l.siteHeardAt, now)
	if now-l.siteHeardAt < safety.HostQuiet {
		l.silent = false
	}
	if seen.overdue == 0 && !l.silent {
		l.unsureFrom = base.Never
	} else {
		l.unsureFrom = min(l.unsureFrom, now)
	}
	unanswered := now-max(l.unsureFrom, l.siteHeardAt) >= safety.HostQuiet
	l.silent = l.silent || unanswered
	wanted := l.unsure() || h.fellowUnsure()
	if !wanted || now-l.heardAt < sweepEvery || seen.next == nil {
		return
	}
	l.witness = seen.next.id
	h.callWitness(seen.latest.id)
	h.callWitness(seen.next.id)
}
