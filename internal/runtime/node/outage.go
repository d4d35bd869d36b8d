package node

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/watches"
)

// A read of the ledger is followed by a rest of three times its length. No read needs one over maxRest: the process was paused.
const restPerRead, maxRest = 3, 50 * time.Millisecond

func restAfterRead(took time.Duration) time.Duration { return min(restPerRead*took, maxRest) }

// ReadLedger lets read see what the node's watches have seen. All readers together get a quarter of the time.
func (n *Node) ReadLedger(read func(known *ledger.Ledger, now time.Time)) {
	n.readers.reading.Lock()
	now := n.keeper.CatchUp()
	start := time.Now()
	defer func() { time.AfterFunc(restAfterRead(time.Since(start)), n.readers.reading.Unlock) }()
	read(n.keeper.Ledger, now)
}

// CutOff reports whether the gateway marks its answers.
func (n *Node) CutOff() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.CutOff()
}

// Watch opens a watch. The caller must Close it.
func (n *Node) Watch(ranges []skipplus.Range) (f *watches.Feed, err error) {
	err = ErrStopping
	n.keeper.Watches.Flush() // So watches cannot be opened faster than the ledger takes them.
	n.keeper.SetClock()
	n.turn(func() { f, err = n.keeper.Watch(ranges, true) })
	return f, err
}

// KeepWatches is [watches.Set.Keep].
func (n *Node) KeepWatches(count int) { n.hold(func() { n.keeper.Watches.Keep(count) }) }

// SetInventory replaces [Config.Inventory], and leaves the standing ranges as they are.
func (n *Node) SetInventory(ids []skipplus.ID) { n.turn(func() { n.keeper.SetInventory(ids) }) }

// Picture draws a range, and keeps it watched. It fails as [keeper.Keeper.Keep] does.
func (n *Node) Picture(request ledger.Request) (picture ledger.Picture, _ error) {
	var feed *watches.Feed
	var until time.Time
	err := ErrStopping
	n.turn(func() { feed, until, err = n.keeper.Keep(request.Range) })
	if err != nil {
		return picture, err
	}
	n.ReadLedger(func(_ *ledger.Ledger, now time.Time) { picture, err = feed.Notes().Picture(request, now) })
	picture.Standing = slices.ContainsFunc(n.keeper.Standing(), func(r skipplus.Range) bool { return ledger.Covers(r, request.Range) })
	if !picture.Standing {
		picture.KeptUntil = n.keeper.Ledger.TimeOfDay(until).Truncate(time.Second)
	}
	return picture, err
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
	ranges := n.keeper.Standing()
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
