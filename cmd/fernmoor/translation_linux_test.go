package main

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor"
)

// behindNAT returns a machine whose flows are translated to 10.200.0.1, and a fleet that could reach it at its own address.
func behindNAT(t *testing.T, key fernmoor.Key) (hidden, router *machine, fleet machines) {
	t.Parallel()
	needs(t, "nft")
	hidden = newMachine(t)
	router, fleet = routedFleet(t, key, 3, firstAsSeed...)
	hidden.uplink(router, 99)
	router.sh(`ip addr add 10.200.0.1/32 dev lo; nft 'table ip n {
		chain i { type nat hook prerouting priority -100; ct state new counter; }
		chain o { type nat hook postrouting priority 100; ip saddr 10.99.0.2 snat to 10.200.0.1; }
	}'`)
	fleet.awaitJoins()
	return hidden, router, fleet
}

func TestAGatewayThatIsReachedAtItsOwnAddressTakesNoTranslation(t *testing.T) {
	key := fernmoor.NewKey()
	hidden, _, fleet := behindNAT(t, key)
	hidden.start(0x9900, key, firstAsSeed...)
	machines{hidden}.awaitJoins()
	fleet.neverAt(5*time.Second, "10.200.", machines{hidden})
	fleet.awaitAt(10*time.Second, hidden.id, "10.99.0.2:7470")
}

// The seed's side drops the translated source, and the router soon stops translating new flows.
func TestRetriesDoNotKeepAStaleTranslationAlive(t *testing.T) {
	key := fernmoor.NewKey()
	hidden, router, fleet := behindNAT(t, key)
	fleet[0].sh(`nft 'table ip n { chain i { type filter hook input priority 0; ip saddr 10.200.0.1 drop; }; }'`)
	hidden.start(0x9900, key, firstAsSeed...)
	time.Sleep(3 * time.Second)
	router.sh("nft flush chain ip n o") // The other chain's rule keeps the flows tracked.
	time.Sleep(5 * time.Second)
	if !hidden.warns("isolated") {
		t.Fatal("the router has kept no stale translation")
	}
	within(t, 3*time.Minute, "the join", func() bool { return hidden.find(fleet[0].id) == "10.1.0.2:7470" })
}
