package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/link"
)

func TestASpellOfPoorLinkDoesNotLengthenLaterVerdicts(t *testing.T) {
	const spell, calm, plainVerdict = 20 * time.Second, 20 * time.Second, 6500 * time.Millisecond
	lossy := FieldLink
	lossy.Loss = 0.2
	for name, poor := range map[string]link.Profile{"lossy": lossy, "slow": farLink(1500 * time.Millisecond)} {
		t.Run(name, func(t *testing.T) {
			f, nodes := convergedFleet(t, 64)
			troubled := nodes[30]
			setLink(troubled, poor)
			f.finish(f.keepAsking(spell, []*Node{troubled}, nodes[0].ID()))
			setLink(troubled, FieldLink)
			f.RunUntil(time.Minute, func() bool { return troubled.Status().Link.Loss < 0.1 }) // an idle link shows its recovery slowly
			f.RunFor(calm)
			dead := nodes[28:33]
			if name == "slow" {
				dead = nodes[32:38] // it is their witness
			}
			for _, n := range dead {
				n.PowerCut()
			}
			f.RunFor(plainVerdict)
			for _, n := range f.Up() {
				if slices.ContainsFunc(dead, func(d *Node) bool { return holds(n, d) }) {
					t.Errorf("%v still holds one of the dead", n.ID())
				}
			}
		})
	}
}
