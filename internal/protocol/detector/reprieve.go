package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

// reprieveFor follows word from a suspect. Its fade may have hidden other suspects, to which it is the only way.
func (p parts) reprieveFor(back *overlay.Neighbor) {
	if !back.Doubted() {
		return
	}
	for _, n := range p.table.Neighbors {
		if n.Accused() && n.HasWitness(back.ID) && n.Reprieve(p.self.Now, &back.Watch) {
			p.self.RepairSoon()
		}
	}
}
