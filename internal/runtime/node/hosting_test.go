package node_test

import (
	"net"
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// The count of the gone is wrong, so the host must save again. The rest of the new file has been through its core.
func TestAHostKeepsItsSleepersAcrossARestart(t *testing.T) {
	t.Parallel()
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	must(t, err)
	defer socket.Close()
	dir, silent := t.TempDir(), socket.LocalAddr().(*net.UDPAddr).AddrPort()
	holder := leaflist.Host{Pointer: wire.Pointer{ID: hostid.Reserved.From + 1, Address: silent}, ForLeaves: silent}
	sleepers := []host.Sleeper{{ID: leafID, Boot: 1, Source: silent}}
	folder, err := store.OpenUnlocked(dir)
	must(t, err)
	saver := store.Saver{Folder: folder, Network: skipplus.DefaultNetwork, Health: new(store.Health)}
	must(t, saver.SaveLeafList(leaflist.Listing([]leaflist.Host{holder}, nil)))
	must(t, folder.SaveHosting(host.Saved{Gone: 5, Sleepers: sleepers}))

	nodetest.Start(t, node.Config{ID: hostid.Reserved.From, DataDir: dir, Leaves: node.Leaves{Host: true}})
	nodetest.Eventually(t, "it has saved again", func() bool {
		saved, _ := folder.LoadHosting()
		return saved.Equal(host.Saved{Sleepers: sleepers})
	})
}
