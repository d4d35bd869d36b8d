// Package ledger remembers what a gateway's watches have seen: who is up, who is dark since
// when, and until when each range was watched. That outlives the watches and the process, so
// a death that no watch witnessed can still be told, and dated between two times.
//
// The package reads no clock and touches no disk. Its methods are safe for concurrent use.
package ledger

import (
	"bytes"
	"cmp"
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxMembers leaves room for the dark beside the widest watch.
const maxMembers = watch.MaxMembers + watch.MaxMembers/4

// State is what was last learned of a gateway.
type State string

// The states. A retired gateway is dark on purpose, and counts for nothing unless it returns.
const (
	Up      State = "up"
	Suspect State = "suspect"
	Dark    State = "dark"
	Retired State = "retired"
)

// instant is a time of day in Unix milliseconds, a third of the size of a time.Time. Zero is unknown.
type instant int64

func instantOf(t time.Time) instant { return instant(t.UnixMilli()) }

func (i instant) add(d time.Duration) instant { return i + instant(d.Milliseconds()) }

func (i instant) since(earlier instant) time.Duration {
	return time.Duration(i-earlier) * time.Millisecond
}

func (i instant) time() time.Time {
	if i <= 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(i)).UTC()
}

type member struct {
	wire.Pointer
	profile []byte
	twin    *netip.AddrPort
	state   State
	reason  string
	// at is when it entered its state, and aliveAt a time at which it surely ran.
	at, aliveAt instant
	// changed and listed are the ledger's serial at its last change, and when a watch last called it up.
	changed, listed uint64
	run             uint32
	// witnessed: a watch was vouching for it when it went dark.
	witnessed bool
}

func (m *member) living() bool { return m.state == Up || m.state == Suspect }

// Ledger is the memory of one gateway's watches.
type Ledger struct {
	mu sync.Mutex
	// members are in id order.
	members []*member
	spans   map[skipplus.Range]*span
	// serial orders the changes and the openings of watches. Epoch differs once members have been dropped.
	serial uint64
	epoch  uint32
	// lostAt is when something that was known got lost.
	lostAt instant
	// cutAt is since when the gateway has been cut off from most of the fleet, if it is.
	cutAt instant
	clock clock
	file  file
}

// New returns a ledger that knows nothing.
func New() *Ledger {
	return &Ledger{spans: map[skipplus.Range]*span{}, epoch: rand.Uint32(), file: file{rewrite: true}}
}

func (l *Ledger) search(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(l.members, id, func(m *member, id skipplus.ID) int { return cmp.Compare(m.ID, id) })
}

func (l *Ledger) within(r skipplus.Range) []*member {
	from, _ := l.search(r.From)
	to, found := l.search(r.To)
	if found {
		to++
	}
	return l.members[from:to]
}

// member returns a gateway's entry. A new one has no state.
func (l *Ledger) member(id skipplus.ID, now instant) *member {
	i, found := l.search(id)
	if found {
		return l.members[i]
	}
	if len(l.members) >= maxMembers {
		l.dropOldest(now)
		i, _ = l.search(id)
	}
	l.members = slices.Insert(l.members, i, &member{Pointer: wire.Pointer{ID: id}})
	return l.members[i]
}

// dropOldest makes room for many, so that a full ledger is not sorted for each newcomer.
// Those that an open watch lists go last.
func (l *Ledger) dropOldest(now instant) {
	watched := map[*member]bool{}
	for r, s := range l.spans {
		for _, m := range l.within(r) {
			watched[m] = watched[m] || s.watches > 0 && m.living()
		}
	}
	rank := func(m *member) instant {
		if watched[m] {
			return now
		}
		return min(m.at, now-1)
	}
	slices.SortFunc(l.members, func(a, b *member) int { return cmp.Compare(rank(a), rank(b)) })
	l.members = slices.Delete(l.members, 0, len(l.members)/8)
	slices.SortFunc(l.members, byID)
	l.epoch++
	l.noteLoss(now)
}

func byID(a, b *member) int { return cmp.Compare(a.ID, b.ID) }

func (l *Ledger) noteLoss(now instant) { l.lostAt, l.file.rewrite, l.file.due = now, true, true }

func (l *Ledger) touch(m *member) {
	l.serial++
	m.changed, l.file.due = l.serial, true
}

func (l *Ledger) noteUp(event watch.Event, now instant) {
	m := l.member(event.Gateway.ID, now)
	m.listed = l.serial
	// Any other up may only be told again, to a new watch.
	returned := !m.living() || m.run != event.Run
	if !returned && m.state == Up && m.Pointer == event.Gateway && m.twinAddress() == event.Twin && bytes.Equal(m.profile, event.Profile) {
		return
	}
	if returned {
		m.at, m.aliveAt = now, now
	}
	m.Pointer, m.run, m.profile, m.state, m.reason, m.twin = event.Gateway, event.Run, event.Profile, Up, "", nil
	if event.Twin.IsValid() {
		m.twin = new(event.Twin)
	}
	l.touch(m)
}

func (m *member) twinAddress() netip.AddrPort {
	if m.twin == nil {
		return netip.AddrPort{}
	}
	return *m.twin
}

func (l *Ledger) noteSuspect(id skipplus.ID, now instant) {
	if i, found := l.search(id); found && l.members[i].state == Up {
		l.members[i].state, l.members[i].at = Suspect, now
		l.touch(l.members[i])
	}
}

// darken dates a death. It leaves alone one that is already known.
func (l *Ledger) darken(m *member, reason string, witnessed bool, now instant) {
	if !m.living() {
		return
	}
	until := l.watchedUntil(m.ID)
	if m.state == Suspect {
		until = min(until, m.at)
	}
	if m.aliveAt = max(m.aliveAt, until.add(-noticeWithin)); m.aliveAt > now {
		m.aliveAt = 0 // The clock has been set back.
	}
	m.state, m.reason, m.at, m.witnessed, m.twin = Dark, reason, now, witnessed, nil
	l.touch(m)
}

// after returns the time after which a dark gateway went, if it is not known more nearly.
func (m *member) after() time.Time {
	if m.state != Dark || m.witnessed {
		return time.Time{}
	}
	return m.aliveAt.time()
}

// expect adds, as dark, those of some ids that no watch has seen.
func (l *Ledger) expect(ids iter.Seq[skipplus.ID], now instant) {
	var unseen []*member
	for id := range ids {
		if _, found := l.search(id); found {
			continue
		}
		if len(l.members)+len(unseen) >= maxMembers {
			l.noteLoss(now)
			break
		}
		m := &member{Pointer: wire.Pointer{ID: id}, state: Dark, reason: watch.ReasonSilent, at: now}
		l.touch(m)
		unseen = append(unseen, m)
	}
	if len(unseen) > 0 {
		l.members = append(l.members, unseen...)
		slices.SortFunc(l.members, byID)
	}
}

// Retire stops counting the gateways of a range that are dark, and returns how many they are.
func (l *Ledger) Retire(r skipplus.Range) (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, m := range l.within(r) {
		if m.state == Dark {
			m.state = Retired
			l.touch(m)
			count++
		}
	}
	return count
}
