package sim

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestAWatchsOwnSearchesAreNoRequestsOfClients(t *testing.T) {
	f, nodes := convergedFleet(t, 12)
	watcher, synced := nodes[1], false
	watcher.Watch(Watch{Ranges: []skipplus.Range{{To: skipplus.MaxID}}, Told: func(_ time.Duration, e watch.Event) { synced = synced || e.Kind == watch.Synced }})
	f.RunFor(10 * time.Second)
	nodes[5].PowerCut()
	f.RunFor(30 * time.Second)
	watcher.Lookup(nodes[3].ID())
	if c := watcher.Counters(); !synced || c.Found != 1 || c.NotFound+c.Complete+c.Retry > 0 {
		t.Errorf("synced %t, with %+v", synced, c)
	}
}

// The purge after a rollback compares this count with the goodbyes, and each peer has then run at two ports.
func TestANeighborsEarlierAddressIsNoLostPeer(t *testing.T) {
	f, nodes := convergedFleet(t, 12)
	n := nodes[0]
	n.Save()
	n.PowerCut()
	peers := n.Disk()
	for _, peer := range n.Disk() {
		peer.Address = netip.AddrPortFrom(peer.Address.Addr(), peer.Address.Port()+10)
		peers = append(peers, peer)
	}
	n.SetDisk(peers)
	n.Start()
	f.mustJoin(n)
	f.RunFor(time.Minute)
	if status := n.Status(); len(n.Remembered()) <= len(status.Neighbors) || status.Lost > 0 {
		t.Errorf("it has %d neighbors, remembers %d addresses, and counts %d lost peers", len(status.Neighbors), len(n.Remembered()), status.Lost)
	}
}
