package veto

import (
	"cmp"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxInquests is for each default budget.
	maxInquests = 24
	// askEvery is the time between two questions about one gateway.
	askEvery = 2 * reviewEvery
)

// Inquests let the dead be denied while a tie stands.
type Inquests struct {
	*Ties
	inquests []inquest
	proved   []pair
	// spoken have lately answered one, and get no other.
	spoken base.Notices
}

// inquest tells a gateway that has died from one that a tie hides. Each way tries it, and has two others do so that lie on either side of the block.
// The tries go on while anybody asks, since it may come back on either side.
type inquest struct {
	wire.Pointer
	// Another last asked about it at askedAt, and this gateway at passedAt.
	askedAt, passedAt base.Time
	// It has missed so many tries from here, of which the last left at triedAt.
	tries   uint8
	triedAt base.Time
	// endsAt is when each of the two last said that it gets no answer.
	ends   [2]netip.AddrPort
	endsAt [2]base.Time
	// silent has the other ways that get none on any side, and when each last said so.
	silent base.Notices
}

func (v *Inquests) findInquest(id skipplus.ID) *inquest {
	if i := slices.IndexFunc(v.inquests, func(q inquest) bool { return q.ID == id }); i >= 0 {
		return &v.inquests[i]
	}
	return nil
}

// openInquest returns nil if there is no room, or the id is being tried at another address.
func (v *Inquests) openInquest(subject wire.Pointer) *inquest {
	if v.findInquest(subject.ID) == nil && subject.ID != v.Self.ID && !v.spoken.Has(subject.ID) && v.makeRoomForInquest() {
		never := base.LongAgo
		v.inquests = append(v.inquests, inquest{Pointer: subject, askedAt: never, passedAt: never, triedAt: never, endsAt: [2]base.Time{never, never}})
	}
	if q := v.findInquest(subject.ID); q != nil && q.Pointer == subject {
		return q
	}
	return nil
}

// makeRoomForInquest ends one that nobody waits for, if the table is full. It reports whether there is room.
func (v *Inquests) makeRoomForInquest() bool {
	most := maxInquests * v.pairsAfforded()
	if len(v.inquests) >= most {
		idlest := slices.MinFunc(v.inquests, func(a, b inquest) int { return cmp.Compare(a.wantedAt(), b.wantedAt()) })
		if v.Self.Now-idlest.wantedAt() > 2*askEvery {
			v.dropInquest(idlest.ID)
		}
	}
	return len(v.inquests) < most
}

func (q *inquest) wantedAt() base.Time { return max(q.askedAt, q.passedAt) }

// Inquire asks the ways about a lost gateway. It may be called as often as the answer is wanted.
func (v *Inquests) Inquire(subject wire.Pointer) {
	if q := v.openInquest(subject); q != nil {
		if v.isWay() {
			q.askedAt = v.Self.Now
		}
		v.passInquest(q, 0)
	}
}

// RulesOut is Inquire and Unreached for a bridge, which can take neither side's word.
func (v *Inquests) RulesOut(subject wire.Pointer) bool {
	if !v.TiedBefore(v.Self.Now - safety.InquestAfter) {
		return false
	}
	v.Inquire(subject)
	return v.Unreached(subject.ID)
}

// Unreached reports whether every other way has just said that a gateway answers on none of its sides.
func (v *Inquests) Unreached(id skipplus.ID) bool {
	q := v.findInquest(id)
	if q == nil || len(v.across) == 0 || !v.Tied() {
		return false
	}
	silent := v.silentWays(q)
	return len(silent) > 0 && !slices.ContainsFunc(v.across, func(w way) bool {
		return w.ID != id && !slices.ContainsFunc(silent, func(named wire.Named) bool { return named.ID == w.ID })
	})
}

// silentWays dates the findings that are new enough.
func (v *Inquests) silentWays(q *inquest) (silent []wire.Named) {
	note := func(id skipplus.ID, at base.Time) {
		if ago := v.Self.Now - at; ago >= 0 && ago < safety.FindingLasts {
			silent = append(silent, wire.Named{ID: id, Ago: wire.SpanOf(ago)})
		}
	}
	for id, at := range q.silent.All() {
		note(id, at)
	}
	switch {
	case !v.triedInVain(q):
	case v.hasEnds():
		note(v.Self.ID, min(q.endsAt[0], q.endsAt[1]))
	case len(silent) > 0:
		note(v.Self.ID, v.Self.Now-silent[0].Ago.Duration()) // it has only passed on another way's word, so that one speaks for the far side
	}
	return silent
}

