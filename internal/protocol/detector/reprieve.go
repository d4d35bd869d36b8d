package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// reprieveFor follows word from a suspect. Its fade may have hidden other suspects, to which it is the only way.
func (d *Detector) reprieveFor(back *overlay.Neighbor, m *wire.Sync) {
	if !back.Doubted() {
		return
	}
	if CaveatsOf(m)&lagWord != 0 && !back.Lagging() && !d.self.Lagging() {
		// Its next turn may come after the verdict of an accuser that has missed this one.
		d.Helpers.tellWitnesses(back, &peer.Conditions{}, false, &wire.Sought{By: back.Pointer, Answering: true})
	}
	for _, n := range d.table.Neighbors {
		if n.Accused() && n.HasWitness(back.ID) && n.Reprieve(d.self.Now, &back.Watch) {
			d.self.RepairSoon()
		}
	}
}
