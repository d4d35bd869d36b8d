package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// These are the troubles whose cause the independent check once missed in a status.
func TestTheStatusNamesAFlappingLinkAndABlock(t *testing.T) {
	f, nodes := convergedFleet(t, 120)
	const flaps, severed, mended = 5, 4 * time.Second, 3 * time.Second
	var flapping, blocked []*Node
	for i := 5; i < len(nodes); i += 30 {
		flapping, blocked = append(flapping, nodes[i]), append(blocked, nodes[i+15])
	}
	for _, n := range blocked {
		neighbors := slices.DeleteFunc(slices.Clone(nodes), func(other *Node) bool { return !holds(n, other) })
		f.Block([]*Node{n}, neighbors)
		f.Block(neighbors, []*Node{n})
	}
	for range flaps {
		mendIn, mendOut := f.Block(nodes, flapping), f.Block(flapping, nodes)
		f.RunFor(severed)
		mendIn()
		mendOut()
		f.RunFor(mended)
	}
	for code, troubled := range map[base.WarningCode][]*Node{base.WarnLinkOutage: flapping, base.WarnRelayed: blocked} {
		for _, n := range troubled {
			if !warns(n, code) {
				t.Errorf("%v does not warn of %s: %+v", n.ID(), code, n.Status().Warnings)
			}
		}
	}
}
