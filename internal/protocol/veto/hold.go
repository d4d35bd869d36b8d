package veto

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// retellAfter is how much later a word must end to be passed on again. Each is kept that much longer.
	retellAfter = 2 * safety.VetoEvery
	// sameMoment is how long after the date of a hold its block may have begun.
	sameMoment = safety.VetoEvery
	maxHolds   = 8
	// It takes the word of twoWitnesses for a hold to spread.
	twoWitnesses = 2
	// From loneHops on, the count of hops marks the word of a single witness. Release 0.6.1 does not pass that on.
	loneHops = maxHops + 1
)

// hold is word that a block may have begun at one time, and that its proof may take until another.
// Until then a block looks just like a power cut, so losses wait. A hold names nobody, since nobody knows whom a block hides.
type hold struct {
	began, until base.Time
	// brief: it began among quick links, or in a storm that is already under way. It gets no time to spare.
	brief bool
}

func (h hold) takes() base.Time { return h.until - h.began }

// extended reports whether it runs past the deadline, which only news allows, by more than rounding explains.
func (h hold) extended() bool { return h.takes() > safety.HoldDeadline+leastGrace }

// allows is how long after its own first missed try a loss waits. Only those of the hold's own moment wait past the deadline.
// One that was missed before its date may have been so by a lead, which does not count.
func (h hold) allows(missedAt, moment, lead base.Time) base.Time {
	if lead = min(lead, h.began-missedAt); lead > 0 && !h.brief {
		return lead + h.allows(missedAt+lead, moment, 0)
	}
	if h.brief || (missedAt-h.began).Abs() >= moment {
		return min(h.takes(), safety.HoldDeadline)
	}
	allowed := max(h.takes(), h.until-missedAt) // the witness may have missed its first a little later
	if h.extended() {
		return allowed
	}
	return min(allowed, safety.HoldDeadline)
}

// covers reports whether another hold adds nothing to this one, given so much slack in its length and in its end.
func (h hold) covers(other hold, shorter, sooner base.Time) bool {
	if h.brief && !other.brief || other.extended() && (h.began-other.began).Abs() >= safety.VetoEvery {
		return false
	}
	return h.takes() >= other.takes()-shorter && h.until >= other.until-sooner
}

// outlasts is covers with no slack. keepsAllOf also asks that no loss is spared which the other would keep.
func (h hold) outlasts(other hold) bool   { return h.covers(other, 0, 0) }
func (h hold) keepsAllOf(other hold) bool { return h.outlasts(other) && h.began >= other.began }

func (h hold) apartFrom(other hold) base.Time {
	return (h.began - other.began).Abs() + (h.until - other.until).Abs()
}

// holdList keeps holds apart, or the longest would go on for as long as any other is renewed.
type holdList []hold

// add drops those that have lapsed or are outdone. A full list merges two, and loses none.
func (all *holdList) add(h hold, now base.Time, outdoes func(a, b hold) bool) {
	if slices.ContainsFunc(*all, func(old hold) bool { return outdoes(old, h) }) {
		return
	}
	*all = slices.DeleteFunc(*all, func(old hold) bool { return old.until+retellAfter <= now || outdoes(h, old) })
	if *all = append(*all, h); len(*all) > maxHolds {
		all.mergeNearest(now)
	}
}

// mergeNearest makes one of the two nearest that are both extended, or both not. Any other pair would extend a moment that has no news.
func (all *holdList) mergeNearest(now base.Time) {
	list, kept, gone, least := *all, 0, 1, base.Never
	for i, h := range list {
		for j, other := range list[:i] {
			if apart := h.apartFrom(other); h.extended() == other.extended() && apart < least {
				kept, gone, least = j, i, apart
			}
		}
	}
	a, b := list[kept], list[gone]
	both := hold{began: max(a.began, b.began), until: max(a.until, b.until), brief: a.brief && b.brief}
	if !a.extended() {
		both.until = min(both.began+max(a.takes(), b.takes()), now+safety.LongestVeto)
	}
	list[kept] = both
	*all = slices.Delete(list, gone, gone+1)
}

func (all *holdList) audit(now base.Time) {
	*all = append(holdList(nil), slices.DeleteFunc(*all, func(h hold) bool {
		return h.until+retellAfter <= now || h.until > now+safety.LongestVeto || h.began > now
	})...)
}

// toldHolds are those that the neighbors know. They ride on each Sync, so they are kept fewer than those that stand.
type toldHolds struct {
	holds holdList
	// newest is the latest date of any.
	newest base.Time
}

