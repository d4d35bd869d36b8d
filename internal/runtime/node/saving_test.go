package node

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

func TestTheOutagePictureHasATurnAtTheDiskEachSecond(t *testing.T) {
	if ledger.TickEvery > time.Second {
		t.Errorf("a change may wait %v for its save", ledger.TickEvery)
	}
}

func TestALastGaspSaysGoodbyeWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	n := startWithOneDark(t, t.TempDir())
	peer, err := Start(Config{ID: 3, Keys: []wire.Key{{1}}, Listen: "127.0.0.1:0", Seeds: []string{n.Address().String()}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = peer.Kill() })
	await(t, "they are neighbors", func() bool { return len(n.Status().Neighbors) == 1 && len(peer.Status().Neighbors) == 1 })
	defer n.freezeDisk()()
	returns(t, "the last gasp", n.LastGasp)
	await(t, "the goodbye is heard", func() bool { return peer.Status().Counters.Goodbyes > 0 })
}
