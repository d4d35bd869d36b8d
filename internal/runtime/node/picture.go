package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// A watch costs the whole fleet something, so a picture's range stays watched in proportion
// to the interest in it: a glance from a phone is soon forgotten, and a shift lasts a weekend.
const (
	shortestKeep, longestKeep = 15 * time.Minute, 72 * time.Hour
	keepPerLook               = 10
	// lookLasts is the longest pause between two requests of one look. A hidden tab asks once a minute.
	lookLasts = 2 * time.Minute

	// These leave some of the core's ranges to other watches.
	maxKept, maxStanding = 32, 128
	// inUse is for how long after a request a range does not make way for another.
	inUse = 5 * time.Second
)

// keptRange is one that the node watches with no reader.
type keptRange struct {
	ids            skipplus.Range
	until, askedAt base.Time
	// standing: it is kept for good, whoever asks.
	standing bool
	// feed is nil or has ended if the watch is yet to be opened.
	feed *Feed
}

func (k *keptRange) open() bool { return k.feed != nil && k.feed.err == nil }

// extend notes a request.
func (k *keptRange) extend(now base.Time) {
	if k.askedWithin(lookLasts, now) {
		k.until += (1 + keepPerLook) * (now - k.askedAt)
	}
	k.askedAt, k.until = now, min(max(k.until, now+shortestKeep), now+longestKeep)
}

func (k *keptRange) askedWithin(span time.Duration, now base.Time) bool {
	return k.askedAt != 0 && now-k.askedAt < span
}

// Picture draws a range, and keeps it watched. It fails with [ErrStopping], [watch.ErrTooMany] or bad input.
func (n *Node) Picture(request ledger.Request) (ledger.Picture, error) {
	var kept keptRange
	err := ErrStopping
	n.call(func() {
		if n.closing || n.rejoin != nil {
			return
		}
		var k *keptRange
		if k, err = n.keep(request.Range); err == nil {
			kept = *k
		}
	})
	if err != nil {
		return ledger.Picture{}, err
	}
	var picture ledger.Picture
	n.ReadLedger(func(_ *ledger.Ledger, now time.Time) { picture, err = kept.feed.notes.Picture(request, now) })
	picture.Standing = slices.ContainsFunc(n.memory.standing, func(r skipplus.Range) bool { return ledger.Covers(r, request.Range) })
	if !picture.Standing {
		picture.KeptUntil = n.memory.ledger.TimeOfDay(clock.SteadyAt(kept.until)).Truncate(time.Second)
	}
	return picture, err
}

func checkStanding(ranges []skipplus.Range) error {
	if len(ranges) > maxStanding {
		return invalid.Errorf("the picture has %d ranges, and the most is %d: one wide range may stand for many", len(ranges), maxStanding)
	}
	for _, r := range ranges {
		if r.From > r.To {
			return invalid.Errorf("the picture's range from %s to %s ends before it begins", r.From, r.To)
		}
	}
	return nil
}

// keepStanding has some ranges watched for as long as the node runs. The file does not list them, so they end with the setting.
// An inventory with no such ranges has all ids watched.
func (n *Node) keepStanding(ranges []skipplus.Range, inventory []skipplus.ID) {
	m := &n.memory
	if m.inventoried = len(inventory) > 0; m.inventoried && len(ranges) == 0 {
		ranges = []skipplus.Range{skipplus.WholeLine}
	}
	m.standing = slices.Clone(ranges)
	m.ledger.SetInventory(inventory)
	for _, r := range ranges {
		if !slices.ContainsFunc(m.kept, func(k *keptRange) bool { return k.ids == r }) {
			m.kept = append(m.kept, &keptRange{ids: r, standing: true})
		}
	}
}

// SetInventory replaces [Config.Inventory], and leaves the standing ranges as they are.
func (n *Node) SetInventory(ids []skipplus.ID) {
	n.turn(func() {
		m := &n.memory
		m.inventoried = len(ids) > 0
		n.record(recorder.ExpectedChanged{})
		m.scribe.post(func() { m.ledger.SetInventory(ids) })
		n.updateLedger()
	})
}

