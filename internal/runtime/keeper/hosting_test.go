package keeper

import (
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

func TestAHostThatCannotSaveItsLeavesSaysSo(t *testing.T) {
	b, dir := newBench(Config{}), t.TempDir()
	inTheWay := filepath.Join(dir, "hosting")
	b.Folder.store, _ = store.OpenUnlocked(dir)
	if os.Mkdir(inTheWay, 0o700) != nil || b.Folder.saveHosting(gateway.HostSaved{Gone: 1}) == nil || !b.Health.Failing(store.AnyFile) {
		t.Fatal("a save that fails is not known")
	}
	if os.Remove(inTheWay) != nil || b.Folder.saveHosting(gateway.HostSaved{Gone: 1}) != nil || b.Health.Failing(store.AnyFile) {
		t.Error("the trouble outlasts a save")
	}
}
