package ledger

import (
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxUnpacked entries wait for the disk as they are, and those before them in up to maxPackedBytes. Beyond that there is a gap.
	maxUnpacked, maxPackedBytes = 1 << 13, 8 << 20
	// entriesAtOnce are packed or restated at a time.
	entriesAtOnce = 1 << 12
)

// chronicle holds the entries of the history until they are stored.
type chronicle struct {
	ranges []skipplus.Range
	ids    rangeSet
	// unsaved come after those that are packed.
	packed      []packedEntries
	packedBytes int
	unsaved     []Entry
	// marking says that new downs are marked: all of them, or those of markedLeaves if that is set.
	marking      bool
	markedLeaves watch.IDSet
	// droppedAt is when the first entry was dropped for want of room, or zero.
	droppedAt instant
	// astray: members may have changed with no entry to say so, as by a merge, or have only now been vouched for.
	astray bool
	// passedOver has those whose outages have ended while the inventory lacked them, with the earliest start.
	passedOver map[skipplus.ID]instant
	// undecided are the suspects whose long silence has ended before its verdict.
	undecided hull
}

// Chronicle has the ledger make an entry for each event in some ranges. The caller must [Ledger.TakeEntries].
func (l *Ledger) Chronicle(ranges []skipplus.Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chronicle.ranges, l.chronicle.ids, l.chronicle.astray = ranges, unionOf(ranges), true
}

// Chronicled reports whether there are such ranges.
func (l *Ledger) Chronicled() bool { return len(l.ChronicledRanges()) > 0 }

func (l *Ledger) chronicles(id skipplus.ID) bool { return l.chronicle.ids.has(id) && l.inventoried(id) }

func (c *chronicle) add(e Entry, now instant) {
	if c.droppedAt != 0 {
		return
	}
	if c.packedBytes >= maxPackedBytes {
		c.droppedAt = now
		return
	}
	if len(c.unsaved) >= maxUnpacked {
		oldest := pack(c.unsaved[:entriesAtOnce])
		c.packed, c.packedBytes = append(c.packed, oldest), c.packedBytes+len(oldest)
		c.unsaved = slices.Delete(c.unsaved, 0, entriesAtOnce)
	}
	if c.marking && e.Kind == KindDown && (c.markedLeaves == nil || hasSome(c.markedLeaves, e.IDs)) {
		e.Partitioned = true
	}
	c.unsaved = append(c.unsaved, e)
}

func (c *chronicle) unpackOldest() []Entry {
	oldest := c.packed[0]
	c.packed, c.packedBytes = slices.Delete(c.packed, 0, 1), c.packedBytes-len(oldest)
	return oldest.unpack()
}

// markDowns gives the outages that are added until the end the mark of the event that has brought them, which other watches may not have yet.
func (c *chronicle) markDowns(leaves watch.IDSet) (end func()) {
	c.marking, c.markedLeaves = true, leaves
	return func() { c.marking, c.markedLeaves = false, nil }
}

// enterDown is for a gateway that has just been darkened. MissedAt is when it was first tried in vain, or zero.
// The verdict on a silent one is witnessed, but not its death. That followed the last probe that it answered.
func (l *Ledger) enterDown(m *member, missedAt, now instant) {
	if !l.chronicles(m.ID) {
		return
	}
	e := l.entryOf(KindDown, m, now)
	if m.witnessed && m.cause == silent {
		e.After = l.clock.between(max(m.aliveAt, missedAt.add(-base.AdjacentEvery)), now).After
	}
	l.chronicle.add(e, now)
}

func (l *Ledger) enter(kind Kind, m *member, now instant) {
	if l.chronicles(m.ID) {
		l.chronicle.add(l.entryOf(kind, m, now), now)
	}
}

func (l *Ledger) entryOf(kind Kind, m *member, now instant) Entry {
	h := l.clock.history(m)
	return Entry{
		Kind: kind, Noted: l.clock.time(now), IDs: skipplus.Only(m.ID), Address: m.Address, Run: m.run, Profile: m.profile.Bytes(),
		Reason: h.Reason, Date: h.Date, RetiredAt: h.RetiredAt, Partitioned: l.marks(skipplus.Only(m.ID)),
		Outage: m.outage(),
	}
}

// ProfileOf returns the last that is known of a gateway.
func (l *Ledger) ProfileOf(id skipplus.ID) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i, found := l.search(id); found {
		return l.members[i].profile.Bytes()
	}
	return nil
}

// Told is what the entries so far add up to: the state of each gateway that they leave dark or retired.
type Told map[skipplus.ID]toldState

type toldState struct {
	run     uint32
	retired bool
	outage  OutageID
}

func (s toldState) is(run uint32, retired bool) bool { return s.run == run && s.retired == retired }

// Add takes in the next entry.
func (t Told) Add(e *Entry) {
	switch e.Kind {
	case KindUp, KindUnlisted:
		delete(t, e.IDs.From)
	case KindDown, KindRetired, KindUnretired:
		t[e.IDs.From] = toldState{e.Run, e.Kind == KindRetired, e.Outage}
	case KindGap:
	}
}

