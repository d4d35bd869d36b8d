package host

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// MaxLeases caps the table. Those that have lapsed make room.
	MaxLeases = 1 << 17
	// goneAfter is how long a leaf must have had no lease before it is no longer expected.
	goneAfter = 24 * time.Hour
)

// lease is all that is known of one id.
type lease struct {
	id skipplus.ID
	// run is the one that was last heard. It has no boot number if none has been.
	run
	// former is the one before, which may be a twin.
	former formerRun
	// aloneAt, unless zero, is a host of the other site that holds the leaf, and says that it has lost this one.
	aloneAt skipplus.ID
	// strayUntil is until when a host that it ranks no more is known to hold it.
	strayUntil base.Time
	// member is what the members have said of this id.
	member member
	// sightedAt is a time at which some run of it surely ran. A retirement may come long after, as from behind a cut.
	sightedAt base.Time
	// paidUntil is when its plan will have paid for the calls so far.
	paidUntil base.Time
}

// run is one boot of a leaf.
type run struct {
	boot    uint64
	counter uint32
	source  netip.AddrPort
	terms   wire.Terms
	profile string
	// located is the address for which origins can be shown its signature.
	located netip.AddrPort
	// traits are packed.
	traits string
	// described: the profile has been given. left: it has said goodbye, and power: for lack of that.
	// slow is as in the Hold that last renewed its lease, and alone as in its last.
	described, left, power, slow, alone bool
	// stranded: it has said that it hears no host, and nothing since has shown that it does.
	stranded bool
	// expelled: it has left only in that its certificate counts no longer. revoked: that is why, and not that its authority was dropped.
	expelled, revoked bool
	// proved: it has answered this host since leasedAt, when its lease began. Until then its Holds may be replays.
	proved   bool
	leasedAt base.Time
	// It was first heard at firstAt, and last at heardAt. It surely ran at ranAt or later. Its lease lasts until then.
	firstAt, heardAt, ranAt, until base.Time
	// spokeAt is ranAt as watches take it.
	spokeAt base.Time
}

type formerRun struct {
	boot           uint64
	source         netip.AddrPort
	firstAt, until base.Time
	// twin: it was heard well after the present run had been.
	twin bool
	// several: the lease is also that of a run before it, so its goodbye does not end that.
	several bool
}

// displace makes another run the present one. No lease ends sooner for that.
func (l *lease) displace(now base.Time, boot uint64) {
	displaced, back := formerRun{boot: l.boot, source: l.source, firstAt: l.firstAt, until: l.until}, l.former.boot == boot
	// The last datagram of an earlier run may have been overtaken by this one's first.
	displaced.twin = back && (l.former.twin || l.heardAt-l.former.firstAt >= straggleFor)
	returns := back && !l.former.several
	if now < l.former.until && !returns {
		displaced.until, displaced.several = max(l.until, l.former.until), true
	}
	l.former, l.strayUntil = displaced, base.LongAgo
	l.run = run{boot: boot, source: l.source, firstAt: now}
	l.ranAt, l.spokeAt, l.until = base.LongAgo, base.LongAgo, base.LongAgo
}

// entry is a lease with its check, and with what costs only time if it is junk.
type entry struct {
	lease
	check base.Check
	// own: the leaf ranks this host first.
	own bool
	// retiredAt is since when it has had no lease, and an operator's word that it will not return. Or it is never.
	retiredAt base.Time
	// awaited: a watch has been told that it does not answer, and is to have news of its next word.
	awaited bool
	// At the last sweep, some run wasLeased, the present one was with wasPresent, and it hadTwin.
	wasLeased, wasPresent, hadTwin bool
	// It was last rung at rungAt. So many rings have gone unanswered, and the last answer took roundTrip.
	rungAt, roundTrip base.Time
	rings             uint8
	// moves counts the keep-alives in a row that came from a new address.
	moves     uint8
	lostCalls lostCalls
	// tellsOwed: it may be resting, and is to be told so many times that the other site is back.
	tellsOwed uint8
}

// leasedUntil is when the last lease of any run lapses.
func (l *lease) leasedUntil() base.Time { return max(l.until, l.former.until, l.strayUntil) }

