package watch

import (
	"maps"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A member's answer says why its address may not work. Most have no such mark, so that takes no room in a member.

func (w *Watcher) takeMarks(id skipplus.ID, marks wire.AddressMarks) (changed bool) {
	changed = marks != w.marks[id]
	if marks == (wire.AddressMarks{}) {
		delete(w.marks, id)
		return changed
	}
	if w.marks == nil {
		w.marks = map[skipplus.ID]wire.AddressMarks{}
	}
	w.marks[id] = marks
	return changed
}

// auditMarks drops those of gateways that are no longer members.
func (w *Watcher) auditMarks() {
	maps.DeleteFunc(w.marks, func(id skipplus.ID, _ wire.AddressMarks) bool { return w.members.find(id) == nil })
}

func (p *Publisher) relayed() bool { return p.MarksAt(netip.AddrPort{}).Relayed }

// followRelays has the subscribers ask again when this gateway begins or ceases to need a relay.
func (p *Publisher) followRelays() {
	if relayed := p.relayed(); relayed != p.toldRelayed {
		p.toldRelayed = relayed
		p.tellSparingly()
	}
}
