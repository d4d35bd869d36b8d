package leaflist

import (
	"cmp"
	"encoding/binary"
	"iter"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Each host has a register of its sleepers, so that it can call them after it has lost its disk.
// Only a few of its neighbors have a copy, in memory: behind NAT, a storm changes thousands of entries.

const (
	sleeperTopic wire.Topic = 10
	// sleeperCopies is how many neighbors do.
	sleeperCopies = 3
	// copyLasts outlasts the host's silence. By then all its leaves have noticed that.
	copyLasts = safety.LongestKeepalive + safety.Grace
	bootBytes = 8
)

// Sleeper is a leaf that would be slow to notice its host's restart, since its keep-alive is long.
type Sleeper struct {
	ID     skipplus.ID
	Boot   uint64
	Source netip.AddrPort
}

func (s Sleeper) note() wire.Note {
	note, _ := s.Source.AppendBinary(binary.BigEndian.AppendUint64(nil, s.Boot)) // it never fails
	return wire.Note(note)
}

func parseSleeper(e register.Entry) (s Sleeper, ok bool) {
	note := []byte(e.Note)
	if len(note) < bootBytes || s.Source.UnmarshalBinary(note[bootBytes:]) != nil {
		return s, false
	}
	s.ID, s.Boot = e.Key, binary.BigEndian.Uint64(note)
	return s, base.Usable(s.Source) && s.Source.Addr().Zone() == ""
}

// sleepers is one host's register, or a copy of it.
type sleepers struct {
	host skipplus.ID
	register.Register
	usedAt base.Time
}

// sleepersOf returns nil if there is none. What junk has made up has no parts.
func (l *List) sleepersOf(host skipplus.ID) *sleepers {
	for i := range l.sleepers {
		if s := &l.sleepers[i]; s.host == host && s.Parts == l.parts {
			return s
		}
	}
	return nil
}

// useSleepers makes one if need be.
func (l *List) useSleepers(host skipplus.ID) *sleepers {
	if l.sleepersOf(host) == nil {
		admits := func(e register.Entry) bool {
			_, ok := parseSleeper(e)
			return ok || !stands(e) && e.Note == ""
		}
		config := register.Config{Topic: sleeperTopic, Admits: admits, Private: true}
		l.sleepers = append(l.sleepers, sleepers{host: host, Register: register.New(l.parts, config, register.Table{})})
	}
	s := l.sleepersOf(host)
	s.usedAt = l.parts.Self.Now
	return s
}

// Sleepers yields this host's own, in order. They may be those of an earlier run.
func (l *List) Sleepers() iter.Seq[Sleeper] {
	return func(yield func(Sleeper) bool) {
		own := l.sleepersOf(l.parts.Self.ID)
		if own == nil {
			return
		}
		for e := range own.Table().All() {
			if s, ok := parseSleeper(e); ok && stands(e) && !yield(s) {
				return
			}
		}
	}
}

// ShareSleepers enters those that have a lease, which must be in order, and withdraws any other that is not awaited.
// It then has the register compared with its copies.
func (l *List) ShareSleepers(leased []Sleeper, awaited func(skipplus.ID) bool) {
	own := l.useSleepers(l.parts.Self.ID)
	var entries []register.Entry
	for _, s := range leased {
		if old, note := own.Table().Get(s.ID), s.note(); !stands(old) || old.Note != note {
			entries = append(entries, successor(old, note))
		}
	}
	for e := range own.Table().All() {
		_, has := slices.BinarySearchFunc(leased, e.Key, func(s Sleeper, id skipplus.ID) int { return cmp.Compare(s.ID, id) })
		if stands(e) && !has && !awaited(e.Key) {
			entries = append(entries, register.Entry{Key: e.Key, Version: e.Version + 1})
		}
	}
	own.Write(entries...)
	summary := own.Table().Summary()
	digest := wire.Digest{Topic: sleeperTopic, Sum: summary.Sum, Weight: summary.Weight, Bulk: true}
	for _, keeper := range l.keepers() {
		l.parts.Pacer.Post(pacer.Notices, keeper.Address, &digest)
	}
}

// keepers returns the neighbors that are to have the copies. They go by ids alone, so that a new run picks the same.
func (l *List) keepers() (chosen []wire.Pointer) {
	for _, n := range l.parts.Overlay.Neighbors {
		if n.Confirmed() && !Older(n) && !hostid.Valid(n.ID) {
			chosen = append(chosen, n.Pointer)
		}
	}
	rank := func(p wire.Pointer) uint32 { return base.Fingerprint(wire.Pointer{ID: p.ID ^ l.parts.Self.ID}) }
	slices.SortStableFunc(chosen, func(a, b wire.Pointer) int { return cmp.Compare(rank(a), rank(b)) })
	return chosen[:min(len(chosen), sleeperCopies)]
}

// hearSleepers takes a message to be about the register of whichever of the two is the host.
func (l *List) hearSleepers(from *session.Sender, message wire.Message) {
	host := l.parts.Self.ID
	if !hostid.Valid(host) {
		host = from.ID
	}
	s := l.sleepersOf(host)
	if m, is := message.(*wire.Digest); is && m.Topic == sleeperTopic && m.Weight > 0 {
		if _, listed := l.Hosts().Find(from.ID); listed && host == from.ID {
			s = l.useSleepers(host)
		}
	}
	if s != nil {
		s.Hear(from, message)
	}
}

func (l *List) advanceSleepers() base.Time {
	next := base.Never
	for i := range l.sleepers {
		if s := &l.sleepers[i]; s.Parts == l.parts {
			next = min(next, s.Advance())
		}
	}
	return next
}

func (l *List) auditSleepers() {
	now := l.parts.Self.Now
	l.sleepers = slices.DeleteFunc(l.sleepers, func(s sleepers) bool {
		return s.Parts != l.parts || !hostid.Valid(s.host) || s.usedAt > now || now-s.usedAt > copyLasts
	})
	for i := range l.sleepers {
		l.sleepers[i].Audit()
	}
}