// noteRun takes in that the present run has run at a time.
func (l *lease) noteRun(at base.Time) { l.ranAt, l.sightedAt = max(l.ranAt, at), max(l.sightedAt, at) }

// seal must follow each change of the lease.
func (e *entry) seal() { e.check = base.CheckOf(e.lease) }

// table has the leases by id, and by the address that their brief datagrams come from.
type table struct {
	byID     map[skipplus.ID]*entry
	bySource map[netip.AddrPort]skipplus.ID
	// byMark has the leaf of each run's mark. One that shares it with another sends a full header after a NAT's change.
	byMark map[wire.RunMark]skipplus.ID
	// goodbyes has the leaves that have lately said one.
	goodbyes []skipplus.ID
	// size is that of byID. It holds nothing once a lease has been lost, to junk or for lack of room.
	size base.Checked[int]
	// stall is the last one, in which datagrams may have lain in the socket.
	stall base.Checked[stall]
}

type stall struct{ from, to base.Time }

func newTable() table {
	t := table{byID: map[skipplus.ID]*entry{}, bySource: map[netip.AddrPort]skipplus.ID{}}
	t.byMark = map[wire.RunMark]skipplus.ID{}
	t.size.Set(0)
	return t
}

// intact reports whether no lease has been lost since [table.forgive].
func (t *table) intact() bool { return t.size.Held() && t.size.Get() == len(t.byID) }

func (t *table) forgive() { t.size.Set(len(t.byID)) }

func (t *table) noteLoss() { t.size = base.Checked[int]{} }

// find returns nil if there is no entry, or if that was junk.
func (t *table) find(id skipplus.ID) *entry {
	e, ok := t.byID[id]
	if !ok {
		return nil
	}
	if e == nil || e.id != id || e.check != base.CheckOf(e.lease) {
		delete(t.byID, id)
		t.noteLoss()
		return nil
	}
	return e
}

// face is all of a lease that a watcher tells.
type face struct {
	boot                      uint64
	address                   netip.AddrPort
	profile                   string
	leased, described, placed bool
}

func (e *entry) face(now base.Time) face {
	return face{e.boot, e.address(), e.profile, now < e.until, e.described, e.placed()}
}

// address is not valid if a NAT hides the leaf.
func (r *run) address() netip.AddrPort {
	if r.terms.Advertised || r.direct() {
		return r.terms.Address
	}
	return netip.AddrPort{}
}

// direct reports whether no NAT lies between the leaf and this host.
func (r *run) direct() bool {
	return r.terms.Address == r.source || r.terms.OtherPort && r.terms.Address.Addr() == r.source.Addr()
}

// placed reports whether an answer may give the address, or the lack of one.
func (r *run) placed() bool { return !r.address().IsValid() || r.address() == r.located }

// twin returns where another gateway runs with this id, if one does.
func (l *lease) twin(now base.Time) netip.AddrPort {
	if l.former.twin && now < l.former.until {
		return l.former.source
	}
	return l.memberTwin()
}

// possibleTwin also has a member that may have replaced the leaf, while nothing can show whether that still runs.
func (l *lease) possibleTwin(now base.Time) netip.AddrPort {
	uncallable := !l.direct() && l.keepalive() > leaflist.UsualKeepalive
	if uncallable && l.onTime(now) && now-l.member.foundAt >= presumedAfter {
		return cmp.Or(l.twin(now), l.member.address)
	}
	return l.twin(now)
}

// add returns a new entry, or nil if there is no room.
func (t *table) add(id skipplus.ID, own bool) *entry {
	if len(t.byID) >= MaxLeases {
		t.noteLoss()
		return nil
	}
	intact := t.intact()
	e := &entry{lease: lease{id: id, paidUntil: base.LongAgo}, own: own, rungAt: base.LongAgo}
	e.until, e.former.until, e.ranAt, e.sightedAt = base.LongAgo, base.LongAgo, base.LongAgo, base.LongAgo
	e.retiredAt, e.strayUntil = base.Never, base.LongAgo
	e.member.askedAt = base.LongAgo
	e.seal()
	t.byID[id] = e
	if intact {
		t.forgive()
	}
	return e
}