func (v *Inquests) triedInVain(q *inquest) bool {
	return q.tries > safety.InquestTries && (v.Self.Now-q.triedAt).Abs() < safety.FindingLasts
}

func (v *Inquests) passInquest(q *inquest, hops uint8) {
	if hops >= wayHops || (v.Self.Now-q.passedAt).Abs() < askEvery {
		return
	}
	q.passedAt = v.Self.Now
	v.chooseEnds(q)
	v.tellWays(&wire.Inquest{Subject: q.Pointer, Hops: hops + 1}, &wire.Inquest{Subject: q.Pointer, Hops: wayHops}, q.ends)
}

// OnInquest takes in a question, or the answer of one whose own tries have all failed.
func (v *Inquests) OnInquest(from *session.Sender, m *wire.Inquest) {
	if m.Runs {
		v.EndInquest(m.Subject.ID)
		return
	}
	q := v.openInquest(m.Subject)
	switch {
	case !m.Answer && (v.spoken.Has(m.Subject.ID) || m.Subject.ID == v.Self.ID):
		v.Pacer.Post(pacer.Notices, from.Address, &wire.Inquest{Subject: m.Subject, Runs: true})
	case q == nil:
	case m.Answer:
		v.takeFindings(q, from.Address, v.transit(from.ID), m.Silent)
	case !v.full():
		q.askedAt = v.Self.Now
		if v.passInquest(q, m.Hops); v.triedInVain(q) {
			v.Pacer.Post(pacer.Notices, from.Address, &wire.Inquest{Subject: q.Pointer, Answer: true, Silent: v.silentWays(q)})
		}
	}
}

func (v *Inquests) takeFindings(q *inquest, from netip.AddrPort, transit base.Time, silent []wire.Named) {
	if i := slices.Index(q.ends[:], from); i >= 0 {
		q.endsAt[i] = v.Self.Now - transit
	}
	for _, named := range silent {
		if named.ID != v.Self.ID {
			q.silent.Renew(named.ID, v.Self.Now-transit-named.Ago.Duration(), 2*maxWays)
		}
	}
}

// reviewInquests sends the tries that are due. One counts only if this gateway's link works, and has room.
func (v *Inquests) reviewInquests() {
	now := v.Self.Now
	v.dropLapsedPairs()
	v.spoken.Keep(now-safety.VetoLasts, now)
	v.inquests = slices.DeleteFunc(v.inquests, func(q inquest) bool { return (now - q.wantedAt()).Abs() > 2*safety.LongestVeto })
	for i := range v.inquests {
		q, gap := &v.inquests[i], safety.InquestGap
		if q.tries > safety.InquestTries {
			gap = roundGap
		}
		if q.askedAt == base.LongAgo || v.full() || !v.Pacer.MaySend(min(q.triedAt, now)+gap, pacer.Echoes) {
			continue
		}
		if q.triedAt = now; v.Detector.Own.LinkWorkedSince(now - safety.LongestSilence) {
			q.tries = min(q.tries, safety.InquestTries) + 1
		} else if len(v.Table.Neighbors) > 0 {
			v.Detector.Probe(v.Table.Quickest())
		}
		v.sendDirectly(q.Address, &wire.Query{To: q.Pointer, Subject: q.ID, Way: wire.Last})
		v.Self.RepairBy(now + gap)
	}
}

// EndInquest follows any word from a gateway. Those who cannot reach it go on asking, and the tries of each new inquest would fill a way's budget.
// So a way opens none into a gateway whose word it has just carried.
func (v *Inquests) EndInquest(id skipplus.ID) {
	if v.findInquest(id) != nil || v.isWay() {
		v.spoken.Renew(id, v.Self.Now, maxLeases)
		v.dropInquest(id)
	}
}

func (v *Inquests) dropInquest(id skipplus.ID) {
	v.inquests = slices.DeleteFunc(v.inquests, func(q inquest) bool { return q.ID == id })
}
