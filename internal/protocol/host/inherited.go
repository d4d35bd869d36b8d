package host

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A leaf whose NAT has forgotten it cannot be told of a restart, so a long lease outlasts that.
// It serves only to answer for the leaf. It is no sign that leaves reach the host, and no datagram renews it.
// The leaf may have stopped or changed meanwhile, so the lease finds it only once the other site has shown the same, and ends if that has not.

// vouchedAtOnce fit a message, however far apart their ids are.
const vouchedAtOnce = 32

// Lease is one as the disk has it.
type Lease struct {
	ID      skipplus.ID
	Boot    uint64
	Seconds uint16
	// Address is not valid behind NAT.
	Address netip.AddrPort
	Profile string
	// Number and Issued are its certificate's, if it has one.
	Number credential.Number
	Issued credential.Second
	// These are by the core's clock. RanAt is long ago if that cannot be known.
	RanAt, HeardAt, Until base.Time
}

// Shifted returns leases by a clock that is ahead of theirs by some time. Unless that is exact, they show no run.
func Shifted(leases []Lease, by base.Time, exact bool) []Lease {
	leases = slices.Clone(leases)
	for i := range leases {
		l := &leases[i]
		l.HeardAt, l.Until = l.HeardAt+by, l.Until+by
		if exact && l.RanAt != base.LongAgo {
			l.RanAt += by
		} else {
			l.RanAt = base.LongAgo
		}
	}
	return leases
}

type inherited struct {
	saved Lease
	check base.Check
	// vouched holds once the other site has shown the same lease.
	vouched base.Checked[bool]
	entry
}

func (h *Host) inherit(leases []Lease) {
	now := h.Self.Now
	h.inherited = map[skipplus.ID]*inherited{}
	for _, l := range leases {
		e := entry{lease: lease{id: l.ID, paidUntil: base.LongAgo, strayUntil: base.LongAgo}, rungAt: base.LongAgo, rings: silentRings}
		e.former.until = base.LongAgo
		e.run = run{
			boot: l.Boot, terms: wire.Terms{Seconds: l.Seconds, Address: l.Address, Advertised: true}, profile: l.Profile, described: true,
			firstAt: l.HeardAt, heardAt: l.HeardAt, ranAt: base.LongAgo, spokeAt: base.LongAgo, until: l.Until,
		}
		if l.Number == 0 { // The signature for an address is not kept.
			e.located = l.Address
		}
		// A clock that has been set back must not stretch a lease.
		if l.HeardAt <= now && now < l.Until && l.Until-l.HeardAt <= e.keepalive()+safety.SlowGrace {
			e.seal()
			h.inherited[l.ID] = &inherited{saved: l, check: base.CheckOf(l), entry: e}
		}
	}
}

// stands reports whether an inherited lease is still the last word on its leaf.
func (h *Host) stands(id skipplus.ID, i *inherited) bool {
	if i == nil || i.id != id || i.check != base.CheckOf(i.saved) || i.entry.check != base.CheckOf(i.lease) {
		return false
	}
	if e := h.leases.find(id); e != nil && (e.boot != 0 || e.strayUntil > h.Self.Now) || h.Self.Now >= i.until {
		return false
	}
	revoked := i.saved.Number != 0 && h.Revoked(credential.Holder{ID: id, Number: i.saved.Number, Issued: i.saved.Issued})
	return !revoked && !h.retired(id)
}

// leaseOf returns what a word on a leaf goes by, or nil.
func (h *Host) leaseOf(id skipplus.ID) *entry {
	if i := h.inherited[id]; h.stands(id, i) {
		return &i.entry
	}
	return h.leases.find(id)
}

func (h *Host) reviewInherited() {
	var unvouched []skipplus.ID
	for _, id := range slices.Sorted(maps.Keys(h.inherited)) {
		switch i := h.inherited[id]; {
		case !h.stands(id, i):
			h.disinherit(id)
		case i.vouched.Held():
			h.reviewRun(i)
		default:
			unvouched = append(unvouched, id)
		}
	}
	h.askToVouch(unvouched)
}

func (h *Host) disinherit(id skipplus.ID) {
	delete(h.inherited, id)
	h.noteChange(id)
}

// reviewRun lets a lease that is vouched for show when its leaf ran, unless a member may have taken the id.
func (h *Host) reviewRun(i *inherited) {
	ranAt := i.saved.RanAt
	if h.MayBeMember(i.id) {
		ranAt = base.LongAgo
	}
	if i.ranAt != ranAt {
		i.ranAt, i.spokeAt = ranAt, ranAt
		i.seal()
		h.noteChange(i.id)
	}
}

// askToVouch asks about each leaf the best of its hosts in the other site that runs. It spends a quarter of a round's budget at most.
func (h *Host) askToVouch(leaves []skipplus.ID) {
	byHost := map[skipplus.ID][]skipplus.ID{}
	for _, id := range leaves {
		if voucher, heard := h.heardInOtherSite(id); heard {
			byHost[voucher] = append(byHost[voucher], id)
		}
	}
	room := max(h.Self.Budget/4, 1)
	for _, id := range slices.Sorted(maps.Keys(byHost)) {
		voucher, _ := h.List.Hosts().Find(id)
		for part := range slices.Chunk(byHost[id], vouchedAtOnce) {
			if room--; room < 0 {
				return
			}
			h.Reply(voucher.Pointer, &wire.Vouch{Leaves: part, Sums: h.sumsOf(part)})
		}
	}
}

func (h *Host) sumsOf(leaves []skipplus.ID) []uint32 {
	sums := make([]uint32, len(leaves))
	for i, id := range leaves {
		if e := h.leaseOf(id); e != nil && h.Self.Now < e.until {
			sums[i] = crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %v %s", e.boot, e.address(), e.profile)) | 1
		}
	}
	return sums
}

// OnVouch takes in a question of a host in the other site, or its answer.
func (h *Host) OnVouch(from wire.Pointer, m *wire.Vouch) {
	if _, listed := h.List.Hosts().Find(from.ID); !listed || h.sameSite(from.ID) {
		return
	}
	sums := h.sumsOf(m.Leaves)
	if !m.Answers {
		h.Reply(from, &wire.Vouch{Answers: true, Leaves: slices.Clone(m.Leaves), Sums: sums})
		return
	}
	for n, id := range m.Leaves {
		switch i := h.inherited[id]; {
		case !h.stands(id, i) || i.vouched.Held():
		case m.Sums[n] == sums[n]:
			i.vouched.Set(true)
			h.reviewRun(i)
		default:
			h.disinherit(id)
		}
	}
}

// longLeases returns those that are worth saving, in order.
func (h *Host) longLeases() (leases []Lease) {
	for id, i := range h.inherited {
		if h.stands(id, i) {
			leases = append(leases, i.saved)
		}
	}
	for id, e := range h.leases.byID {
		long := e != nil && h.Self.Now < e.until && e.keepalive() > leaflist.UsualKeepalive
		if !long || !e.described || !e.proved || h.leases.find(id) == nil {
			continue
		}
		certificate := h.Certificate(id, e.boot)
		leases = append(leases, Lease{
			ID: id, Boot: e.boot, Seconds: e.terms.Seconds, Address: e.address(), Profile: e.profile,
			Number: certificate.Number, Issued: certificate.Issued, RanAt: e.ranAt, HeardAt: e.heardAt, Until: e.until,
		})
	}
	slices.SortFunc(leases, func(a, b Lease) int { return cmp.Compare(a.ID, b.ID) })
	return leases
}