// StandingPicture is what is known of the ranges that the settings keep watched.
type StandingPicture struct {
	// Ranges do not overlap.
	Ranges []skipplus.Range
	// Districts have the whole counts only if Complete.
	Districts []ledger.District
	Complete  bool
}

// StandingPicture reports false if there are no such ranges. The bits are as for [ledger.Ledger.Districts].
func (n *Node) StandingPicture(districtBits int) (picture StandingPicture, exists bool) {
	ranges := n.memory.standing
	if len(ranges) == 0 {
		return picture, false
	}
	n.ReadLedger(func(known *ledger.Ledger, now time.Time) {
		before := known.Trust(ranges, now)
		picture.Ranges, picture.Districts = ledger.Union(ranges), known.Districts(ranges, districtBits)
		picture.Complete = before.Complete() && known.Trust(ranges, now).Complete()
	})
	return picture, true
}

// keep returns an open watch for a range. A wider one serves while it is synced: a narrow one may be so sooner.
func (n *Node) keep(ids skipplus.Range) (*keptRange, error) {
	m := &n.memory
	i := slices.IndexFunc(m.kept, func(k *keptRange) bool {
		return ledger.Covers(k.ids, ids) && k.open() && k.feed.synced
	})
	if i < 0 {
		i = slices.IndexFunc(m.kept, func(k *keptRange) bool { return k.ids == ids })
	}
	k := &keptRange{ids: ids}
	if i >= 0 {
		k = m.kept[i]
	} else if !n.makeRoomToKeep() {
		return nil, fmt.Errorf("%w of %d pictures", watch.ErrTooMany, maxKept)
	}
	if err := n.openKept(k); err != nil {
		return nil, err
	}
	if i < 0 {
		m.kept = append(m.kept, k)
	}
	if !k.standing {
		k.extend(n.now)
		m.noteKept(k.ids, clock.SteadyAt(k.until))
	}
	return k, nil
}

// makeRoomToKeep gives up the range that would have been next to go.
func (n *Node) makeRoomToKeep() bool {
	asked := slices.DeleteFunc(slices.Clone(n.memory.kept), func(k *keptRange) bool { return k.standing })
	if len(asked) < maxKept {
		return true
	}
	idle := slices.DeleteFunc(asked, func(k *keptRange) bool { return k.askedWithin(inUse, n.now) })
	if len(idle) > 0 {
		n.dropKept(slices.MinFunc(idle, func(a, b *keptRange) int { return cmp.Compare(a.until, b.until) }))
	}
	return len(idle) > 0
}

func (n *Node) openKept(k *keptRange) error {
	if k.open() {
		return nil
	}
	k.feed = n.openFeed([]skipplus.Range{k.ids}, nil)
	return k.feed.err
}

func (n *Node) dropKept(k *keptRange) {
	if k.open() {
		k.feed.close()
	}
	n.memory.kept = slices.DeleteFunc(n.memory.kept, func(other *keptRange) bool { return other == k })
	n.memory.noteKept(k.ids, time.Time{})
}

func (m *memory) noteKept(ids skipplus.Range, until time.Time) {
	m.scribe.post(func() { m.ledger.Keep(ids, until) })
}

// takeUpKept goes on with the ranges that a stored record was keeping.
func (n *Node) takeUpKept(kept map[skipplus.Range]time.Time) {
	m, now := &n.memory, clock.Now()
	for r, date := range kept {
		// The time of day may be wrong after a boot.
		until := now + min(date.Sub(m.ledger.TimeOfDay(clock.SteadyAt(now))), longestKeep)
		if i := slices.IndexFunc(m.kept, func(k *keptRange) bool { return k.ids == r }); i >= 0 && m.kept[i].standing {
			m.noteKept(r, time.Time{})
		} else if i >= 0 {
			m.kept[i].until = max(m.kept[i].until, until)
		} else {
			m.kept = append(m.kept, &keptRange{ids: r, until: until})
		}
	}
}

// tendKept ends what has run out, and opens what a restart has closed.
func (n *Node) tendKept() {
	for _, k := range slices.Clone(n.memory.kept) {
		if !k.standing && n.now >= k.until {
			n.dropKept(k)
		} else {
			_ = n.openKept(k) // It is tried again, and whoever asks is told.
		}
	}
}
