package recorded

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// run is one process of an agent. It does what its recorder asks.
type run struct {
	*Agent
	core *gateway.Gateway
	// coreAhead is how far the core's clock is ahead of the world's.
	coreAhead time.Duration
	recorder  *recorder.Recorder
	ledger    *ledger.Ledger
	record    *store.Record
	saver     store.Saver
	// size is the latest word on the fleet's.
	size               gateway.FleetMemory
	remembers, leaving bool

	// watch is nil but at a center. Unsearched: it has been synced since it was last compared with the roster.
	watch      *ledger.Watch
	unsearched bool
	requests   []*Request
}

func (r *run) Core() *gateway.Gateway { return r.core }

func (r *run) Situation() recorder.Situation {
	return recorder.Situation{Leaving: r.leaving, Remembers: r.remembers, Inventoried: len(r.Inventory) > 0}
}

func (r *run) now() base.Time { return r.fleet.Now() + r.coreAhead }

func (r *run) step(in recorder.Input) { r.recorder.Step(r.now(), in) }

func (r *run) setClock() time.Time {
	r.ledger.SetClock(r.boot, r.steady(), r.timeOfDay())
	return r.steady()
}

func (r *run) notice(event base.Event) {
	if event.Kind == base.EventRegisterChanged && r.watch != nil {
		r.ledger.Follow(r.core.Retirements(), r.steady())
	}
	r.step(recorder.Event(event))
}

func (r *run) note(event watch.Event) {
	r.watch.Note(event, r.steady())
	if event.Kind == watch.Synced || event.Kind == watch.Stale {
		r.unsearched = event.Kind == watch.Synced
	}
}

func (r *run) turn() {
	size := r.core.Fleet()
	if size != r.size && size != (gateway.FleetMemory{}) {
		r.size = size
		r.step(recorder.Resized{})
	}
	for r.recorder.WakeAt() <= r.now() {
		r.do(r.recorder.Ready(r.now()))
	}
	r.requests = slices.DeleteFunc(r.requests, r.advance)
}

func (r *run) do(ready recorder.Ready) {
	if ready.SavePeers {
		r.step(recorder.PeersSaved{Failed: r.saver.Save(r.snapshot()) != nil})
	}
	if ready.Sightings != nil && r.saver.SaveSightings(*ready.Sightings) != nil {
		r.step(recorder.SightingsFailed{})
	}
	if ready.Tick != nil {
		r.tick(*ready.Tick)
	}
	if ready.SaveRecord != nil {
		r.saveRecord(*ready.SaveRecord, false, nil)
	}
}

func (r *run) snapshot() store.Snapshot {
	s := store.Snapshot{
		Peers: store.Peers{All: r.core.Remembered(), Heard: r.core.Heard()}, Fleet: r.size, Roster: r.core.Roster(),
		Rate: r.core.OwnLink().MeasuredRate, Lineage: lineage, Last: r.leaving,
	}
	if s.Last {
		s.Sightings = r.core.Witnessed()
	}
	return s
}

func (r *run) feed(feed *recorder.Feed) {
	r.core.SetDate(r.now(), r.timeOfDay().UnixMilli())
	var unsearched []*ledger.Watch
	if feed.Trusted && r.unsearched {
		unsearched, r.unsearched = []*ledger.Watch{r.watch}, false
	}
	feed.Apply(r.ledger, unsearched, r.setClock())
}

func (r *run) tick(tick recorder.Tick) {
	r.feed(tick.Feed)
	if tick.Testify {
		for _, tell := range recorder.Testimony(r.ledger, r.steady().Add(-r.now())) {
			r.Node.Drive(tell)
		}
	}
	r.step(recorder.Ticked{InUse: r.watch != nil || !r.ledger.Empty()})
}

func (r *run) saveRecord(save recorder.RecordSave, last bool, change func()) store.Updated {
	updated := r.record.Update(save, last, r.setClock, change)
	if updated.Stored != nil {
		r.core.RetirementsStored(*updated.Stored)
	}
	r.step(updated.RecordSaved)
	return updated
}

// share is a [store.Fleet].
func (r *run) share(entries []register.Entry) register.Table {
	if len(entries) > 0 {
		aged := r.ledger.Aged(entries, r.steady())
		r.Node.Drive(func(now base.Time, core *gateway.Gateway) { core.WriteAgedRetirements(now, aged...) })
	}
	return r.core.Retirements()
}
