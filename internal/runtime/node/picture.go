package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// A watch costs the whole fleet something, so a picture's range stays watched in proportion
// to the interest in it: a glance from a phone is soon forgotten, and a shift lasts a weekend.
const (
	shortestKeep, longestKeep = 15 * time.Minute, 72 * time.Hour
	keepPerLook               = 10
	// lookLasts is the longest pause between two requests of one look. A hidden tab asks once a minute.
	lookLasts = 2 * time.Minute

	// maxKept leaves most of the core's ranges to other watches.
	maxKept = 32
	// inUse is for how long after a request a range does not make way for another.
	inUse = 5 * time.Second
)

// keptRange is one that the node watches with no reader.
type keptRange struct {
	ids            skipplus.Range
	until, askedAt gateway.Time
	// feed is nil or has ended if the watch is yet to be opened.
	feed *Feed
}

func (k *keptRange) open() bool { return k.feed != nil && k.feed.err == nil }

// extend notes a request.
func (k *keptRange) extend(now gateway.Time) {
	if k.askedWithin(lookLasts, now) {
		k.until += (1 + keepPerLook) * (now - k.askedAt)
	}
	k.askedAt, k.until = now, min(max(k.until, now+shortestKeep), now+longestKeep)
}

func (k *keptRange) askedWithin(span time.Duration, now gateway.Time) bool {
	return k.askedAt != 0 && now-k.askedAt < span
}

// Picture draws a range, and keeps it watched. It fails with [ErrStopping], [watch.ErrTooMany] or bad input.
func (n *Node) Picture(request ledger.Request) (ledger.Picture, error) {
	var kept keptRange
	err := ErrStopping
	// Running the core first lets it notice a pause, which makes the picture stale.
	n.call(func() {
		if n.closing || n.rejoin != nil {
			return
		}
		var k *keptRange
		if k, err = n.keep(request.Range); err == nil {
			k.feed.searchRoster()
			kept = *k
		}
	})
	if err != nil {
		return ledger.Picture{}, err
	}
	var picture ledger.Picture
	n.ReadLedger(func(*ledger.Ledger) { picture, err = kept.feed.notes.Picture(request, time.Now()) })
	picture.KeptUntil = time.Now().Add(kept.until - Clock()).UTC().Truncate(time.Second)
	return picture, err
}

// keep returns an open watch for a range. A wider one serves while it is synced: a narrow one may be so sooner.
func (n *Node) keep(ids skipplus.Range) (*keptRange, error) {
	m := &n.memory
	i := slices.IndexFunc(m.kept, func(k *keptRange) bool {
		return ledger.Covers(k.ids, ids) && k.open() && k.feed.notes.Synced()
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
	k.extend(n.now)
	m.ledger.Keep(k.ids, time.Now().Add(k.until-n.now))
	return k, nil
}

// makeRoomToKeep gives up the range that would have been next to go.
func (n *Node) makeRoomToKeep() bool {
	if len(n.memory.kept) < maxKept {
		return true
	}
	idle := slices.DeleteFunc(slices.Clone(n.memory.kept), func(k *keptRange) bool { return k.askedWithin(inUse, n.now) })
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
	n.memory.ledger.Keep(k.ids, time.Time{})
}

// tendKept ends what has run out, and opens what a restart has closed.
func (n *Node) tendKept() {
	for _, k := range slices.Clone(n.memory.kept) {
		if n.now >= k.until {
			n.dropKept(k)
		} else {
			_ = n.openKept(k) // It is tried again, and whoever asks is told.
		}
	}
}