// addNew takes in entries that are yet to be stored, and has each name the outage that the history has open.
func (t Told) addNew(entries []Entry) {
	for i := range entries {
		e := &entries[i]
		was, has := t[e.IDs.From]
		ends := e.Kind == KindUp || e.Kind == KindUnlisted || e.Kind == KindRetired
		// A ledger that has lost its file knows the gateway only by its id.
		goesOn := e.Kind == KindDown && e.Run == 0 && !was.retired
		switch {
		case was.outage.Known && (ends || goesOn):
			e.Outage = was.outage
		case e.Kind == KindUp && !has && !e.Outage.Known:
			e.Outage = noOutage
		}
		// A reader takes a witnessed down for that of a gateway which it has as running. After a restore, that may not be so.
		e.Restated = e.Restated || e.Kind == KindDown && e.Witnessed && has
		t.Add(e)
	}
}

// where returns, in order, the ids that pass a test.
func (t Told) where(test func(skipplus.ID) bool) (ids []skipplus.ID) {
	for id := range t {
		if test(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// TakeEntries returns the entries that have been made since the last call, in order, and adds them to told.
// With check, or if any are missing, it also restates each gateway that told has wrong, once a watch vouches for it:
// until then the ledger may be the one that is wrong, as after a restore. More says that it is to be called again, with check.
func (l *Ledger) TakeEntries(told Told, check bool, t time.Time) (entries []Entry, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c, now := &l.chronicle, instantOf(t)
	if len(c.packed) > 0 {
		entries = c.unpackOldest()
		told.addNew(entries)
		return entries, true
	}
	l.enterUndecided(now)
	check = check || c.astray || c.droppedAt != 0
	if check {
		l.recall(told, now)
		l.enterPassedOver(now)
	}
	if len(c.packed) > 0 { // Those have just made as many.
		return nil, true
	}
	if entries = c.unsaved; c.droppedAt != 0 {
		entries = append(entries, l.gapOf(Unrecorded, skipplus.WholeLine, c.droppedAt, now))
	}
	c.unsaved, c.droppedAt, c.astray = nil, 0, false
	told.addNew(entries)
	if !check {
		return entries, false
	}
	l.recallReturns(told)
	for kind, m := range l.corrections(told, now) {
		if len(entries) >= entriesAtOnce {
			return entries, true
		}
		entries = append(entries, l.restate(kind, m, told[m.ID], now))
		told.addNew(entries[len(entries)-1:])
	}
	return entries, false
}

// restate returns the entry that corrects what was told of a member, and sees to it that its next outage has another id.
func (l *Ledger) restate(kind Kind, m *member, was toldState, now instant) Entry {
	if kind == KindDown && was.retired && was.outage == m.nextOutage() {
		l.renameOutage(m, register.DateOf(l.register.Get(m.ID)))
	}
	e := l.entryOf(kind, m, now)
	e.Restated = true
	if kind == KindUp || kind == KindUnlisted {
		e.Outage = was.outage
	}
	if kind == KindUp {
		l.endOutage(m, e.Outage)
	}
	if kind == KindUnlisted && m.phase == dark {
		l.renameOutage(m, 0)
	}
	return e
}

// recall enters as dark those of which only the history knows, as after the loss of the outage file. Otherwise nothing could end their outages.
func (l *Ledger) recall(told Told, now instant) {
	vouched := l.vouched()
	lost := told.where(func(id skipplus.ID) bool {
		_, found := l.search(id)
		return !found && l.chronicles(id) && vouched.has(id)
	})
	l.expect(lost[:min(len(lost), max(maxMembers-len(l.members), 0))], now)
}

// corrections yields the entries that told lacks. One that is no longer chronicled would otherwise stay dark for good.
func (l *Ledger) corrections(told Told, now instant) iter.Seq2[Kind, *member] {
	return func(yield func(Kind, *member) bool) {
		for _, id := range told.where(func(id skipplus.ID) bool { return !l.chronicles(id) }) {
			m := &member{Pointer: wire.Pointer{ID: id}, phase: dark, cause: silent, at: now}
			if i, found := l.search(id); found {
				m = l.members[i]
			}
			if !yield(KindUnlisted, m) {
				return
			}
		}
		vouched := l.vouched()
		for _, m := range l.members {
			if kind, wrong := correction(m, told); wrong && l.chronicles(m.ID) && vouched.has(m.ID) && !yield(kind, m) {
				return
			}
		}
	}
}

// correction returns the kind of entry that would state a member as it is, and whether told has it otherwise.
func correction(m *member, told Told) (kind Kind, wrong bool) {
	was, wasDark := told[m.ID]
	switch {
	case m.living():
		return KindUp, wasDark
	case m.phase == retired:
		return KindRetired, !was.is(m.run, true)
	}
	return KindDown, !wasDark || !was.is(m.run, false)
}
