package ledger

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The fleet's register says who is retired. Each member has its version there, so the ledger and its file are further copies,
// which merge in the same way: the higher version stands.

var errRegisterFull = invalid.Errorf("the register of retirements has room for %d ids, and these would pass that", register.MaxWritten)

// Retire stops counting the gateways of a range that are dark, and returns how many they are.
// It fails, and changes nothing, if the register has no room for them.
func (l *Ledger) Retire(r skipplus.Range, t time.Time) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	chosen := slices.DeleteFunc(slices.Clone(l.within(r)), func(m *member) bool { return m.phase != dark || !l.shows(m) })
	added := 0
	for _, m := range chosen {
		if m.version == 0 {
			added++
		}
	}
	if added > 0 && l.register.Summary().Len+added > register.MaxWritten {
		return 0, errRegisterFull
	}
	for _, m := range chosen {
		l.decide(m, instantOf(t))
	}
	return len(chosen), nil
}

// Unretire counts the retired gateways of a range as dark again, with the dates that they had, and returns how many they are.
func (l *Ledger) Unretire(r skipplus.Range, t time.Time) (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := instantOf(t)
	var unseen []skipplus.ID
	for e := range l.register.Within(r) {
		if _, seen := l.search(e.Key); !seen && register.IsRetired(e.Version) {
			unseen = append(unseen, e.Key)
		}
	}
	l.expect(unseen, now)
	for _, m := range l.within(r) {
		if register.IsRetired(m.version) {
			l.decide(m, now)
			count++
		}
	}
	return count
}

// SetBehind says whether the register may lack decisions that the fleet has made. Those made here must not then yield to them.
func (l *Ledger) SetBehind(behind bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.behind = behind
}

// decide retires a gateway, or undoes that, for an operator.
func (l *Ledger) decide(m *member, now instant) {
	next := register.Reversed
	if l.behind {
		next = register.Overruling
	}
	l.setVersion(m, next(m.version), now, now)
	l.unshared = true
}

// undo follows a sighting.
func (l *Ledger) undo(m *member, now instant) {
	l.setVersion(m, register.Reversed(m.version), now, now)
	l.unshared = true
}

// setVersion takes in a decision. One that lives is retired only when it is seen to go, unless it undoes that first.
func (l *Ledger) setVersion(m *member, version uint64, date, now instant) {
	if m.version, m.retiredAt = version, 0; register.IsRetired(version) {
		m.retiredAt = date
	}
	l.touch(m)
	l.applyVersion(m, now)
}

// applyVersion makes one that does not live dark or retired, as its version says.
func (l *Ledger) applyVersion(m *member, now instant) {
	switch isRetired := register.IsRetired(m.version); {
	case m.phase == dark && isRetired:
		m.phase = retired
		l.enter(KindRetired, m, now)
	case m.phase == retired && !isRetired:
		m.phase = dark
		l.enter(KindUnretired, m, now)
	}
}

// follow takes in a gateway's entry in the register, if that is news.
func (l *Ledger) follow(m *member, e register.Entry, now instant) {
	switch {
	case e.Version <= m.version:
	case l.ranAfter(m, e):
		l.setVersion(m, e.Version+1, 0, now)
		l.unshared = true
	default:
		l.setVersion(m, e.Version, instant(register.DateOf(e)), now)
	}
}

// Follow takes in the gateway's copy of the register.
func (l *Ledger) Follow(table register.Table, t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if table.Summary() == l.register.Summary() {
		return
	}
	before := l.register
	l.followedAt = instantOf(t)
	// A copy gets lighter only by junk, or at its cap.
	l.register, l.unshared = table, l.unshared || table.Summary().Weight <= before.Summary().Weight
	for e := range table.Since(before) {
		if i, found := l.search(e.Key); found {
			l.follow(l.members[i], e, instantOf(t))
		}
	}
}

// Decisions returns what the ledger has, and the register lacked when it was last followed.
func (l *Ledger) Decisions() (entries []register.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.unshared {
		return nil
	}
	for _, m := range l.members {
		if m.version > 0 && m.version > l.register.Get(m.ID).Version {
			entries = append(entries, register.WithRun(register.Retirement(m.ID, m.version, l.clock.unixMilli(m.retiredAt)), m.run))
		}
	}
	l.unshared = len(entries) > 0
	return entries
}

// retiredUnseen stands in for a gateway of which only the register knows. The date there is by another clock, so it dates no death.
func (l *Ledger) retiredUnseen(e register.Entry) *member {
	return &member{Pointer: wire.Pointer{ID: e.Key}, phase: retired, cause: silent, at: l.followedAt, retiredAt: instant(register.DateOf(e))}
}