// remove is for an entry that says nothing any more.
func (t *table) remove(id skipplus.ID) {
	intact := t.intact()
	if delete(t.byID, id); intact {
		t.forgive()
	}
}

// setSource notes where a leaf's datagrams now come from.
func (t *table) setSource(e *entry, source netip.AddrPort) {
	if e.source != source && t.bySource[e.source] == e.id {
		delete(t.bySource, e.source)
	}
	e.source, t.bySource[source] = source, e.id
}

// lastHeader returns that of the last datagram from an address.
func (t *table) lastHeader(source netip.AddrPort) (wire.Header, bool) {
	id, ok := t.bySource[source]
	if !ok {
		return wire.Header{}, false
	}
	e := t.find(id)
	if e == nil || e.source != source {
		return wire.Header{}, false
	}
	return wire.Header{Sender: id, Boot: e.boot, Counter: e.counter}, true
}

func (t *table) setMark(e *entry) {
	if len(t.byMark) < 2*MaxLeases {
		t.byMark[wire.MarkOf(e.boot)] = e.id
	}
}

// ticker returns the last header of the run with a mark. That at the same address comes first.
func (t *table) ticker(source netip.AddrPort, mark wire.RunMark) (wire.Header, bool) {
	for _, id := range [...]skipplus.ID{t.bySource[source], t.byMark[mark]} {
		if e := t.find(id); e != nil && e.boot != 0 && wire.MarkOf(e.boot) == mark {
			return wire.Header{Sender: id, Boot: e.boot, Counter: e.counter}, true
		}
	}
	return wire.Header{}, false
}

// justLeft returns, in order, the leaves of a range whose goodbye may have missed a host that still has their lease.
func (t *table) justLeft(now base.Time, ids skipplus.Range) (left []skipplus.ID) {
	for _, id := range t.goodbyes {
		if e := t.byID[id]; ids.Contains(id) && e != nil && e.justLeft(now) {
			left = append(left, id)
		}
	}
	slices.Sort(left)
	return slices.Compact(left)
}

func (r *run) justLeft(now base.Time) bool {
	return r.left && now-r.until < cmp.Or(r.keepalive(), safety.LongestKeepalive)+safety.SlowGrace
}

func (t *table) noteGoodbye(id skipplus.ID) {
	if len(t.goodbyes) < MaxLeases {
		t.goodbyes = append(t.goodbyes, id)
	}
}

func (t *table) noteStall(now, late base.Time) { t.stall.Set(stall{now - late, now}) }

// justWoke reports whether a datagram that is read now may have lain in the socket for longer than a renewal lasts.
func (t *table) justWoke(now base.Time) bool {
	last := t.stall.Get()
	return t.stall.Held() && last.to-last.from >= safety.Grace && now-last.to < base.LateWake
}

// sentAfter returns a time after which a datagram that is read now was sent.
func (t *table) sentAfter(now base.Time) base.Time {
	last := t.stall.Get()
	if t.stall.Held() && now-last.to < base.Soon {
		now = last.from
	}
	return now - safety.LongestRoundTrip
}

// audit drops junk, and the leases that have lapsed if the table is nearly full.
func (t *table) audit(now base.Time, isOwn func(skipplus.ID) bool) {
	for id := range t.byID {
		if e := t.find(id); e != nil {
			e.own = isOwn(id)
		}
	}
	t.goodbyes = t.justLeft(now, skipplus.WholeLine)
	if len(t.byID) > MaxLeases/8*7 {
		t.dropLapsed(now)
	}
	maps.DeleteFunc(t.byMark, func(mark wire.RunMark, id skipplus.ID) bool {
		e := t.byID[id]
		return e == nil || wire.MarkOf(e.boot) != mark
	})
	maps.DeleteFunc(t.bySource, func(source netip.AddrPort, id skipplus.ID) bool {
		e := t.byID[id]
		return e == nil || e.source != source
	})
}

func (t *table) dropLapsed(now base.Time) {
	intact := t.intact()
	maps.DeleteFunc(t.byID, func(_ skipplus.ID, e *entry) bool {
		return e.leasedUntil() <= now && e.aloneAt == 0
	})
	if intact {
		t.forgive()
	}
}
