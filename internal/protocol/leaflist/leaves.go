package leaflist

import (
	"encoding/binary"
	"iter"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// UsualKeepalive is that of an entry with no note. Any other has its seconds, in secondsBytes.
	UsualKeepalive = 25 * time.Second
	secondsBytes   = 2
)

// Leaf is one entry.
type Leaf struct {
	ID skipplus.ID
	// Keepalive is the longest time between two that it has been acknowledged with, in whole seconds.
	// A host that has not heard it must wait that out.
	Keepalive time.Duration
}

func (l Leaf) note() wire.Note {
	if l.Keepalive == UsualKeepalive {
		return ""
	}
	return wire.Note(binary.BigEndian.AppendUint16(nil, uint16(l.Keepalive/time.Second)))
}

func parseLeaf(e register.Entry) Leaf {
	if len(e.Note) != secondsBytes {
		return Leaf{e.Key, UsualKeepalive}
	}
	seconds := binary.BigEndian.Uint16([]byte(e.Note))
	return Leaf{e.Key, min(time.Duration(seconds)*time.Second, safety.LongestKeepalive)}
}

// Has reports whether an id is a leaf's.
func (s Saved) Has(id skipplus.ID) bool { return stands(s.Leaves.Get(id)) }

// Knows reports whether an id is a leaf's, or has been.
func (s Saved) Knows(id skipplus.ID) bool { return s.Leaves.Get(id).Version != 0 }

// Full reports whether there is no room for another id. One that has been withdrawn keeps its place.
func (s Saved) Full() bool { return s.Leaves.Summary().Len >= MaxLeaves }

// Keepalive returns a leaf's, or zero for any other id.
func (s Saved) Keepalive(id skipplus.ID) time.Duration {
	if e := s.Leaves.Get(id); stands(e) {
		return parseLeaf(e).Keepalive
	}
	return 0
}

// LongestLease returns a leaf's, or zero for any other id.
func (s Saved) LongestLease(id skipplus.ID) time.Duration {
	if keepalive := s.Keepalive(id); keepalive > 0 {
		return keepalive + safety.SlowGrace
	}
	return 0
}

// Withdrawn reports whether an id was a leaf's, and is no more.
func (s Saved) Withdrawn(id skipplus.ID) bool {
	e := s.Leaves.Get(id)
	return e.Version != 0 && !stands(e)
}

// Within yields the leaves of a range, in order.
func (s Saved) Within(ids skipplus.Range) iter.Seq[skipplus.ID] {
	return func(yield func(skipplus.ID) bool) {
		for e := range s.Leaves.Within(ids) {
			if stands(e) && !yield(e.Key) {
				return
			}
		}
	}
}

// All yields the leaves in order, and whether each still stands or has been withdrawn.
func (s Saved) All() iter.Seq2[Leaf, bool] {
	return func(yield func(Leaf, bool) bool) {
		for e := range s.Leaves.All() {
			if !yield(parseLeaf(e), stands(e)) {
				return
			}
		}
	}
}

// WithdrawLeaves ends the entries of some, which should be in order.
func (l *List) WithdrawLeaves(ids []skipplus.ID) {
	var entries []register.Entry
	for _, id := range ids {
		if e := l.leaves.Table().Get(id); stands(e) {
			e.Version++
			entries = append(entries, e)
		}
	}
	l.leaves.Write(entries...)
}

// WriteLeaves lists leaves, as far as there is room, or changes their entries. They should be in order.
func (l *List) WriteLeaves(leaves []Leaf) {
	table := l.leaves.Table()
	room := MaxLeaves - table.Summary().Len
	var entries []register.Entry
	for _, leaf := range leaves {
		old := table.Get(leaf.ID)
		if old.Version == 0 {
			room--
		}
		fits, same := old.Version != 0 || room >= 0, stands(old) && old.Note == leaf.note()
		if fits && !same {
			entries = append(entries, successor(old, leaf.note()))
		}
	}
	l.leaves.Write(entries...)
}
