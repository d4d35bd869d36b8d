package keeper

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/watches"
)

// This file keeps the outage list up with the time, the roster and the retirements.

const (
	maxReadingTakes = 5 * time.Millisecond
	// doubtedAtOnce lookups leave most of the budget to clients. A pass is short, since all count as dark in the end, asked for or not.
	doubtedAtOnce, doubtedInAPass = 16, 256
)

func (k *Keeper) steady() time.Time { return k.driver.Steady(k.driver.Clock()) }

// SetClock tells the ledger the time of day, and returns the steady time that it goes by. It is called outside a turn.
func (k *Keeper) SetClock() time.Time {
	now, ofDay := k.steady(), k.driver.TimeOfDay()
	// A stall between the two readings would pass for a step of the clock.
	for k.steady().Sub(now) > maxReadingTakes {
		now, ofDay = k.steady(), k.driver.TimeOfDay()
	}
	k.Ledger.SetClock(k.config.Boot, now, ofDay)
	return now
}

// CatchUp brings the ledger up to date for a reader, and returns the steady time. It is called outside a turn.
func (k *Keeper) CatchUp() time.Time {
	// Running the core first lets it notice a pause, which makes its watches stale.
	k.call(func(base.Time, *gateway.Gateway) {})
	k.driver.Turn(k.updateLedger)
	k.Watches.Flush()
	return k.SetClock()
}

// Watch opens one, which is entered in the list. Unless it has a reader, its events go nowhere else.
func (k *Keeper) Watch(ranges []skipplus.Range, hasReader bool) (*watches.Feed, error) {
	if k.leaving() {
		return nil, ErrStopping
	}
	k.record(recorder.ListChanged{})
	return k.Watches.Open(ranges, hasReader)
}

// updateLedger gives the ledger the time and the roster, between ticks.
func (k *Keeper) updateLedger() {
	k.feedLedger(k.recorder.Feed(k.driver.Clock()))
	k.wakeBy(k.recorder.WakeAt())
}

func (k *Keeper) feedLedger(feed *recorder.Feed) {
	if feed == nil {
		return
	}
	k.dateRegister()
	var unsearched []*watches.Feed
	if feed.Trusted {
		unsearched = k.Watches.TakeUnsearched()
	}
	now := k.steady()
	k.Watches.Post(func() {
		var notes []*ledger.Watch
		for _, f := range unsearched {
			notes = append(notes, f.Notes())
		}
		k.SetClock()
		feed.Apply(k.Ledger, notes, now)
	})
}

func (k *Keeper) dateRegister() {
	k.driver.Core().SetDate(k.driver.Clock(), k.driver.TimeOfDay().UnixMilli())
}

// noticeRegister puts a change in order with what the watches see, so that the ledger knows whether a gateway has returned since its retirement.
func (k *Keeper) noticeRegister() {
	if k.Watches.Len() > 0 {
		table, now := k.retirements(), k.steady()
		k.Watches.Post(func() { k.Ledger.Follow(table, now) })
	}
	k.record(recorder.Event{Kind: base.EventRegisterChanged})
}

// beginTick does that part of a tick which needs a turn.
func (k *Keeper) beginTick(tick recorder.Tick) {
	if tick.Feed != nil {
		k.feedLedger(tick.Feed)
		k.tendKept()
	}
	k.driver.Go(func() { k.endTick(tick) })
}

func (k *Keeper) endTick(tick recorder.Tick) {
	k.Watches.Flush()
	if tick.Testify {
		for _, tell := range recorder.Testimony(k.Ledger, k.driver.Steady(0)) {
			k.call(tell)
		}
	}
	for _, r := range k.Ledger.TakeSetAside() {
		k.log.Warn("a retirement is set aside, since an undoing or a return may be later: retire the gateway again if it is gone for good",
			"gateway", r.ID, "retired", r.RetiredAt)
	}
	doubted, empty := k.Ledger.Doubted(k.steady()), k.Ledger.Empty()
	k.driver.Turn(func() {
		k.askAfterDoubted(doubted[:min(len(doubted), doubtedInAPass)])
		k.record(recorder.Ticked{InUse: k.Watches.Len()+len(k.pictures.kept) > 0 || !empty})
	})
}

// askAfterDoubted tells the ledger which ids of a new roster are dark, and not still joining.
// They are asked for in several lines, each of which ends at the first that is not denied.
func (k *Keeper) askAfterDoubted(ids []skipplus.ID) {
	if len(ids) == 0 || k.asking {
		return
	}
	k.asking = true
	lines, ask := doubtedAtOnce, &asker{k: k}
	endLine := func() {
		lines--
		if lines == 0 {
			k.asking = false
			k.record(recorder.ExpectedChanged{})
			k.updateLedger()
		}
	}
	var askFrom func(i int)
	askFrom = func(i int) {
		if i >= len(ids) {
			endLine()
			return
		}
		ask.Lookup(search.LookupRequest{ID: ids[i], Timeout: refereeTimeout}, func(a search.Answer) {
			if a.Outcome != search.NotFound {
				endLine()
				return
			}
			k.Watches.Post(func() { k.Ledger.NoteDenial(ids[i]) })
			askFrom(i + doubtedAtOnce)
		})
	}
	for first := range doubtedAtOnce {
		askFrom(first)
	}
}
