package contact

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Courier moves the leads that are not wanted here toward their place on the line.
type Courier struct{ parts }

// handoffReserve is the size of a Handoff without its pointers.
const handoffReserve = 33 + wire.MaxFrameBytes

// PassOnCallers sends strangers on in batches when there are too many to answer,
// and with them those that others passed on. Nothing is kept: a stranger calls again.
func (co *Courier) PassOnCallers(share pacer.Share) {
	callers := 0
	for _, l := range co.contacts.leads.entries {
		if l.standing == caller && l.owedReply && !l.challenged() {
			callers++
		}
	}
	crowded := callers > maxAnsweredCallers
	if crowded {
		// Waiting a little fills the batches, and leaves the hub budget for its own repair.
		if co.contacts.leads.passedAt = min(co.contacts.leads.passedAt, co.self.Now); !co.pacer.MaySend(co.contacts.leads.passedAt+co.self.Round/2, share) {
			return
		}
		co.contacts.leads.passedAt = co.self.Now
	}
	co.handOff(share, false, func(l *lead) bool { return l.standing == passing || crowded && l.standing == caller && l.owedReply })
	co.contacts.leads.removeIf(func(l *lead) bool { return l.standing == passing && l.handoff != 0 })
}

// HandOff offers the held leads that are not wanted here to their heirs.
func (co *Courier) HandOff(share pacer.Share) {
	co.handOff(share, true, func(l *lead) bool { return l.standing == held && !l.wanted && !l.owedReply })
}

// handOff sends the chosen leads to their heirs, one datagram for each run of leads with the same heir.
func (co *Courier) handOff(share pacer.Share, keep bool, chosen func(*lead) bool) {
	var batches map[*overlay.Neighbor][]*lead
	for _, l := range co.contacts.leads.entries {
		if !chosen(l) || l.challenged() || l.proved {
			continue
		}
		if keep && !co.pacer.MaySend(l.dueAt, share) {
			continue
		}
		if heir := co.table.Rule().Heir(l.ID); heir != nil {
			if batches == nil {
				batches = map[*overlay.Neighbor][]*lead{}
			}
			batches[heir] = append(batches[heir], l)
		}
	}
	for len(batches) > 0 && co.pacer.MaySend(co.self.Now, share) {
		var heir *overlay.Neighbor
		for _, n := range co.table.Neighbors {
			if len(batches[n]) > len(batches[heir]) {
				heir = n
			}
		}
		if batches[heir] = co.sendHandoff(heir, batches[heir], keep, share); len(batches[heir]) == 0 {
			delete(batches, heir)
		}
	}
}

// sendHandoff sends as many leads as fit in a datagram, and returns the rest.
func (co *Courier) sendHandoff(heir *overlay.Neighbor, leads []*lead, keep bool, share pacer.Share) []*lead {
	m, nonce := &wire.Handoff{To: heir.ID, Alive: true}, co.self.Nonce()
	if keep {
		m.Nonce = nonce
	}
	co.port.Begin()
	retryAt := co.self.Now + 2*co.pacer.Timeout(heir.EchoTakes())
	for room := co.port.Room() - handoffReserve; len(leads) > 0 && room >= wire.MaxPointerBytes; leads = leads[1:] {
		l := leads[0]
		room -= l.BytesAfter(m.Pointers)
		m.Pointers = append(m.Pointers, l.Pointer)
		m.Alive = m.Alive && l.alive
		if l.standing == caller {
			l.hub = co.port.Address()
		}
		if len(m.Pointers) == 1 {
			m.Hub = l.hub
		} else if m.Hub != l.hub {
			m.Hub = netip.AddrPort{}
		}
		if l.handoff != 0 {
			co.detector.Probe(heir) // the last offer went unanswered
		}
		l.handoff, l.dueAt, l.challenge, l.standing = nonce, retryAt, base.Challenge{}, max(l.standing, passing)
	}
	co.port.Put(m)
	co.pacer.Send(heir.Address, share)
	co.self.RepairBy(retryAt)
	return leads
}

// OnHandoff takes in pointers, and confirms them if all found room.
func (co *Courier) OnHandoff(from *session.Sender, m *wire.Handoff) {
	if m.To != co.self.ID {
		return
	}
	standing := held
	if m.Nonce == 0 {
		standing = passing
	}
	all := true
	for _, pointer := range m.Pointers {
		if l := co.contacts.addLead(pointer, standing); l != nil {
			l.alive, l.relayed = l.alive || m.Alive, l.relayed || m.Nonce == 0
			if m.Nonce == 0 && m.Hub.IsValid() {
				l.hub = m.Hub
			}
		} else if co.table.Neighbors.At(pointer) == nil && base.Usable(pointer.Address) {
			all = false
		}
	}
	if all && m.Nonce != 0 {
		co.pacer.Post(pacer.Chores, from.Address, &wire.Taken{Nonce: m.Nonce})
	}
}

// OnTaken lets go of the leads of one hand-off. The nonce was issued for exactly those.
func (co *Courier) OnTaken(m *wire.Taken) {
	co.contacts.leads.removeIf(func(l *lead) bool { return m.Nonce != 0 && l.handoff == m.Nonce && !l.wanted && !l.owedReply })
}
