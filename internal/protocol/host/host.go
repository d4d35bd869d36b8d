// Package host is the part of a member that serves leaves. It grants leases, calls leaves for those who ask,
// and says whether the lack of a lease means anything.
// The rule for not-found is applied by who asks, in package leafsearch.
//
// Only a keep-alive renews a lease, and only its lapse or a goodbye ends it.
package host

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// sweepEvery is how often a host looks at all its leases, and speaks to its fellows.
	sweepEvery = time.Second
	// gatherGap is the least time between two sendings of what has gathered for other hosts.
	gatherGap = 10 * time.Millisecond
)

// Config is a host's settings. The driver validates it.
type Config struct {
	// Address, if valid, is where leaves reach it. Otherwise they use the members' address.
	Address netip.AddrPort
	// Saved is what Host.Saved returned in an earlier run.
	Saved Saved
	// Serves, if set, is told of the source of each leaf's datagram, and of each address that a leaf is called at unprompted.
	Serves func(leaf netip.AddrPort)
}

// Parts are the layers below.
type Parts struct {
	Self  *base.Self
	Port  *session.Port
	Pacer *pacer.Pacer
	List  *leaflist.List
	// Spreading reports whether what is written to the list now reaches the fleet.
	Spreading func() bool
	// SealerFor returns that of the leaf at an address, or nil if it has the members' key.
	SealerFor func(to netip.AddrPort) *wire.Sealer
	// Locates takes a leaf's signature for an address, if any, and reports whether origins will believe that.
	Locates func(leaf wire.Pointer, boot uint64, signature []byte) bool
	// Prompt asks a run that may have a certificate for its badge. It reports whether that is all that could wake it.
	Prompt func(leaf wire.Pointer, boot uint64) bool
	// Sign signs the answer to a question with a challenge, if the host has a certificate.
	Sign func(*wire.Tell, wire.Token)
	// Certificate returns that of a run, if it has one. Revoked reports whether one is.
	Certificate func(leaf skipplus.ID, boot uint64) credential.Holder
	Revoked     func(credential.Holder) bool
	// Retirements is that register.
	Retirements *register.Retirements
	// MayBeMember reports whether the roster has an id, or may lack some. LookupMember asks only the members.
	MayBeMember  func(skipplus.ID) bool
	LookupMember func(search.LookupRequest)
	// Lookup and Range start a request for a leaf.
	Lookup func(search.LookupRequest)
	Range  func(search.RangeRequest)
	// Reply sends an answer to an origin, which may be this very gateway.
	Reply func(to wire.Pointer, message wire.Message)
}

// Host is that part.
type Host struct {
	Parts
	config    Config
	leases    table
	enlisting enlisting
	listening listening
	fellows   fellows
	calls     calls
	news      news
	strays    strays
	errands   errands
	members   memberLookups
	joiners   joiners
	pairs     pairs
	waking    waking
	// inherited are the leases of an earlier run that have yet to be renewed or to lapse.
	inherited map[skipplus.ID]*inherited
	// The answers to leaves wait here for the budget. Those to Holds go first, and errands cannot crowd them out.
	helds, outcomes []owed
	// leavesFirst takes turns, so that neither leaves nor origins can shut the others out.
	leavesFirst bool
	sweepAt     base.Time
	// gatheredAt is when the lane of that name was last emptied.
	gatheredAt base.Time
}

// New returns a host that is not listening yet.
func New(parts Parts, config Config) *Host {
	h := &Host{Parts: parts, config: config, leases: newTable(), joiners: joiners{}, sweepAt: parts.Self.Now}
	h.listening.begin(parts.Self.Now)
	h.fellows = fellows{byID: map[skipplus.ID]fellow{}, wokeAt: parts.Self.Now}
	h.calls.byLeaf = map[skipplus.ID]*call{}
	h.errands = errands{byTag: map[uint64]*errand{}, byName: map[errandName]*errand{}, refusedAt: base.LongAgo}
	h.Recall(config.Saved)
	h.members.open = map[uint64]skipplus.ID{}
	h.pairs.halves = map[skipplus.ID]*half{}
	return h
}

// Serve is [Config.Serves].
func (h *Host) Serve(leaf netip.AddrPort) {
	if h.config.Serves != nil {
		h.config.Serves(leaf)
	}
}

// Advance does the work that is due.
func (h *Host) Advance() {
	now := h.Self.Now
	if now >= h.sweepAt || h.sweepAt > now+sweepEvery {
		h.sweepAt = now + sweepEvery
		h.sweep()
	}
	h.reportErrands()
	h.advancePairs()
	h.leavesFirst = !h.leavesFirst
	if h.leavesFirst {
		h.sendOwed()
	}
	h.tellWhatIsDue()
	h.spreadNews()
	h.sendGathered()
	h.Pacer.Drain(pacer.Notices, pacer.Lookups)
	h.sendOwed()
	h.ringWhatIsDue()
}

