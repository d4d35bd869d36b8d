package gateway

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A loopback address that is given to another machine means that machine itself.
func TestNobodyIsHeldAtLoopbackOnceTheFleetReachesAnotherMachine(t *testing.T) {
	const farID, verdictTakes = 30, 6 * time.Second
	local := wire.Pointer{ID: 20, Address: netip.MustParseAddrPort("127.0.0.1:7480")}
	machine := coretest.Peer(wiredID).Address
	for name, reach := range map[string]func(*wired){
		"a gateway there calls": func(w *wired) { w.start(farID, coretest.Peer(farID).Address, machine) },
		"only a view names it":  func(w *wired) { w.show(w.own.table.Neighbors.Find(40), farID) },
	} {
		w := &wired{t: t}
		w.start(wiredID, machine, netip.AddrPortFrom(machine.Addr(), 7490))
		w.start(40, netip.AddrPortFrom(machine.Addr(), 7490), machine)
		w.start(local.ID, local.Address, machine)
		w.own = w.running[0]
		if w.run(time.Minute); w.own.table.Neighbors.Find(local.ID) == nil {
			t.Fatal("a fleet on one machine must be able to use loopback")
		}
		reach(w)
		if w.run(time.Second); !w.own.port.Misleads(local) {
			t.Errorf("%s, and the address still counts as good", name)
		}
		w.run(verdictTakes)
		if n := w.own.table.Neighbors.Find(local.ID); n != nil && !n.PresumedDead() {
			t.Errorf("%s, and it is still held at an address that views would give to another machine", name)
		}
	}
}
