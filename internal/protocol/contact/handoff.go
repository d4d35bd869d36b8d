package contact

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Courier moves the candidates that are not wanted here toward their place on the line.
type Courier struct {
	parts
	// passedAt is when a crowd of callers was last passed on.
	passedAt base.Time
}

// handoffReserve is the size of a Handoff without its pointers.
const handoffReserve = 33 + wire.MaxFrameBytes

// HoldsLinks reports whether some candidate has yet to be proved or handed on.
func (co *Courier) HoldsLinks() bool {
	return slices.ContainsFunc(co.candidates.active, func(k *candidate) bool { return k.duty == held || k.duty == passing })
}

// PassOnCallers sends strangers on in batches when there are too many to answer,
// and with them those that others passed on. Nothing is kept: a stranger calls again.
func (co *Courier) PassOnCallers(share pacer.Share) {
	callers := 0
	for _, k := range co.candidates.active {
		if k.duty == caller && k.owed && !k.challenged() {
			callers++
		}
	}
	crowded := callers > maxAnsweredCallers
	if crowded {
		// Waiting a little fills the batches, and leaves the hub budget for its own repair.
		co.passedAt = min(co.passedAt, co.self.Now)
		if !co.pacer.MaySend(co.passedAt+co.self.Round/2, share) {
			return
		}
		co.passedAt = co.self.Now
	}
	co.handOff(share, false, func(k *candidate) bool { return k.duty == passing || crowded && k.duty == caller && k.owed })
	co.candidates.dropIf(func(k *candidate) bool { return k.duty == passing && k.state == offered })
}

// HandOff offers the held candidates that are not wanted here to their heirs.
func (co *Courier) HandOff(share pacer.Share) {
	co.handOff(share, true, func(k *candidate) bool { return k.duty == held && k.leaving() && !k.owed })
}

// handOff sends the candidates that are due to their heirs, one datagram for each run of candidates with the same heir.
func (co *Courier) handOff(share pacer.Share, keep bool, due func(*candidate) bool) {
	var batches map[*overlay.Neighbor][]*candidate
	for _, k := range co.candidates.active {
		if !due(k) || !k.leaving() && k.state != runnerUp {
			continue
		}
		if keep && !co.pacer.MaySend(k.dueAt, share) {
			continue
		}
		if heir := co.table.Rule().Heir(k.ID); heir != nil {
			if batches == nil {
				batches = map[*overlay.Neighbor][]*candidate{}
			}
			batches[heir] = append(batches[heir], k)
		}
	}
	for len(batches) > 0 && co.pacer.MaySend(co.self.Now, share) {
		var heir *overlay.Neighbor
		for _, n := range co.table.Neighbors {
			if len(batches[n]) > len(batches[heir]) {
				heir = n
			}
		}
		batches[heir] = co.sendHandoff(heir, batches[heir], keep, share)
		if len(batches[heir]) == 0 {
			delete(batches, heir)
		}
	}
}

// sendHandoff sends as many candidates as fit in a datagram, and returns the rest.
func (co *Courier) sendHandoff(heir *overlay.Neighbor, batch []*candidate, keep bool, share pacer.Share) []*candidate {
	m, all := &wire.Handoff{To: heir.ID, Alive: true}, batch
	co.port.Begin()
	retryAt := co.self.Now + 2*co.pacer.Timeout(heir.EchoTakes())
	for room := co.port.Room() - handoffReserve; len(batch) > 0 && room >= wire.MaxPointerBytes; batch = batch[1:] {
		k := batch[0]
		room -= k.BytesAfter(m.Pointers)
		m.Pointers = append(m.Pointers, k.Pointer)
		m.Alive = m.Alive && k.alive
		if k.duty == caller {
			k.via = co.port.Address()
		}
		if len(m.Pointers) == 1 {
			m.Hub = k.via
		} else if m.Hub != k.via {
			m.Hub = netip.AddrPort{}
		}
	}
	sent := all[:len(m.Pointers)]
	nonce := co.nonceFor(sent)
	if keep {
		m.Nonce = nonce
	}
	for _, k := range sent {
		if k.state == offered {
			co.detector.Probe(heir) // the last offer went unanswered
		}
		k.on(offer)
		k.handoff, k.dueAt, k.challenge, k.duty = nonce, retryAt, base.Challenge{}, max(k.duty, passing)
	}
	co.port.Put(m)
	co.pacer.Send(heir.Address, share)
	co.self.RepairBy(retryAt)
	return batch
}

// nonceFor keeps the nonce of an offer that is repeated unchanged. A busy heir confirms each only after the next has left.
func (co *Courier) nonceFor(batch []*candidate) uint32 {
	last := batch[0].handoff
	differs := func(k *candidate) bool { return (k.state == offered && k.handoff == last) != slices.Contains(batch, k) }
	if last == 0 || slices.ContainsFunc(co.candidates.active, differs) {
		return co.self.Nonce()
	}
	return last
}

// OnHandoff takes in pointers, and confirms them if all found room.
func (co *Courier) OnHandoff(from *session.Sender, m *wire.Handoff) {
	if m.To != co.self.ID {
		return
	}
	owed := held
	if m.Nonce == 0 {
		owed = passing
	}
	all := true
	for _, pointer := range m.Pointers {
		if k := co.candidates.add(pointer, owed); k != nil {
			k.alive, k.relayed = k.alive || m.Alive, k.relayed || m.Nonce == 0
			if m.Nonce == 0 && m.Hub.IsValid() {
				k.via = m.Hub
			}
		} else if co.table.Neighbors.At(pointer) == nil && base.Usable(pointer.Address) {
			all = false
		}
	}
	if all && m.Nonce != 0 {
		lane := pacer.Chores
		if co.pacer.Takes(co.pacer.Waiting(lane)) > pacer.MaxTryGap {
			lane = pacer.Notices // until it leaves, the offer is repeated, and each time with a probe
		}
		co.pacer.Post(lane, from.Address, &wire.Taken{Nonce: m.Nonce})
	}
}

// OnTaken lets go of the candidates of one hand-off. The nonce was issued for exactly those.
func (co *Courier) OnTaken(m *wire.Taken) {
	co.candidates.dropIf(func(k *candidate) bool { return m.Nonce != 0 && k.state == offered && k.handoff == m.Nonce && !k.owed })
}
