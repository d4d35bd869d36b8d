package keeper

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/watches"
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

type pictures struct {
	// standing are the ranges that the settings keep watched. They never change.
	standing []skipplus.Range
	kept     []*keptRange
	// inventoried: there is an inventory, which stands in for the roster.
	inventoried bool
}

// keptRange is one that is watched with no reader.
type keptRange struct {
	ids            skipplus.Range
	until, askedAt base.Time
	// standing: it is kept for good, whoever asks.
	standing bool
	// feed is nil or has ended if the watch is yet to be opened.
	feed *watches.Feed
}

func (r *keptRange) open() bool { return r.feed != nil && r.feed.Err() == nil }

// extend notes a request.
func (r *keptRange) extend(now base.Time) {
	if r.askedWithin(lookLasts, now) {
		r.until += (1 + keepPerLook) * (now - r.askedAt)
	}
	r.askedAt, r.until = now, min(max(r.until, now+shortestKeep), now+longestKeep)
}

func (r *keptRange) askedWithin(span time.Duration, now base.Time) bool {
	return r.askedAt != 0 && now-r.askedAt < span
}

// CheckStanding reports whether a keeper would take this [Config.Picture].
func CheckStanding(ranges []skipplus.Range) error {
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

// keepStanding has some ranges watched for as long as the gateway runs. The file does not list them, so they end with the setting.
// An inventory with no such ranges has all ids watched.
func (k *Keeper) keepStanding(ranges []skipplus.Range, inventory []skipplus.ID) {
	p := &k.pictures
	p.inventoried = len(inventory) > 0
	if p.inventoried && len(ranges) == 0 {
		ranges = []skipplus.Range{skipplus.WholeLine}
	}
	p.standing = slices.Clone(ranges)
	k.Ledger.SetInventory(inventory)
	for _, ids := range ranges {
		if !slices.ContainsFunc(p.kept, func(r *keptRange) bool { return r.ids == ids }) {
			p.kept = append(p.kept, &keptRange{ids: ids, standing: true})
		}
	}
}

// Standing returns the ranges that the settings keep watched. It may be called at any time.
func (k *Keeper) Standing() []skipplus.Range { return k.pictures.standing }

// SetInventory replaces [Config.Inventory], and leaves the standing ranges as they are.
func (k *Keeper) SetInventory(ids []skipplus.ID) {
	k.pictures.inventoried = len(ids) > 0
	k.record(recorder.ExpectedChanged{})
	k.Watches.Post(func() { k.Ledger.SetInventory(ids) })
	k.updateLedger()
}

// Keep notes a request for a picture. It returns a watch of the range, and the steady time until which that is kept.
// It fails with [ErrStopping], [watch.ErrTooMany] or bad input.
func (k *Keeper) Keep(ids skipplus.Range) (*watches.Feed, time.Time, error) {
	if k.leaving() {
		return nil, time.Time{}, ErrStopping
	}
	r, err := k.keep(ids)
	if err != nil {
		return nil, time.Time{}, err
	}
	return r.feed, k.driver.Steady(r.until), nil
}

func (k *Keeper) noteKept(ids skipplus.Range, until time.Time) {
	k.Watches.Post(func() { k.Ledger.Keep(ids, until) })
}

func byStart(a, b skipplus.Range) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
}

// keep returns an open watch for a range. A wider one serves while it is synced: a narrow one may be so sooner.
func (k *Keeper) keep(ids skipplus.Range) (*keptRange, error) {
	p := &k.pictures
	i := slices.IndexFunc(p.kept, func(r *keptRange) bool {
		return ledger.Covers(r.ids, ids) && r.open() && r.feed.Synced()
	})
	if i < 0 {
		i = slices.IndexFunc(p.kept, func(r *keptRange) bool { return r.ids == ids })
	}
	r := &keptRange{ids: ids}
	if i >= 0 {
		r = p.kept[i]
	} else if !k.makeRoomToKeep() {
		return nil, fmt.Errorf("%w of %d pictures", watch.ErrTooMany, maxKept)
	}
	if err := k.openKept(r); err != nil {
		return nil, err
	}
	if i < 0 {
		p.kept = append(p.kept, r)
	}
	if !r.standing {
		r.extend(k.driver.Clock())
		k.noteKept(r.ids, k.driver.Steady(r.until))
	}
	return r, nil
}

// makeRoomToKeep gives up the range that would have been next to go.
func (k *Keeper) makeRoomToKeep() bool {
	asked := slices.DeleteFunc(slices.Clone(k.pictures.kept), func(r *keptRange) bool { return r.standing })
	if len(asked) < maxKept {
		return true
	}
	idle := slices.DeleteFunc(asked, func(r *keptRange) bool { return r.askedWithin(inUse, k.driver.Clock()) })
	if len(idle) > 0 {
		k.dropKept(slices.MinFunc(idle, func(a, b *keptRange) int { return cmp.Compare(a.until, b.until) }))
	}
	return len(idle) > 0
}

func (k *Keeper) openKept(r *keptRange) error {
	if r.open() {
		return nil
	}
	var err error
	r.feed, err = k.Watch([]skipplus.Range{r.ids}, false)
	return err
}

func (k *Keeper) dropKept(r *keptRange) {
	if r.open() {
		r.feed.CloseInTurn()
	}
	k.pictures.kept = slices.DeleteFunc(k.pictures.kept, func(other *keptRange) bool { return other == r })
	k.noteKept(r.ids, time.Time{})
}

// takeUpKept goes on with the ranges that a stored record was keeping.
func (k *Keeper) takeUpKept(kept map[skipplus.Range]time.Time) {
	p, now := &k.pictures, k.driver.Clock()
	for _, ids := range slices.SortedFunc(maps.Keys(kept), byStart) {
		// The time of day may be wrong after a boot.
		until := now + min(kept[ids].Sub(k.Ledger.TimeOfDay(k.driver.Steady(now))), longestKeep)
		if i := slices.IndexFunc(p.kept, func(r *keptRange) bool { return r.ids == ids }); i >= 0 && p.kept[i].standing {
			k.noteKept(ids, time.Time{})
		} else if i >= 0 {
			p.kept[i].until = max(p.kept[i].until, until)
		} else {
			p.kept = append(p.kept, &keptRange{ids: ids, until: until})
		}
	}
}

// tendKept ends what has run out, and opens what a restart has closed.
func (k *Keeper) tendKept() {
	for _, r := range slices.Clone(k.pictures.kept) {
		if !r.standing && k.driver.Clock() >= r.until {
			k.dropKept(r)
		} else {
			_ = k.openKept(r) // It is tried again, and whoever asks is told.
		}
	}
}
