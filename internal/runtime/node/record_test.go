package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/keeper"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
	"fernmoor.example/fernmoor/internal/runtime/watches"
)

// patient is far more than any of these waits needs, and less than the pauses that they rule out.
const patient = 40 * time.Second

func putOneDark(t *testing.T, dir string) {
	t.Helper()
	const stored = "fernmoor outage 1 1\ngateway 0000000000000002 dark 1799150500000 1799150400000 true power 10.0.0.2:7470 7 \n"
	if err := os.WriteFile(filepath.Join(dir, "outage"), []byte(stored), 0o600); err != nil {
		t.Fatal(err)
	}
}

// startWithOneDark starts a lone node whose record has gateway 2.
func startWithOneDark(t *testing.T, dir string) *Node {
	t.Helper()
	putOneDark(t, dir)
	n, err := Start(Config{ID: 1, Keys: []wire.Key{{1}}, Listen: "127.0.0.1:0", DataDir: dir})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.Kill() })
	return n
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > patient {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

func returns(t *testing.T, what string, work func()) {
	t.Helper()
	if new(disk).await(patient, func() error { work(); return nil }) != nil {
		t.Fatal(what + " hangs")
	}
}

// freezeDisk returns once a job hangs there.
func (n *Node) freezeDisk() (thaw func()) {
	frozen, thawed := make(chan struct{}), make(chan struct{})
	n.disk.enqueue(func() { close(frozen); <-thawed })
	<-frozen
	return func() { close(thawed) }
}

// tappedRole lets a test add events to the first watch.
type tappedRole struct {
	gateway.Role
	emit func(watch.Event)
}

func (r *tappedRole) Watch(now base.Time, request watch.Request) error {
	if r.emit == nil {
		r.emit = request.Emit
	}
	return r.Role.Watch(now, request)
}

func cannotSave(n *Node) bool {
	return slices.ContainsFunc(n.Status().Warnings, func(w base.Warning) bool { return w.Code == WarnCannotSave })
}

func TestANodeThatHasStoppedConfirmsNoChange(t *testing.T) {
	n := startWithOneDark(t, t.TempDir())
	if err := n.Close(); err != nil {
		t.Fatal(err)
	}
	count, err := n.Retire(skipplus.Only(2))
	if late := n.useHistory(n.keeper.Folder.SaveHistory); count != 0 || !errors.Is(err, ErrStopping) || !errors.Is(late, ErrStopping) {
		t.Errorf("retired %d: %v; a late save: %v", count, err, late)
	}
}

func TestASaveThatFailsIsSoonTriedAgain(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "data")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	n := startWithOneDark(t, dir)
	// A file in the folder's place stops even root.
	err := n.disk.await(patient, func() error {
		return errors.Join(os.Rename(dir, dir+".away"), os.WriteFile(dir, nil, 0o600))
	})
	if _, unsaved := n.Retire(skipplus.Only(2)); err != nil || unsaved == nil {
		t.Fatalf("%v; the change gave %v", err, unsaved)
	}
	await(t, "a save in the background has failed", func() bool { return n.Counters().SaveErrors > 1 })
	if err = os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	await(t, "it is saved", func() bool { return !n.keeper.Health.Failing(store.OutageFile) })
}

func TestADiskThatHangsIsWarnedOfAndHoldsUpNeitherChangeNorStop(t *testing.T) {
	usual := hungAfter
	hungAfter = 50 * time.Millisecond
	defer func() { hungAfter = usual }()
	n := startWithOneDark(t, t.TempDir())
	thaw := n.freezeDisk()
	await(t, "it warns", func() bool { return cannotSave(n) })
	returns(t, "a change or the stop", func() {
		if _, err := n.Retire(skipplus.Only(2)); !errors.Is(err, keeper.ErrHung) {
			t.Errorf("a change gave %v", err)
		}
		if err := n.Close(); !errors.Is(err, keeper.ErrHung) {
			t.Errorf("the stop gave %v", err)
		}
	})
	thaw()
	await(t, "the folder is released", func() bool { return errors.Is(n.useHistory(n.keeper.Folder.SaveHistory), ErrStopping) })
}

func TestTheProtocolNeverWaitsForTheLedger(t *testing.T) {
	n := startWithOneDark(t, t.TempDir())
	tapped := new(tappedRole)
	n.hold(func() { tapped.Role, n.role = n.role, tapped })
	feed, err := n.Watch([]skipplus.Range{skipplus.WholeLine})
	if err != nil {
		t.Fatal(err)
	}
	n.keeper.SetClock()
	// The ledger is locked for as long as this loop runs.
	for range n.keeper.Ledger.Deaths(ledger.Dark, 0, nil) {
		returns(t, "a turn", func() {
			n.turn(func() {
				n.keeper.SetInventory(nil) // which feeds the ledger too
				_, _, _ = n.keeper.Keep(skipplus.Only(3))
				tapped.emit(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: 3}, Run: 1})
				tapped.emit(watch.Event{Kind: watch.Down, Gateway: wire.Pointer{ID: 3}, Run: 1})
			})
		})
	}
	events, _ := feed.Take()
	if i := slices.IndexFunc(events, func(e watches.Event) bool { return e.Kind == watch.Down }); i < 0 || events[i].After == 0 {
		t.Errorf("a death that was not witnessed has no date: %+v", events)
	}
}

func TestAPauseWithinAReadHoldsUpNoLaterOne(t *testing.T) {
	t.Parallel()
	if rest := restAfterRead(time.Hour); rest > time.Second/10 || restAfterRead(time.Millisecond) != 3*time.Millisecond {
		t.Errorf("a pause of an hour is followed by a rest of %s", rest)
	}
}

func TestAChangeThatHasFailedIsNotMadeWhenTheDiskReturns(t *testing.T) {
	usual := hungAfter
	hungAfter = 50 * time.Millisecond
	defer func() { hungAfter = usual }()
	n := startWithOneDark(t, t.TempDir())
	thaw := n.freezeDisk()
	_, err := n.Retire(skipplus.WholeLine)
	thaw()
	time.Sleep(100 * time.Millisecond) // Its turn comes now.
	if dark := n.keeper.Ledger.Districts([]skipplus.Range{skipplus.WholeLine}, 1)[0].Dark; !errors.Is(err, keeper.ErrHung) || dark != 1 {
		t.Errorf("%d dark after %v", dark, err)
	}
}

func TestANodeThatWatchesNothingFindsARecordThatAppears(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	n, err := Start(Config{ID: 1, Keys: []wire.Key{{1}}, Listen: "127.0.0.1:0", DataDir: dir})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.Kill() })
	time.Sleep(2 * ledger.TickEvery) // The first look finds nothing.
	putOneDark(t, dir)
	await(t, "it is read", func() bool { return !n.keeper.Ledger.Empty() })
}

func TestAChangeIsNotMadeOnceItsCallerHasGoneDuringTheWaits(t *testing.T) {
	t.Parallel()
	n := startWithOneDark(t, t.TempDir())
	// It goes only once the change has the disk's turn, which is the last of them.
	gone := func() bool { return n.disk.busySince.Load() != 0 }
	for _, change := range []func(skipplus.Range, func() bool) (int, error){n.RetireUnless, n.UnretireUnless} {
		if count, err := change(skipplus.Only(2), gone); count != 0 || !errors.Is(err, ErrAbandoned) {
			t.Errorf("with no caller, changed %d: %v", count, err)
		}
		if count, err := change(skipplus.Only(2), func() bool { return false }); count != 1 || err != nil {
			t.Errorf("with one, changed %d: %v", count, err)
		}
	}
}
