package host

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// fewLeaves is how many of its own a host needs before it goes by what share of them it hears.
const fewLeaves = 8

// Saved is what outlasts a restart. Its zero value is that of an empty disk, with which every listed leaf is expected.
type Saved struct {
	// Gone counts the host's own leaves that have said goodbye, or have been silent for a day.
	Gone int
}

// listening decides whether the lack of a lease means anything.
//
// A host listens once it has, for a keep-alive and the slow grace, been joined, had no stall, lost no lease and not
// been deaf, and its site has had the same hosts. Every leaf that reaches the site has got a lease by then.
type listening struct {
	// from is when that wait began. Junk begins it again.
	from base.Checked[base.Time]
	// site is the digest of the site's hosts since then. The leaves of one that has gone may have yet to move.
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
	// listed counts the own leaves that the list had at the last audit.
	listed int
	// These are the counts of the last sweep.
	leased, own, expected, gone int
}

// begin starts with no sign that leaves reach the site.
func (l *listening) begin(now base.Time) {
	l.from.Set(now)
	l.began, l.unsureFrom, l.silent = now, now, true
	l.heardAt, l.siteHeardAt = base.LongAgo, base.LongAgo
}

// hear takes in a sign that a leaf has reached this host.
func (l *listening) hear(now base.Time) {
	l.heardAt = now
	l.hearInSite(now)
}

func (l *listening) hearInSite(at base.Time) { l.siteHeardAt = max(l.siteHeardAt, at) }

func (l *listening) unsure() bool { return l.unsureFrom != base.Never }

func (l *listening) countListed(list leaflist.Saved, isOwn func(skipplus.ID) bool) {
	l.listed = 0
	for id := range list.Within(skipplus.WholeLine) {
		if isOwn(id) {
			l.listed++
		}
	}
}

func (h *Host) listens() bool {
	keepalive := max(h.config.Keepalive, h.List.Hosts().LongestKeepalive())
	waited := h.Self.Now-h.listening.from.Get() >= keepalive+safety.SlowGrace
	return waited && h.undisturbed()
}

// undisturbed reports whether no junk, lost lease or change of hosts has come since the wait began.
func (h *Host) undisturbed() bool {
	return h.listening.from.Held() && h.leases.intact() && h.listening.site == h.siteDigest()
}

func (h *Host) siteDigest() uint32 { return h.List.Hosts().SiteDigest(hostid.Site(h.Self.ID)) }

// Saved returns what is to be kept on disk.
func (h *Host) Saved() Saved { return Saved{Gone: h.listening.gone} }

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

	dwindled := l.expected >= fewLeaves && 2*l.own < l.expected
	l.deaf = l.silent || dwindled || mostlyOverdue(seen)
	if l.deaf || !h.Self.Joined || !h.undisturbed() {
		l.from.Set(now)
		l.site = h.siteDigest()
		h.leases.forgive()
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
	// Leaves that have yet to get a lease cannot go overdue, so until then some other must keep coming.
	idle := !h.listens() && now-l.siteHeardAt > h.config.Keepalive+safety.Grace
	l.silent = l.silent || unanswered || idle
	wanted := l.unsure() || h.fellowUnsure()
	if !wanted || now-l.heardAt < sweepEvery || seen.next == nil {
		return
	}
	l.witness = seen.next.id
	h.callWitness(seen.latest.id)
	h.callWitness(seen.next.id)
}
