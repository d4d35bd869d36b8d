package ledger

import (
	"fmt"
	"math"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// runBits are the low ones of a number that a file has for a run and its returns. Earlier releases read only those.
const runBits = 32

// OutageID tells one gateway's outages apart, by what the gateway itself has said. The zero value is none.
type OutageID struct {
	// Run is the one that went dark, and Returns how often it had returned before: but see [Ledger.renameOutage].
	Run, Returns uint32
	Known        bool
}

// noOutage is for a stored up that ends none. Readers take an up with no id at all for one of release 0.6.1, which may end any.
var noOutage = OutageID{Returns: math.MaxUint32, Known: true}

// Of returns the text that clients get, which is empty for the zero value.
func (o OutageID) Of(gateway skipplus.ID) string {
	if !o.Known {
		return ""
	}
	if o == noOutage {
		return directory.NoOutage
	}
	return fmt.Sprintf("%s-%08x-%d", gateway, o.Run, o.Returns)
}

func (o OutageID) number() int64 { return int64(o.Returns)<<runBits | int64(o.Run) }

func outageIDOf(number int64) OutageID {
	return OutageID{Run: uint32(number), Returns: uint32(number >> runBits), Known: true}
}

// nextOutage is its present outage, if it is dark.
func (m *member) nextOutage() OutageID { return OutageID{m.run, m.returns, true} }

// outage is the one that it is in, or that its last change has ended.
func (m *member) outage() OutageID {
	if m.living() {
		return m.ended
	}
	return m.nextOutage()
}

// countReturn takes an up that changes something, before the rest of it.
func (m *member) countReturn(up watch.Event) {
	m.ended = OutageID{}
	if m.phase == dark || m.phase == retired {
		m.ended, m.returns = m.nextOutage(), watch.NextCount(m.returns)
	}
	if m.run != up.Run {
		m.returns = 0
	}
	m.returns = watch.LaterCount(m.returns, up.Returns)
}

// renameOutage gives a dark gateway's outage a new id, since a retirement or an inventory has ended the one that it had.
// The count leaps by the date of the undoing, if there is one. So agents that have seen the same agree,
// and one that has missed some does not come to an id that another has used.
func (l *Ledger) renameOutage(m *member, undoneAtMs int64) {
	const leastLeap, leaps = 1000, 60_000
	m.returns += uint32(leastLeap + max(undoneAtMs, 0)%leaps)
	l.touch(m)
}

// endOutage is for one that only the history has, as after a crash.
func (l *Ledger) endOutage(m *member, ended OutageID) {
	if ended.Known && ended.Run == m.run {
		l.recount(m, watch.NextCount(ended.Returns))
	}
}

// recallReturns takes the counts that only the history has kept, as after release 0.6.1 has written the outage file.
func (l *Ledger) recallReturns(told Told) {
	for id, state := range told {
		i, found := l.search(id)
		if found && l.members[i].run == state.outage.Run {
			l.recount(l.members[i], state.outage.Returns)
		}
	}
}

// Recount takes a gateway's word on how often it has returned in a run.
func (l *Ledger) Recount(id skipplus.ID, run, returns uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, found := l.search(id)
	if found && l.members[i].living() && l.members[i].run == run {
		l.recount(l.members[i], returns)
	}
}

func (l *Ledger) recount(m *member, returns uint32) {
	later := watch.LaterCount(m.returns, returns)
	if later != m.returns {
		m.returns = later
		l.touch(m)
	}
}

// OutageOf returns the outage that a gateway is in, or that its last change has ended, and its count of returns.
func (l *Ledger) OutageOf(id skipplus.ID) (_ OutageID, returns uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, found := l.search(id)
	if !found {
		return OutageID{}, 0
	}
	return l.members[i].outage(), l.members[i].returns
}