// covers reports whether a hold adds too little to be told as well.
func (told *toldHolds) covers(h hold) bool {
	return h.began <= told.newest+sameMoment && slices.ContainsFunc(told.holds, func(old hold) bool { return old.covers(h, leastGrace, retellAfter) })
}

func (told *toldHolds) audit(now base.Time) {
	told.newest = min(told.newest, now)
	told.holds.audit(now)
}

// extension is a gateway's word of an extended hold.
type extension struct {
	hold
	by skipplus.ID
}

// Holds are those that are known here.
type Holds struct {
	*Leases
	// standing are those that have come or begun here. Some were passed on, and some offered on the word of one witness.
	standing        holdList
	passed, offered toldHolds
	// witnesses are the last gateways to have told of one, and when each word ends. extensions are the last words of an extended one.
	witnesses  base.Notices
	extensions []extension
	// heldSince is when the last spell began in which one or another has stood.
	heldSince base.Time
	// vagueness is how much further apart than usual gateways may date one block, among poor links.
	vagueness base.Time
	// lead is how much sooner than all others the first losses may be missed, in bad weather.
	lead base.Time
	// lone is the last to end of those that were offered, on the word of loneWitness.
	lone        hold
	loneWitness skipplus.ID
}

// stand has a hold apply here. It lasts longer among poor links, where the next word is seconds on its way.
func (v *Holds) stand(h hold) {
	trip := v.meanTrip()
	v.vagueness = safety.Stretch(safety.SameBlock, trip)
	if v.lead = 0; v.inWeather() {
		v.lead = v.vagueness
	}
	until := h.until + safety.Stretch(h.takes(), trip)
	if trip < safety.UsualRoundTrip && v.inStorm(h.began) {
		until = min(until, max(h.until, h.began+safety.HoldDeadline)) // the promises give more time only beyond that round trip
	}
	if !h.brief {
		h.until = min(until, v.Self.Now+safety.LongestVeto)
	}
	if !v.anyStands() {
		v.heldSince = v.Self.Now
	}
	v.standing.add(h, v.Self.Now, hold.keepsAllOf)
}

func (v *Holds) anyStands() bool {
	return slices.ContainsFunc(v.standing, func(h hold) bool { return v.Self.Now <= h.until+retellAfter })
}

// inStorm reports whether a loss has followed others by seconds. After a calm, the far end of a pair may be missed long after those behind it.
// But by now all neighbors around here are being watched.
func (v *Holds) inStorm(missedAt base.Time) bool {
	before := missedAt - safety.SameBlock
	all, _ := v.lossesSince(missedAt - safety.LongestVeto)
	recent, _ := v.lossesSince(before)
	return all-recent >= wallCrossings || v.anyStands() && v.heldSince < before
}

// keeps reports whether a loss still waits, if it is given some more time.
// One that has echoed directly since a block began is on this side of it.
func (v *Holds) keeps(l *lease, more, now base.Time) bool {
	return slices.ContainsFunc(v.standing, func(h hold) bool {
		mayHide := l.onThisSideAt <= h.began+sameMoment+v.vagueness
		since := l.missedAt
		if h.brief {
			since = min(since, l.triedSince)
		}
		return mayHide && now <= h.until+retellAfter && now-since <= h.allows(since, safety.SameBlock+v.vagueness, v.lead)+more
	})
}

// witness notes a gateway's word, and reports whether another's word of the same kind stands beside it.
func (v *Holds) witness(id skipplus.ID, h hold, now base.Time) bool {
	if h.extended() {
		return v.extender(id, h, now)
	}
	v.witnesses.Keep(now, now+safety.LongestVeto)
	v.witnesses.Renew(id, h.until, twoWitnesses)
	return len(v.witnesses) >= twoWitnesses
}

// extender is witness for an extended hold. That keeps only the losses of one moment, so a word about any other does not bear it out.
// Each may date the block early or late.
func (v *Holds) extender(id skipplus.ID, h hold, now base.Time) bool {
	alike := func(e extension) bool { return (e.began - h.began).Abs() < 2*(safety.SameBlock+v.vagueness) }
	word := extension{h, id}
	if i := slices.IndexFunc(v.extensions, func(e extension) bool { return e.by == id && alike(e) }); i >= 0 {
		word.until = max(word.until, v.extensions[i].until)
		v.extensions = slices.Delete(v.extensions, i, i+1)
	}
	v.auditExtensions(now)
	seconded := slices.ContainsFunc(v.extensions, func(e extension) bool { return e.by != id && alike(e) })
	v.extensions = append(v.extensions[max(len(v.extensions)+1-maxHolds, 0):], word)
	return seconded
}