// sendGathered sends a lone question at once. Under load, it has many share each datagram.
func (h *Host) sendGathered() {
	if h.gatheredDueAt() > h.Self.Now {
		return
	}
	h.Pacer.Drain(pacer.Gathered, pacer.Lookups)
	if h.Pacer.Waiting(pacer.Gathered) == 0 {
		h.gatheredAt = h.Self.Now
	}
}

func (h *Host) gatheredDueAt() base.Time {
	switch {
	case h.Pacer.Waiting(pacer.Gathered) == 0:
		return base.Never
	case h.gatheredAt > h.Self.Now: // junk
		return h.Self.Now
	}
	return h.gatheredAt + gatherGap
}

// DueAt returns when Advance is next needed.
func (h *Host) DueAt() base.Time {
	next := min(h.calls.rings.Earliest(), h.gatheredDueAt())
	if len(h.helds)+len(h.outcomes) > 0 {
		next = h.Self.Now
	}
	next = max(next, h.Pacer.OpensAt(pacer.Lookups))
	return min(next, h.calls.tells.Earliest(), h.errands.reports.Earliest(), h.sweepAt, h.news.dueAt, h.pairs.dueAt())
}

func (h *Host) sweep() {
	h.enlist()
	seen := h.leases.survey(h.Self.Now, h.listening.witness)
	if !h.leases.intact() {
		h.news.noteLoss()
	}
	h.reviewListening(&seen)
	for _, id := range seen.lapsed {
		h.noteChange(id)
	}
	h.keepSightings(seen.lapsed)
	h.greetFellows(seen.alone)
	h.listAlone(seen.alone)
	h.rouseResting(seen.alone)
	h.shareSleepers()
	h.wakeSleepers()
	h.reviewInherited()
}

// Stalled distrusts the leases after a time in which keep-alives may have been lost, or have lain in the socket.
func (h *Host) Stalled(late base.Time) {
	if late >= safety.HostStall {
		h.listening.begin(h.Self.Now)
		h.fellows.wokeAt = h.Self.Now
	}
	h.leases.noteStall(h.Self.Now, late)
}

// Dropped takes in a count of datagrams for which the socket has had no room.
func (h *Host) Dropped(datagrams int) { h.listening.overflow.dropped += datagrams }

// Audit drops junk, and derives again whose leaves are this host's own.
func (h *Host) Audit() {
	hosts := h.List.Hosts()
	isOwn := func(id skipplus.ID) bool {
		ranking := hosts.Rank(id)
		return ranking.First(h.Self.ID)
	}
	h.leases.audit(h.Self.Now, isOwn)
	h.recallAlone()
	h.findStrays()
	h.reviewListed(isOwn)
	h.auditNews()
	h.joiners.audit(h.Self.Now)
	h.enlisting.audit(h.Self.Now)
	h.fellows.audit(h.Self.Now, hosts)
	h.helds = h.helds[:min(len(h.helds), h.mostOwed())]
	h.outcomes = h.outcomes[:min(len(h.outcomes), h.mostOwed())]
}

// entry is this host as the list should have it.
func (h *Host) entry() leaflist.Host {
	own := wire.Pointer{ID: h.Self.ID, Address: h.Port.Address()}
	return leaflist.Host{Pointer: own, ForLeaves: cmp.Or(h.config.Address, own.Address)}
}

// Status is a snapshot of a host.
type Status struct {
	// Listening: a leaf that has no lease in its site does not run, however long its keep-alive.
	Listening bool
	// Leases counts the leaves that have one, and Own those of them that rank this host first.
	// Expected is what Own should be.
	Leases, Own, Expected int
	// KeptOut are the gateways that call it as members, and cannot join.
	KeptOut  []wire.Pointer
	Warnings []base.Warning
}

// Status returns a snapshot as of the last sweep, and changes nothing.
func (h *Host) Status() Status {
	l := &h.listening
	status := Status{Listening: h.listens(), Leases: l.leased, Own: l.own, Expected: l.expected}
	warn := func(code base.WarningCode, peer netip.AddrPort) {
		status.Warnings = append(status.Warnings, base.Warning{Code: code, Peer: peer})
	}
	hosts := h.List.Hosts().All()
	for _, other := range hosts {
		if h.misses(other.ID) {
			warn(base.WarnHostMissing, other.Address)
		}
	}
	if l.deaf && l.expected > 0 {
		warn(base.WarnHostDeaf, netip.AddrPort{})
	}
	if !slices.ContainsFunc(hosts, func(other leaflist.Host) bool { return !h.sameSite(other.ID) }) {
		warn(base.WarnOneSite, netip.AddrPort{})
	}
	if status.KeptOut = h.keptOut(); len(status.KeptOut) > 0 {
		warn(base.WarnKeptOut, status.KeptOut[0].Address)
	}
	if h.List.Saved().Full() {
		warn(base.WarnFleetTooLarge, netip.AddrPort{})
	}
	if h.List.AmidOlder() {
		warn(base.WarnOlderMembers, netip.AddrPort{})
	}
	return status
}
