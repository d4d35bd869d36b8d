// test-rollback.sh adds this file to package store.

package store

import (
	"iter"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	oldregister "fernmoor.example/fernmoor/out/_rollback/protocol/register"
	oldwatch "fernmoor.example/fernmoor/out/_rollback/protocol/watch"
	oldwire "fernmoor.example/fernmoor/out/_rollback/protocol/wire"
	oldledger "fernmoor.example/fernmoor/out/_rollback/runtime/ledger"
	oldstore "fernmoor.example/fernmoor/out/_rollback/runtime/store"
)

func init() { startLast = startReleased }

type releasedBuild struct {
	*center
	ledger *oldledger.Ledger
	folder *oldstore.Folder
	record *oldstore.Record
	watch  *oldledger.Watch
	// copy stands in for its core's register.
	copy oldregister.Table
}

func startReleased(c *center) sharingBuild {
	folder, err := oldstore.Open(c.dir)
	must(c.t, err)
	b := &releasedBuild{center: c, ledger: oldledger.New(), folder: folder}
	b.ledger.SetClock(c.boot, c.now, c.now.Add(c.skew))
	b.ledger.Chronicle(everyID)
	b.record = folder.Record("net", b.ledger, b.merge)
	if b.copy, err = b.record.Load(c.now); err != nil {
		c.fail("the last release cannot read the record: %v", err)
	}
	b.watch = b.ledger.Open(everyID)
	return b
}

func (b *releasedBuild) merge(entries []oldregister.Entry) oldregister.Table {
	b.copy, _ = b.copy.With(slices.Values(entries))
	return b.copy
}

func (b *releasedBuild) write(entries []register.Entry) (table register.Table) {
	for _, e := range entries {
		b.merge([]oldregister.Entry{{Key: e.Key, Version: e.Version, Note: oldwire.Note(e.Note)}})
	}
	for e := range b.copy.All() {
		table, _ = table.With(slices.Values([]register.Entry{{Key: e.Key, Version: e.Version, Note: wire.Note(e.Note)}}))
	}
	return table
}

func (b *releasedBuild) note(e watch.Event) {
	kind := map[watch.Kind]oldwatch.Kind{watch.Up: oldwatch.Up, watch.Down: oldwatch.Down, watch.Synced: oldwatch.Synced}[e.Kind]
	b.watch.Note(oldwatch.Event{Kind: kind, Gateway: oldwire.Pointer{ID: e.Gateway.ID}, Run: e.Run, Reason: e.Reason}, b.now)
	if e.Kind == watch.Synced {
		b.watch.Search(func(skipplus.Range) iter.Seq[skipplus.ID] { return slices.Values([]skipplus.ID{0, 1, 2}) }, b.now)
	}
}

func (b *releasedBuild) decide(id skipplus.ID, retire bool) {
	if retire {
		b.ledger.Retire(skipplus.Only(id), b.now)
	} else {
		b.ledger.Unretire(skipplus.Only(id), b.now)
	}
}

func (b *releasedBuild) state(id skipplus.ID) ledger.State {
	for _, state := range []oldledger.State{oldledger.Dark, oldledger.Retired} {
		for range b.ledger.Deaths(state, 0, []skipplus.Range{skipplus.Only(id)}) {
			return ledger.State(state)
		}
	}
	return ledger.Up
}

func (b *releasedBuild) save(last bool) {
	_, _ = b.record.Refresh(b.now)
	must(b.t, b.record.Save(b.now, last))
	must(b.t, b.record.History.Save(b.now, false))
}

func (b *releasedBuild) crash() { must(b.t, b.folder.Close()) }
