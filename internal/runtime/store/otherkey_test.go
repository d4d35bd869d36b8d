package store

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const ownID = 9

func (r *run) prove(roster ...skipplus.ID) *run {
	r.t.Helper()
	if !r.outage.AwaitsRoster() {
		r.t.Error("no record awaits the roster")
	}
	_ = r.outage.Prove(ownID, func(id skipplus.ID) bool { return id == ownID || slices.Contains(roster, id) }, r.now) // The record shows what it did.
	if r.outage.AwaitsRoster() {
		r.t.Error("a record still awaits the roster")
	}
	return r
}

func TestABenchsRecordWithTheFleetsNetworkNameWaitsForItsKey(t *testing.T) {
	dir := t.TempDir()
	startRun(t, dir, "net", "bench").retire(1).retire(ownID).crash()
	startRun(t, dir, "net", "fleet").expect(false).retire(2).crash()
	startRun(t, dir, "net", "fleet").prove(2).expect(false, 2).stop()
	startRun(t, dir, "net", "bench").prove(1).expect(false, 1, ownID).stop()
	startRun(t, dir, "net", "fleet").expect(false, 2)
}

func TestARecordOutlastsAnyChangeOfKeys(t *testing.T) {
	dir := t.TempDir()
	startRun(t, dir, "net", "a").retire(1).retire(2).stop()
	r := startRun(t, dir, "net", "b", "a").expect(false, 1, 2)
	r.outage.SetKeys([]string{"c", "b"})
	r.save().crash()
	startRun(t, dir, "net", "c").expect(false, 1, 2).stop()
	// It was off for a whole rotation.
	startRun(t, dir, "net", "d").retire(3).prove(1).expect(false, 1, 2, 3).crash()
	startRun(t, dir, "net", "d").prove(1).expect(false, 1, 2, 3).stop()
	if r = startRun(t, dir, "net", "d").expect(false, 1, 2, 3); r.outage.AwaitsRoster() {
		t.Error("the record that was taken in is still held back")
	}
}
