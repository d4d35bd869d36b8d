package sim

import (
	"slices"
	"testing"
	"time"
)

// hangDisk has a gateway lose power, and start next with a disk that does not answer.
func hangDisk(n *Node) {
	n.PowerCut()
	n.SetDisk(nil)
	n.Config.KeyringUnread = func() bool { return true }
}

func TestAGatewayWhoseDiskHangsGetsTheKey(t *testing.T) {
	for name, hasSeed := range map[string]bool{"from_its_seed": true, "from_its_old_neighbors": false} {
		t.Run(name, func(t *testing.T) {
			f, nodes := certifiedFleet(t, 1, 12)
			f.revokeOthers(nodes[1], 3)
			f.RunFor(time.Minute)
			n := nodes[3]
			hangDisk(n)
			f.RunFor(10 * time.Second)
			if hasSeed {
				n.Start(nodes[0].Address())
			} else {
				n.Start()
			}
			if !f.RunUntil(30*time.Second, func() bool { return slices.Contains(keysOf(n), keysOf(nodes[0])[0]) }) {
				t.Error("it has no key")
			}
		})
	}
}

// Two thieves have the key that the fleet had before their revocation, and no disk says so.
func TestAFleetWhoseDisksAllHangTakesNoKeyFromItsCallers(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 12)
	honest, thieves := nodes[:10], nodes[10:]
	for _, n := range honest {
		hangDisk(n)
	}
	for _, n := range honest {
		n.Start(nodes[0].Address(), nodes[6].Address())
	}
	f.RunFor(time.Minute)
	for _, n := range honest {
		if slices.Contains(keysOf(thieves[0]), keysOf(n)[0]) {
			t.Errorf("%v has a key in common with them", n.ID())
		}
	}
}