func (v *Holds) auditExtensions(now base.Time) {
	v.extensions = append([]extension(nil), slices.DeleteFunc(v.extensions, func(e extension) bool {
		return e.until <= now || e.until > now+safety.LongestVeto
	})...)
}

func (v *Holds) auditHolds(now base.Time) {
	v.heldSince = min(v.heldSince, now)
	v.standing.audit(now)
	v.passed.audit(now)
	v.offered.audit(now)
	if v.lone.until > now+safety.LongestVeto {
		v.lone = hold{}
	}
	v.witnesses.Keep(now, now+safety.LongestVeto)
	v.auditExtensions(now)
}

// Held reports whether a lost neighbor waits for word that may still be on its way across a block.
func (v *Holds) Held(id skipplus.ID) bool {
	if len(v.standing) == 0 || v.healing() {
		return false
	}
	l := v.find(id)
	if l == nil {
		return false
	}
	if v.keeps(l, 0, v.Self.Now) {
		return true
	}
	// Each renewal comes late over a narrow link, and on the small side few can bring it.
	if !v.Pacer.Slowed() || !v.keeps(l, retellAfter, v.Self.Now) {
		return false
	}
	return v.MissesMost() || v.CutOff()
}

// onHold takes in another gateway's word. Beyond its first hops, only those whom it concerns pass it on.
func (v *Holds) onHold(m *wire.Tie, from skipplus.ID, hearsAcross bool, concerns func(began base.Time) bool) {
	if m.Lasts == 0 {
		return
	}
	now := v.Self.Now
	until := now + min(m.Lasts.Duration(), safety.LongestVeto)
	h := hold{max(now-m.Age(), until-safety.LongestProof), until, m.Brief}
	if m.Hops >= loneHops {
		if hearsAcross && !h.extended() {
			v.witness(v.Self.ID, h, now)
		}
		v.takeLoneHold(h, m.Way.ID, from)
		return
	}
	v.stand(h)
	v.witness(from, h, now)
	if m.Hops >= maxHops {
		return
	}
	if m.Hops <= nearHops || concerns(h.began) {
		v.tellHold(h, h.word(m.Hops+1, now), from, &v.passed)
	}
}

// takeLoneHold keeps the hold of a single witness. That goes two hops, and spreads only from where it meets another's.
// So one false alarm cannot hold a fleet.
func (v *Holds) takeLoneHold(h hold, witness, from skipplus.ID) {
	now := v.Self.Now
	v.stand(h)
	switch {
	case v.witness(witness, h, now):
		v.tellHold(h, h.word(nearHops, now), from, &v.passed)
	case witness == from:
		if h.until > v.lone.until {
			v.lone, v.loneWitness = h, witness
		}
		word := h.word(loneHops, now)
		word.Way.ID = witness
		v.tellHold(h, word, from, &v.offered)
	}
}

// tellHold tells the neighbors, unless they have been told as much.
func (v *Holds) tellHold(h hold, word wire.Tie, from skipplus.ID, told *toldHolds) {
	now := v.Self.Now
	told.audit(now)
	if told.covers(h) || len(told.holds) >= maxHolds {
		return
	}
	first := !slices.ContainsFunc(told.holds, func(old hold) bool { return old.until >= now })
	v.tellTie(word, from, first)
	told.newest = max(told.newest, h.began)
	told.holds.add(h, now, hold.outlasts)
}

func (h hold) word(hops uint8, now base.Time) wire.Tie {
	return wire.Tie{Awaited: true, Brief: h.brief, Hops: hops, Lasts: wire.SpanOf(h.until - now), AgeTenths: tenths(now - h.began)}
}

// repeatHolds adds those that were told to the Sync that is under way. A full link sends little else, and may be the only one that has them.
func (v *Holds) repeatHolds() {
	repeat := func(h hold, hops uint8, witness skipplus.ID) {
		if h.until-v.Self.Now > leastGrace && h.began <= v.Self.Now {
			word := h.word(hops, v.Self.Now)
			word.Lasts-- // rounded down, or it would grow as it goes round
			word.Way.ID = witness
			v.Port.Put(&word)
		}
	}
	for _, h := range v.passed.holds {
		repeat(h, nearHops+1, 0)
	}
	if !v.passed.covers(v.lone) {
		repeat(v.lone, loneHops, v.loneWitness)
	}
}
