package main

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor"
)

func TestAGatewayDoesNotFindItselfAtAnAddressThatItsMachineHasLost(t *testing.T) {
	t.Parallel()
	key, m := fernmoor.NewKey(), newMachine(t)
	router, fleet := routedFleet(t, key, 2, firstAsSeed...)
	m.uplink(router, 99)
	m.start(0x9900, key, append([]string{"--listen", "10.99.0.2:7470"}, firstAsSeed...)...)
	append(fleet, m).awaitJoins()
	m.sh("ip addr flush to 10.99.0.2")
	machines{m}.awaitWarning("address_gone")
	machines{m}.awaitWarning("isolated")
	within(t, time.Minute, "its own lookup is refused", func() bool { return m.find(m.id) == "retry" })
}
