// Package leaflist keeps every member's copy of who the hosts are and which ids are leaves.
// It says nothing of who runs.
//
// A request needs the hosts only for the leaves that are listed, so a feeder that has none does not depend on them.
// That holds only for a list that is current.
// Hosts write the entries, and acknowledge no leaf before its entry has spread.
package leaflist

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	hostTopic, leafTopic wire.Topic = 8, 9
	// MaxLeaves is how many a fleet may list.
	MaxLeaves = register.MaxWritten
	// compareEvery limits the digests that differing sums call for.
	compareEvery = time.Second
)

// Saved is what outlasts a restart. It never changes, so another goroutine may read it.
// Its zero value is that of an empty disk.
type Saved struct{ Hosts, Leaves register.Table }

// Sum differs between two lists that do.
func (s Saved) Sum() uint32 { return s.Hosts.Summary().Sum + s.Leaves.Summary().Sum }

// Empty reports whether no host has ever been heard of.
func (s Saved) Empty() bool { return s.Hosts.Summary().Len+s.Leaves.Summary().Len == 0 }

// stands tells an entry from its withdrawal, which has an even version.
func stands(e register.Entry) bool { return e.Version%2 == 1 }

// successor returns an entry that stands, in place of another.
func successor(e register.Entry, note wire.Note) register.Entry {
	return register.Entry{Key: e.Key, Version: (e.Version + 1) | 1, Note: note}
}

// List is one member's copy.
type List struct {
	parts register.Parts
	// The hosts have a register of their own, so that a newcomer need not fetch all the leaves before it can ask.
	hosts, leaves register.Register
	// parsed is what the register of hosts says.
	parsed    Hosts
	compareAt base.Time
	// differed: some other list has.
	differed bool
	trust    trust
	// sleepers has a host's own register, or a member's copies.
	sleepers []sleepers
}

// New returns a list that is not current, whatever the disk held.
func New(parts register.Parts, saved Saved) List {
	isHost := func(e register.Entry) bool { return hostid.Valid(e.Key) }
	isLeaf := func(e register.Entry) bool { return !hostid.Reserved.Contains(e.Key) && len(e.Note) <= secondsBytes }
	l := List{
		parts:  parts,
		hosts:  register.New(parts, register.Config{Topic: hostTopic, Admits: isHost, Urgent: true}, saved.Hosts),
		leaves: register.New(parts, register.Config{Topic: leafTopic, Admits: isLeaf}, saved.Leaves),
	}
	l.Stalled()
	return l
}

// Saved returns the content, at no cost.
func (l *List) Saved() Saved { return Saved{l.hosts.Table(), l.leaves.Table()} }

// Hosts returns them, at little cost.
func (l *List) Hosts() *Hosts {
	l.parsed.Follow(l.Saved())
	return &l.parsed
}

// Merge takes in what another copy has.
func (l *List) Merge(other Saved) {
	l.hosts.Write(slices.Collect(other.Hosts.All())...)
	l.leaves.Write(slices.Collect(other.Leaves.All())...)
}

// Declare lists this gateway as a host, unless it is so listed.
func (l *List) Declare(host Host) {
	old := l.hosts.Table().Get(l.parts.Self.ID)
	if !stands(old) || old.Note != host.note() {
		l.hosts.Write(successor(old, host.note()))
	}
}

// Withdraw ends a host's entry, if it has one. A host that runs declares itself again.
func (l *List) Withdraw(host skipplus.ID) {
	old := l.hosts.Table().Get(host)
	if stands(old) {
		l.hosts.Write(register.Entry{Key: old.Key, Version: old.Version + 1})
	}
}

// Compare takes in the sum of another gateway's list.
func (l *List) Compare(with netip.AddrPort, sum uint32) {
	if sum != l.Saved().Sum() {
		l.Differs(with)
	}
}

// Differs takes in a sign that another gateway's list does. Whichever lacks something then fetches it.
func (l *List) Differs(to netip.AddrPort) {
	now := l.parts.Self.Now
	l.differed = true
	if now < l.compareAt {
		return
	}
	l.compareAt = now + compareEvery
	show := func(topic wire.Topic, table register.Table) {
		summary := table.Summary()
		l.parts.Pacer.Post(pacer.Notices, to, &wire.Digest{Topic: topic, Sum: summary.Sum, Weight: summary.Weight})
	}
	show(hostTopic, l.hosts.Table())
	show(leafTopic, l.leaves.Table())
}

// Announces reports whether a message shows that its sender has a list.
func Announces(message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Listing:
		return true
	case *wire.Digest:
		ours := m.Topic == hostTopic || m.Topic == leafTopic
		return ours && m.Weight > 0
	}
	return false
}

// Question returns a message that a gateway with a list answers with its digest.
func Question() *wire.Digest { return &wire.Digest{Topic: hostTopic} }

// Hear takes in a message of any register, and ignores it unless it is for this list.
func (l *List) Hear(from *session.Sender, message wire.Message) {
	l.hosts.Hear(from, message)
	l.leaves.Hear(from, message)
	l.hearSleepers(from, message)
}

// Fetching reports whether the list is known to lack something.
func (l *List) Fetching() bool { return l.hosts.Fetching() || l.leaves.Fetching() }

// Unheard reports whether nothing in this run has shown that the fleet has a list.
func (l *List) Unheard() bool { return !l.differed && l.Saved().Empty() && !l.Fetching() }

// Advance sends what is due, and returns when it is next needed.
func (l *List) Advance() base.Time {
	next := min(l.hosts.Advance(), l.leaves.Advance(), l.advanceSleepers())
	l.reviewTrust()
	return next
}

// Audit drops junk, and pulls the timers back into their range.
func (l *List) Audit() {
	l.hosts.Audit()
	l.leaves.Audit()
	l.auditSleepers()
	l.parsed = Hosts{}
	l.compareAt = min(l.compareAt, l.parts.Self.Now+compareEvery)
}

// Listing returns the list of a fleet that has long had these hosts and leaves, which are in order.
func Listing(hosts []Host, leaves []Leaf) (s Saved) {
	s.Hosts, _ = s.Hosts.With(func(yield func(register.Entry) bool) {
		for _, host := range hosts {
			if !yield(successor(register.Entry{Key: host.ID}, host.note())) {
				return
			}
		}
	})
	s.Leaves, _ = s.Leaves.With(func(yield func(register.Entry) bool) {
		for _, leaf := range leaves {
			if !yield(successor(register.Entry{Key: leaf.ID}, leaf.note())) {
				return
			}
		}
	})
	return s
}
